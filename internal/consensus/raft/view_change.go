package raft

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// ReasonColdStart is the View.Reason of the change that binds the rows to a roster.
const ReasonColdStart = "cold start"

// canAppendView reports whether the leader has committed an entry of its term and the latest view.
func (c *Core) canAppendView() bool {
	isSettled := c.hasCommittedInTerm() || mutation.IsEnabled(mutation.ChangeBeforeTermCommit) && c.role == roleLeader
	return isSettled && c.log.commit >= Index(c.log.latestView().Index)
}

// CanProposeView reports whether c is an established leader with no change or transfer in progress.
func (c *Core) CanProposeView() bool {
	return c.canAppendView() && c.roster == nil && !c.log.latestView().IsJoint() && c.leadership.transfer.target == nil
}

// ProposeView starts the joint change from the latest view to next, a modified View.CloneFinal of
// it. The core appends the final view by itself. CanProposeView must hold.
func (c *Core) ProposeView(next *membership.View) {
	if !c.CanProposeView() {
		panic(fmt.Sprintf("propose view %q: view %d is not settled at commit index %d",
			next.Reason, c.log.latestView().Index, c.log.commit))
	}
	c.appendJointView(next)
}

func (c *Core) appendJointView(next *membership.View) {
	if !mutation.IsEnabled(mutation.SkipJointView) {
		next.OldMembers = c.log.latestView().Members
	}
	c.appendView(next)
}

func (c *Core) appendView(view *membership.View) {
	view.Index, view.ChangedAt = uint64(c.log.last.Index+1), c.wallTime
	c.appendEntry(EntryView, membership.EncodeView(view))
	c.trackRows()
}

// advanceView takes the membership step that the protocol itself requires, if there is one.
func (c *Core) advanceView() {
	view := c.log.latestView()
	switch {
	case !c.canAppendView():
	case view.IsJoint():
		c.appendView(view.CloneFinal())
	case !view.HasSlot(c.self.NodeID), c.isDuplicateLeader():
		c.resignLeadership()
	case c.roster != nil:
		if next := c.bindRoster(view); !slices.Equal(next.Members, view.Members) {
			c.appendJointView(next)
		}
	}
}

// isDuplicateLeader reports whether another process answers as the incumbent of this leader's row.
func (c *Core) isDuplicateLeader() bool {
	incumbent := c.log.latestView().Members.FindMember(c.self.NodeID).Incarnation
	return incumbent != c.incarnation && c.isResponsive(c.leadership.findPeer(incumbent)) && !mutation.IsEnabled(mutation.LeadAsDuplicate)
}

// bindRoster returns view with each silent process's slot given to its stand-in. A process becomes a
// voter if it is intact and has stored view and an entry of this term, and a learner otherwise.
func (c *Core) bindRoster(view *membership.View) *membership.View {
	next := view.CloneFinal()
	next.Reason = ReasonColdStart
	for offset := range next.Members {
		member := &next.Members[offset]
		peer := c.leadership.findPeer(member.Incarnation)
		isSilent := !peer.hasAnswered || c.now-peer.answeredAt > c.config.quorumTimeout()
		if standIn := c.roster.FindProcess(member.NodeID); standIn != nil && isSilent {
			peer = c.leadership.findPeer(standIn.Incarnation())
		}
		switch {
		case !member.HasSlot || peer == nil:
		case peer.process.IsIntact(member) && peer.match >= max(c.leadership.termStart, Index(view.Index)):
			*member = membership.NewVoter(peer.process)
		case peer.incarnation != member.Incarnation:
			*member = membership.NewLearner(peer.process, true)
		}
	}
	return next
}
