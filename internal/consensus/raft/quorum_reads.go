package raft

import (
	"cmp"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// In a quorum read, a follower runs the leader's confirmation round itself, which saves a round trip.
// The serving leader answers at once with its commit index, while other voters confirm its term. With
// the follower, they are an exact quorum of the leader's view that was in that term after the read
// arrived, so no later leader had committed anything by then. journal/decisions/quorum-reads.md has the costs.

// termSource is another voter, which this process asks for its term.
type termSource struct {
	process *membership.Process
	// requested and answered are the newest requests that were sent to it and that it answered.
	requested, answered ReadNumber
}

type quorumReads struct {
	isEnabled bool
	// sources are the other voters of view, in the order in which they answered the newest request.
	view    *membership.View
	sources []termSource
	// fallbackNumber, unless it is 0, makes the leader confirm reads until a quorum has answered that request.
	fallbackNumber ReadNumber
}

// EnableQuorumReads may be called once every member can decode MessageTermRequest.
func (c *Core) EnableQuorumReads() { c.reads.quorum.isEnabled = true }

// startQuorumRead sends the term requests of the newest read request. It returns the index of the view
// whose quorum this process will count, or 0 if the leader must confirm the read.
func (c *Core) startQuorumRead() Index {
	state, view := &c.reads.quorum, c.log.latestView()
	// Only a committed index identifies a view. The voters are as far from a replica as the leader.
	if !state.isEnabled || view.IsJoint() || Index(view.Index) > c.log.commit || !view.Members.HasVoter(c.incarnation) {
		return 0
	}
	if state.view != view {
		c.trackTermSources(view)
	}
	// An answer also confirms all earlier reads. A voter that still owes one is therefore passed over,
	// and a slow voter delays a read only until the next request is answered.
	missingCount := view.Members.QuorumSize() - 2 // This process and the leader count too.
	missingCount -= c.sendTermRequests(missingCount, true)
	c.sendTermRequests(missingCount, false)
	if state.fallbackNumber != 0 {
		return 0
	}
	return Index(view.Index)
}

func (c *Core) trackTermSources(view *membership.View) {
	state := &c.reads.quorum
	state.view, state.sources = view, state.sources[:0]
	// Starting after the own row spreads the first choices over the voters.
	ownOffset := slices.IndexFunc(view.Members, func(member membership.Member) bool { return member.Incarnation == c.incarnation })
	for step := range view.Members {
		member := &view.Members[(ownOffset+1+step)%len(view.Members)]
		if member.Role == membership.RoleVoter && member.Incarnation != c.incarnation {
			state.sources = append(state.sources, termSource{process: newRowProcess(member)})
		}
	}
}

// sendTermRequests sends the newest request to at most maxCount further voters, and returns their number.
func (c *Core) sendTermRequests(maxCount int, skipsUnanswered bool) (sentCount int) {
	number := c.reads.lastRequest
	for offset := range c.reads.quorum.sources {
		source := &c.reads.quorum.sources[offset]
		if sentCount >= maxCount || source.requested == number || c.isFollowing(source.process) ||
			skipsUnanswered && source.answered < source.requested {
			continue
		}
		source.requested = number
		c.sendTo(source.process, Message{Kind: MessageTermRequest, ReadNumber: number})
		sentCount++
	}
	return sentCount
}

// handleTermReply counts an answer of the current term. A later term has already ended the pending reads.
func (c *Core) handleTermReply(message *Message) {
	state, number := &c.reads.quorum, message.ReadNumber
	if mutation.IsEnabled(mutation.AcceptAnyTermReply) {
		number = c.reads.lastRequest
	}
	if mutation.IsEnabled(mutation.CountTermsByNodeID) {
		c.attributeToRow(message)
	}
	source := state.findSource(message.From.Incarnation())
	if source == nil || number <= source.answered || number > c.reads.lastRequest || c.follower.leader == nil ||
		message.Term != c.hardState.Term {
		return
	}
	source.answered = number
	slices.SortStableFunc(state.sources, func(a, b termSource) int { return cmp.Compare(b.answered, a.answered) })
	if state.fallbackNumber != 0 && c.hasTermQuorum(state.view, state.fallbackNumber) {
		state.fallbackNumber = 0
	}
	c.confirmQuorumReads()
}

func (q *quorumReads) findSource(incarnation membership.Incarnation) *termSource {
	for offset := range q.sources {
		if q.sources[offset].process.Incarnation() == incarnation {
			return &q.sources[offset]
		}
	}
	return nil
}

// hasTermQuorum reports whether this process, its leader and the voters that have answered request number
// or a later one are an exact quorum of view.
func (c *Core) hasTermQuorum(view *membership.View, number ReadNumber) bool {
	return view.HasQuorum(nil, func(incarnation membership.Incarnation) bool {
		if incarnation == c.incarnation || incarnation == c.follower.leader.Incarnation() {
			return true
		}
		source := c.reads.quorum.findSource(incarnation)
		return source != nil && source.answered >= number
	}) || mutation.IsEnabled(mutation.SkipTermQuorum)
}

func (c *Core) confirmQuorumReads() {
	for offset := range c.reads.pending {
		if read := &c.reads.pending[offset]; read.unconfirmedView != nil {
			if !c.hasTermQuorum(read.unconfirmedView, read.number) {
				return
			}
			read.unconfirmedView = nil
		}
	}
}

// tickQuorumReads asks every voter if a read has only the leader's answer. If that does not help, it
// leaves the confirmation to the leader, which may reach voters that this process does not.
func (c *Core) tickQuorumReads() {
	state := &c.reads.quorum
	offset := slices.IndexFunc(c.reads.pending, func(read pendingRead) bool { return read.unconfirmedView != nil })
	if c.follower.leader == nil || offset < 0 && state.fallbackNumber == 0 {
		return
	}
	c.sendTermRequests(len(state.sources), false)
	if offset >= 0 && state.fallbackNumber == 0 && c.now-c.reads.pending[offset].answeredAt > c.config.readLagLimit()+c.reads.pathRoundTrip &&
		!mutation.IsEnabled(mutation.SkipReadFallback) {
		state.fallbackNumber, c.reads.isRequestDue = c.reads.lastRequest, true
	}
}
