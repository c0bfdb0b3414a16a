package identity

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/mutation"
)

// hostMark is the newest vote and the newest last entry that any disk of one node ID has had on a host. A log that is at least as
// new by Raft's order has every committed entry of the older one, which is the argument of the election rule. The mark therefore
// needs no knowledge of how two disks are related.
type hostMark struct {
	voteTerm raft.Term
	votedFor membership.Incarnation
	last     raft.Position
	// writer is the last incarnation of a standalone node, and zero for a member. A standalone disk has no peer to receive
	// another copy's entries from, so a newer log proves nothing unless it also descends from that incarnation.
	writer membership.Incarnation
}

// severalCandidates is hostMark.votedFor after two disks have voted differently in one term.
var severalCandidates = membership.Incarnation{0: 0xff}

// raise returns the lowest mark that is at least m and covers disk.
func (m hostMark) raise(disk raftlog.Progress) hostMark {
	switch {
	case disk.VotedFor == membership.Incarnation{}:
	case disk.Term > m.voteTerm:
		m.voteTerm, m.votedFor = disk.Term, disk.VotedFor
	case disk.Term == m.voteTerm && disk.VotedFor != m.votedFor:
		m.votedFor = severalCandidates
	}
	if disk.Last.IsNewerThan(m.last) {
		m.last = disk.Last
	}
	return m
}

// isVoteHonoredBy reports whether disk can give no other vote in the mark's term. An entry of that term outdates every rival's log.
func (m hostMark) isVoteHonoredBy(disk raftlog.Progress) bool {
	return m.voteTerm == 0 || disk.Term > m.voteTerm || disk.Last.Term == m.voteTerm || disk.Term == m.voteTerm && disk.VotedFor == m.votedFor ||
		mutation.IsEnabled(mutation.IgnoreMarkedVote)
}

// evidence is all that a start knows about a consistent disk with a lineage, on a host with a tmpfs.
type evidence struct {
	lineage membership.Lineage
	// progress.Last is the newest last entry that the disk has had, which a truncation does not lower.
	progress raftlog.Progress
	// token is nil if the host has none for the lineage. hasTokenState says that the log contains its position,
	// and contradictsToken that the log has another hash at that sequence number.
	token                           *tokenState
	hasTokenState, contradictsToken bool
	bootHash                        uint64
	marks                           []hostMark
	// objection is empty unless a mark is damaged, or a token of an earlier release refutes the disk.
	objection string
}

// decideContinuity has no side effect. It never returns ContinuityEmpty or ContinuityEscrowed.
func (e *evidence) decideContinuity() decision {
	isCurrentToken := e.token != nil && e.token.bootHash == e.bootHash
	isOwnToken := isCurrentToken && e.token.incarnation == e.lineage[len(e.lineage)-1]
	switch {
	case e.token != nil && e.token.incarnation == membership.Incarnation{} && (isCurrentToken || *e.token == tokenState{}):
		return decision{ContinuityErased, "the continuity token is damaged, or a copy of this disk was found to have lost state"}
	case isOwnToken && e.contradictsToken:
		return newDecision(ContinuityErased, "the disk has another history than the continuity token at group %d", e.token.position.Sequence)
	case isOwnToken && e.hasTokenState && (!e.token.isEscrowed || mutation.IsEnabled(mutation.TrustEscrowedToken)):
		return decision{ContinuityContinued, "the disk contains the continuity token's state"}
	case e.objection != "":
		return decision{ContinuityErased, e.objection}
	}
	for _, mark := range e.marks {
		if result := e.compareWithMark(mark); result != (decision{}) {
			return result
		}
	}
	switch {
	case !isCurrentToken:
		return decision{ContinuityExtended, "there is no continuity token: the host rebooted, or the disk moved to this host"}
	case e.token.isEscrowed:
		return decision{ContinuityExtended, "the continuity token is escrowed, and the witnesses did not confirm this disk"}
	}
	return newDecision(ContinuityExtended, "the disk does not continue incarnation %s, but has every entry and vote that this node had on this host",
		e.token.incarnation)
}

// compareWithMark returns the zero decision if the disk covers mark.
func (e *evidence) compareWithMark(mark hostMark) decision {
	last := e.progress.Last
	mayBePruned := len(e.lineage) >= MaxLineageLength
	switch {
	case mark.last.IsNewerThan(last) && !mutation.IsEnabled(mutation.IgnoreMarkedEntry):
		return newDecision(ContinuityErased, "the disk was rolled back or lost its tail: its log ends at index %d of term %d, "+
			"and this node has had index %d of term %d on this host", last.Index, last.Term, mark.last.Index, mark.last.Term)
	case !mark.isVoteHonoredBy(e.progress):
		return newDecision(ContinuityErased, "the disk was rolled back: it lacks the vote that this node cast in term %d on this host", mark.voteTerm)
	case mark.writer != membership.Incarnation{} && !slices.Contains(e.lineage, mark.writer) && !mayBePruned:
		return newDecision(ContinuityErased, "the disk is an outdated copy: its lineage lacks incarnation %s, which wrote on this host", mark.writer)
	}
	return decision{}
}
