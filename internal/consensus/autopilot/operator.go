package autopilot

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// MinTargetVoterCount is the smallest size that tolerates a failure.
const MinTargetVoterCount = 3

// Outcome is the state of an operator's request.
type Outcome uint8

// The outcomes.
const (
	OutcomePending   Outcome = iota // Repeat the request.
	OutcomeDone                     // The requested state is committed.
	OutcomeRefused                  // The request changed nothing and should not be repeated.
	OutcomeNotLeader                // Repeat the request on the leader.
)

// Result answers an operator's request.
type Result struct {
	Outcome Outcome
	// Reason says why a request is pending or refused, or what a finished one still waits for.
	Reason string
}

// Decision is a Result and, if Next is not nil, the change to propose.
type Decision struct {
	Result
	Next *membership.View
}

func newDecision(outcome Outcome, format string, arguments ...any) Decision {
	return Decision{Result: Result{Outcome: outcome, Reason: fmt.Sprintf(format, arguments...)}}
}

// decideChange proposes next unless it would leave the cluster without a reachable quorum, or reduce
// the voters with a database to fewer than a quorum.
func (c *Cluster) decideChange(next *membership.View) Decision {
	slotCount := next.Members.CountSlots()
	if slotCount < min(2, c.View.Members.CountSlots()) {
		return newDecision(OutcomeRefused, "a cluster cannot shrink to %d voters; use backup and restore for a standalone node", slotCount)
	}
	if c.countSpareVoters(c.View.Members) < 0 {
		return newDecision(OutcomePending, "the leader cannot reach a quorum of the current voters")
	}
	if spareCount := c.countSpareVoters(next.Members); spareCount < 0 {
		quorumSize := next.Members.QuorumSize()
		return newDecision(OutcomeRefused,
			"the change would lose the quorum: %d of %d slots would have a reachable voter, and %d are required",
			quorumSize+spareCount, slotCount, quorumSize)
	}
	if databaseCount := c.countDatabases(next.Members); databaseCount < min(next.Members.QuorumSize(), c.countDatabases(c.View.Members)) {
		return newDecision(OutcomeRefused,
			"the change would lose the quorum: %d of %d slots would have a reachable voter with a database, and %d are required; "+
				"wait until the snapshots are installed and no voter is stalled", databaseCount, slotCount, next.Members.QuorumSize())
	}
	return Decision{Result: Result{Outcome: OutcomePending, Reason: "the change is committing"}, Next: next}
}

// maxViewBytes leaves room for more rows in the 1 MiB of metadata in which each database version stores the view.
const maxViewBytes = 768 << 10

func (c *Cluster) decideRemoval(next *membership.View, nodeID membership.NodeID) Decision {
	next.DeleteMember(nodeID)
	next.Removed = append(next.Removed, nodeID)
	if byteCount := len(membership.EncodeView(next)); byteCount > maxViewBytes {
		return newDecision(OutcomeRefused, "with %d removed node IDs the view would have %d bytes, and the limit is %d; "+
			"run `quorate member readmit` for node IDs whose machines no longer exist, such as the oldest, %q",
			len(next.Removed), byteCount, maxViewBytes, next.Removed[0])
	}
	return c.decideChange(next)
}

// isExpired reports whether nodeID has lost its row without a removal, so that it could join again.
func (c *Cluster) isExpired(nodeID membership.NodeID) bool {
	return nodeID != "" && nodeID == c.FormerNodeID && c.View.Members.FindMember(nodeID) == nil && !c.View.IsRemoved(nodeID)
}

// DecideRemove removes nodeID until it is readmitted. A nonzero incarnation must be the one in its row.
func (c *Cluster) DecideRemove(nodeID membership.NodeID, incarnation membership.Incarnation) Decision {
	switch member := c.View.Members.FindMember(nodeID); {
	case c.View.IsRemoved(nodeID):
		return newDecision(OutcomeDone, "")
	case member == nil:
		if !c.isExpired(nodeID) || incarnation != (membership.Incarnation{}) {
			return newDecision(OutcomeDone, "node %q is not a member", nodeID)
		}
	case incarnation != membership.Incarnation{} && incarnation != member.Incarnation:
		return newDecision(OutcomeRefused, "node %q has incarnation %s, not %s", nodeID, member.Incarnation, incarnation)
	}
	return c.decideRemoval(c.deriveView(nil, "operator removed %s", nodeID), nodeID)
}

// DecideReadmit lets a removed nodeID join again.
func (c *Cluster) DecideReadmit(nodeID membership.NodeID) Decision {
	if !c.View.IsRemoved(nodeID) {
		return newDecision(OutcomeDone, "")
	}
	next := c.deriveView(nil, "operator readmitted %s", nodeID)
	next.Removed = slices.DeleteFunc(next.Removed, func(removed membership.NodeID) bool { return removed == nodeID })
	return c.decideChange(next)
}

// DecideReplace waits until newID has caught up, then makes it a voter and removes oldID in one change.
func (c *Cluster) DecideReplace(oldID, newID membership.NodeID) Decision {
	oldMember, newMember := c.View.Members.FindMember(oldID), c.View.Members.FindMember(newID)
	switch {
	case oldID == newID:
		return newDecision(OutcomeRefused, "node %q cannot replace itself; a wiped node rejoins without a command", oldID)
	case c.View.IsRemoved(newID):
		return newDecision(OutcomeRefused, "node %q was removed; run `quorate member readmit %s` first", newID, newID)
	case oldMember == nil && !c.View.IsRemoved(oldID) && !c.isExpired(oldID):
		return newDecision(OutcomeRefused, "node %q is not a member", oldID)
	case newMember == nil:
		return newDecision(OutcomePending, "node %q has not joined; start it with --join", newID)
	case c.View.Members.IsReplica(newMember):
		return newDecision(OutcomeRefused, "node %q is a replica in another region; see `quorate region switch`", newID)
	case c.View.IsRemoved(oldID) && newMember.Role == membership.RoleVoter:
		return newDecision(OutcomeDone, "")
	case newMember.HasSlot && c.View.HasSlot(oldID):
		return newDecision(OutcomeRefused,
			"node %q already has a voter slot; to remove %q without a replacement, run `quorate member remove %s`", newID, oldID, oldID)
	case !newMember.HasSlot && !c.View.HasSlot(oldID) && c.View.Members.CountSlots() >= c.View.TargetVoterCount:
		return newDecision(OutcomeRefused, "node %q has no slot that %q could take", oldID, newID)
	}
	peer := c.FindPeer(newMember)
	if newMember.Role != membership.RoleVoter && !c.isPromotable(peer) {
		return c.reportCatchUp(peer)
	}
	next := c.deriveView(membership.Members{membership.NewVoter(peer.Process)}, "operator replaced %s with %s", oldID, newID)
	if c.View.IsRemoved(oldID) {
		return c.decideChange(next)
	}
	return c.decideRemoval(next, oldID)
}

func (c *Cluster) reportCatchUp(peer *raft.Peer) Decision {
	if !peer.IsResponsive {
		return newDecision(OutcomePending, "node %q is unreachable", peer.Process.NodeID)
	}
	return newDecision(OutcomePending, "node %q has not caught up for %s yet: it has applied index %d of %d",
		peer.Process.NodeID, c.Policy.StabilizationPeriod, peer.Applied, c.Peers[0].Applied)
}

// DecideResize sets the target voter count. Surplus voters become standbys one by one, and reachable standbys
// fill new slots once they have caught up. Nodes that join later fill the remaining slots.
func (c *Cluster) DecideResize(voterCount int) Decision {
	if voterCount < MinTargetVoterCount || voterCount > membership.MaxSlotCount {
		return newDecision(OutcomeRefused, "voter count %d is outside %d to %d", voterCount, MinTargetVoterCount, membership.MaxSlotCount)
	}
	next := c.deriveView(nil, "operator resized the cluster to %d voters", voterCount)
	next.TargetVoterCount = voterCount
	for next.Members.CountSlots() > voterCount {
		next.SetMember(membership.NewLearner(c.selectSurplusPeer(next).Process, false))
	}
	for next.Members.CountSlots() < voterCount {
		standby := c.selectStandby(next.Members)
		if standby == nil {
			break
		}
		next.SetMember(membership.NewVoter(standby.Process))
	}
	laggingStandbys := c.listStandbys(next.Members)
	switch vacantCount := voterCount - next.Members.CountSlots(); {
	case vacantCount > 0 && len(laggingStandbys) > 0:
		return c.reportCatchUp(laggingStandbys[0])
	case voterCount < c.View.Members.CountSlots()-1:
		// A reversal survives f losses only if the change takes one slot, so the request repeats for each.
		if decision := c.decideChange(next); decision.Next == nil {
			return decision
		}
		return c.DecideResize(c.View.Members.CountSlots() - 1)
	case voterCount != c.View.TargetVoterCount || !slices.Equal(next.Members, c.View.Members):
		return c.decideChange(next)
	case vacantCount > 0:
		return newDecision(OutcomeDone, "the target is %d voters; start %d more nodes with --join to reach it", voterCount, vacantCount)
	}
	return newDecision(OutcomeDone, "")
}

// selectSurplusPeer returns the slot holder of view that is least useful, and never the leader. Among
// equals it selects one from the zone with the most voters.
func (c *Cluster) selectSurplusPeer(view *membership.View) *raft.Peer {
	var surplus *raft.Peer
	lowestScore := 0
	for member := range view.AllRows {
		peer := c.FindPeer(member)
		score, hasDatabase := -c.countZoneVoters(view.Members, peer), c.countDatabases(membership.Members{*member}) > 0
		// The voters that decideChange counts rank highest, so it refuses no step of a resize.
		for rank, isUseful := range [...]bool{peer.IsResponsive, peer.IsCaughtUp, c.isResponsiveVoter(member), hasDatabase} {
			if isUseful {
				score += (membership.MaxSlotCount + 1) << rank
			}
		}
		if member.HasSlot && member.NodeID != c.Peers[0].Process.NodeID && (surplus == nil || score <= lowestScore) {
			surplus, lowestScore = peer, score
		}
	}
	return surplus
}
