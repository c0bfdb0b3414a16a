package raftlog

import "quorate/internal/consensus/raft"

// Progress bounds the votes and acknowledgements of a log's processes. Unlike a Position, it is comparable
// between any two logs of one cluster.
type Progress struct {
	raft.HardState
	Last raft.Position
}

func (s *summary) getProgress() Progress {
	last := raft.Position{Index: s.LastIndex, Term: s.Base.Term}
	if count := len(s.Terms); count > 0 {
		last.Term = s.Terms[count-1].Term
	}
	return Progress{HardState: s.HardState, Last: last}
}

// Progress returns the progress of the durable state.
func (l *Log) Progress() Progress { return l.state.getProgress() }

// Progress returns the progress of the readable state.
func (r *Recovery) Progress() Progress { return r.state.getProgress() }
