package raft

// safeguards is the state of the rules against forks and damage. It outlives a leader change.
type safeguards struct {
	fencing Fencing
	history historyState
	damage  logDamage
	// counters has at most one element for each row of the view.
	counters counterTable
}
