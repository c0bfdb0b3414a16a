package simulator

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// faultBudget keeps a run within the guarantees: fewer than half of the slots of any view have a
// damaged node ID, or else every loss is one that the node detects.
type faultBudget struct {
	cluster *cluster
	// minSlotCount is the smallest view that the run may reach.
	minSlotCount int
	// isUnlimited allows any number of detected losses and no others.
	isUnlimited, isExceeded bool
}

// admitLoss reports whether target may lose state now.
func (b *faultBudget) admitLoss(target *host, isDetected bool) bool {
	// If every bootstrap peer is empty at once, nothing shows that the cluster ever existed.
	if b.isUnlimited && (!isDetected || target.nodeID == "n1") {
		return false
	}
	damagedIDs := []membership.NodeID{target.nodeID}
	for _, member := range b.cluster.members {
		member.isDamaged = member.isDamaged && !b.isRepaired(member)
		if member.isDamaged && !slices.Contains(damagedIDs, member.nodeID) {
			damagedIDs = append(damagedIDs, member.nodeID)
		}
	}
	if 2*len(damagedIDs) < b.minSlotCount {
		return true
	}
	b.isExceeded = b.isUnlimited
	return b.isUnlimited
}

// isRepaired reports whether damaged is the only copy of its node ID and has stored a committed final
// view that names it, as a voter if it has a slot.
func (b *faultBudget) isRepaired(damaged *host) bool {
	leader, running := b.cluster.findLeader(), damaged.process
	if leader == nil || running == nil || damaged.volume.hasFlippedByte ||
		damaged.findClone() != nil || leader.state.Term < b.cluster.checker.highestTerm {
		return false
	}
	view := leader.state.LatestView
	row := view.Members.FindMember(damaged.nodeID)
	if view != leader.state.CommittedView || view.IsJoint() || row == nil || row.HasSlot && row.Role != membership.RoleVoter {
		return false
	}
	// A copy that has just stopped can still be given the row while the leader remembers it.
	isContested := slices.ContainsFunc(leader.replica.AppendPeers(nil), func(peer raft.Peer) bool {
		return peer.Process.NodeID == damaged.nodeID && !slices.Contains(damaged.ownIncarnations, peer.Process.Incarnation())
	})
	return !isContested && slices.Contains(damaged.ownIncarnations, row.Incarnation) &&
		min(running.state.DurableIndex, running.database.base.Index) >= raft.Index(view.Index)
}
