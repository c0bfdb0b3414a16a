package raft

import "math"

// UnknownCommit is the argument of RequireCommit that no log satisfies.
var UnknownCommit = Position{Index: math.MaxUint64, Term: math.MaxUint64}

// Reaches reports whether a log that ends at p can hold the entry at other.
func (p Position) Reaches(other Position) bool { return p.Index >= other.Index && p.Term >= other.Term }

// RequireCommit states that the entry at position has committed, by evidence from outside the members' disks.
// Until its first leader, the process objects to every candidate that lacks it, and begins no cold start without it.
// Within the fault budget every election's winner has it, so only a rollback of too many disks is refused.
func (c *Core) RequireCommit(position Position) { c.requiredCommit = position }

// hasRequiredCommit reports whether a log that ends at last satisfies RequireCommit.
func (c *Core) hasRequiredCommit(last Position) bool {
	return c.statistics.LeaderChangeCount > 0 || last.Reaches(c.requiredCommit)
}
