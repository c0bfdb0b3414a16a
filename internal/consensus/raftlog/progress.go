package raftlog

import (
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// Progress bounds the votes and acknowledgements of a log's processes. Unlike a Position, it is comparable
// between two histories of one disk.
type Progress struct {
	ClusterID membership.ClusterID
	Term      raft.Term
	Last      raft.Position
}

// Covers reports whether a log at p is ahead of a log at other, and honors its votes and acknowledgements. Its last entry is
// from a leader of other.Term or later, so it has the commits of earlier terms and refuses the candidates up to that term.
func (p Progress) Covers(other Progress) bool {
	isSameCluster := p.ClusterID == other.ClusterID || other.ClusterID == membership.ClusterID{}
	return isSameCluster && p.Last.Term >= other.Term && p.Last.IsNewerThan(other.Last)
}

func (s *summary) getProgress() Progress {
	last := raft.Position{Index: s.LastIndex, Term: s.Base.Term}
	if count := len(s.Terms); count > 0 {
		last.Term = s.Terms[count-1].Term
	}
	return Progress{ClusterID: s.HardState.ClusterID, Term: s.HardState.Term, Last: last}
}

// Progress returns the progress of the durable state.
func (l *Log) Progress() Progress { return l.state.getProgress() }

// Progress returns the progress of the readable state.
func (r *Recovery) Progress() Progress { return r.state.getProgress() }
