package raft

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// ReasonColdStart is the View.Reason of the change that binds the rows to a roster.
const ReasonColdStart = "cold start"

// viewChange is a leader's membership change in progress.
type viewChange struct {
	// next, unless it is nil, waits until its quorum has stored the no-op at barrierIndex.
	next         *membership.View
	barrierIndex Index
	// delay runs while a quorum of the old voters has stored the no-op or the joint view, and a quorum
	// of the new voters has not.
	delay stallTimer
}

// canAppendView reports whether the leader has committed an entry of its term and the latest view.
func (c *Core) canAppendView() bool {
	isSettled := c.hasCommittedInTerm() || mutation.IsEnabled(mutation.ChangeBeforeTermCommit) && c.role == roleLeader
	return isSettled && c.log.commit >= Index(c.log.latestView().Index)
}

// CanProposeView reports whether c is an established leader with no change or transfer in progress.
func (c *Core) CanProposeView() bool {
	return c.canAppendView() && c.roster == nil && !c.log.latestView().IsJoint() &&
		c.leadership.transfer.target == nil && c.leadership.change.next == nil
}

// ProposeView starts the joint change from the latest view to next, a modified View.CloneFinal of
// it. CanProposeView must hold. A joint view commits nothing without a quorum of next, so that quorum
// must first store a new no-op. The core then appends the joint and the final view by itself. It gives
// the change up if that quorum is an election timeout later than the current one.
func (c *Core) ProposeView(next *membership.View) {
	if !c.CanProposeView() {
		panic(fmt.Sprintf("propose view %q: view %d is not settled at commit index %d",
			next.Reason, c.log.latestView().Index, c.log.commit))
	}
	if mutation.IsEnabled(mutation.SkipViewConfirmation) {
		c.appendJointView(next)
		return
	}
	c.appendEntry(EntryNoOp, nil)
	c.leadership.change = viewChange{next: next, barrierIndex: c.log.last.Index}
}

func (c *Core) appendConfirmedView() {
	change := c.leadership.change
	if change.next != nil && min(c.log.commit, c.computeQuorumMatch(change.next, nil)) >= change.barrierIndex {
		c.leadership.change = viewChange{}
		c.appendJointView(change.next)
	}
}

func (c *Core) observeViewChange() {
	change, view := &c.leadership.change, c.log.latestView()
	isDelayed := change.next != nil && c.log.commit >= change.barrierIndex ||
		view.IsJoint() && c.computeQuorumMatch(&membership.View{Members: view.OldMembers}, nil) >= Index(view.Index)
	change.delay.observeProgress(c.now, view.Index, isDelayed && c.roster == nil)
	if change.delay.elapsed > c.config.ElectionTimeout {
		change.next = nil
	}
}

func (c *Core) isJointViewOverdue() bool {
	return c.leadership.change.delay.elapsed > c.config.ElectionTimeout
}

// revertJointView ends an uncommitted joint view by appending the view before it again. Every quorum of
// that view intersects those of the joint view, but not those of its final view. The leader that appended
// the joint view knows that no final view exists. A later one waits until a reversal quorum has stored an
// entry of its term, after which no holder of a final view can win an election (journal/bugs/suspects-3.md).
func (c *Core) revertJointView() {
	joint := c.log.latestView()
	reversalMatch := Index(joint.ComputeReversalValue(c.roster, func(incarnation membership.Incarnation) (uint64, bool) {
		if peer := c.leadership.findPeer(incarnation); peer != nil {
			return uint64(peer.match), peer.hasAnswered
		}
		return 0, false
	}))
	isFinalViewExcluded := Index(joint.Index) > c.leadership.termStart || reversalMatch >= c.leadership.termStart ||
		mutation.IsEnabled(mutation.RevertInheritedView)
	if !joint.IsJoint() || !isFinalViewExcluded || Index(joint.Index) <= c.log.commit || mutation.IsEnabled(mutation.KeepJointView) {
		return
	}
	previous := c.log.views[len(c.log.views)-2].CloneFinal()
	previous.Reason = fmt.Sprintf("reverted %q, which no quorum of the new view stored", joint.Reason)
	c.appendView(previous)
}

// hasReversalQuorum is View.HasReversalQuorum for an uncommitted latest view.
func (c *Core) hasReversalQuorum(roster membership.Roster, hasAnswered func(membership.Incarnation) bool) bool {
	view := c.log.latestView()
	return Index(view.Index) > c.log.commit && view.HasReversalQuorum(roster, hasAnswered)
}

// permitsColdElection reports whether the incarnations that satisfy hasGranted should elect with roster.
// An exact reversal quorum needs no roster, and so does not depend on an answer for every slot.
func (c *Core) permitsColdElection(roster membership.Roster, hasGranted func(membership.Incarnation) bool) bool {
	return c.log.latestView().HasQuorum(roster, hasGranted) || c.hasReversalQuorum(roster, hasGranted) && !c.hasReversalQuorum(nil, hasGranted)
}

func (c *Core) appendJointView(next *membership.View) {
	if !mutation.IsEnabled(mutation.SkipJointView) {
		next.OldMembers = c.log.latestView().Members
	}
	c.appendView(next)
}

func (c *Core) appendView(view *membership.View) {
	view.Index, view.ChangedAt = uint64(c.log.last.Index+1), c.wallTime
	c.assignTimelines(view)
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
// voter if it is intact and up to date, and a learner otherwise. While the voters are too few for an exact
// quorum, the leader keeps the roster, and so promotes such a learner once it is up to date.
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
		case peer.process.IsIntact(member) && peer.isUpToDate(member.Role, max(c.leadership.termStart, Index(view.Index))):
			*member = membership.NewVoter(peer.process)
		case peer.incarnation != member.Incarnation:
			*member = membership.NewLearner(peer.process, true)
		}
	}
	return next
}

// isUpToDate reports whether p has a database and has stored index. A learner must also have applied it.
func (p *progress) isUpToDate(role membership.Role, index Index) bool {
	hasDatabase := !p.isDatabaseUnusable && (role == membership.RoleVoter || p.applied >= index)
	return p.match >= index && (hasDatabase || mutation.IsEnabled(mutation.BindWithoutDatabase))
}
