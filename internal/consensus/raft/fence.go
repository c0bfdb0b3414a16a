package raft

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// Fencing holds what an operator has said about clusters that replace each other.
type Fencing struct {
	// DiscardedIDs become membership.View.ReplacedIDs if this process creates a cluster.
	DiscardedIDs []membership.ClusterID
	// IgnoredSuccessorIDs are the clusters whose fences an operator has lifted.
	IgnoredSuccessorIDs []membership.ClusterID
	// fence is zero unless it has stopped this process.
	fence membership.Fence
}

// ConfigureFencing precedes the first input of c.
func (c *Core) ConfigureFencing(fencing Fencing) { c.safeguards.fencing = fencing }

// GetFence returns the fence that has stopped c, or nil. The caller stores it, and passes it to ApplyFence at each later start.
func (c *Core) GetFence() *membership.Fence {
	if !c.isFenced() {
		return nil
	}
	return new(c.safeguards.fencing.fence)
}

func (c *Core) isFenced() bool { return c.safeguards.fencing.fence != membership.Fence{} }

// ApplyFence ends the process's part in its cluster if fence names that cluster and has not been lifted. The process then
// only passes fence on to the members that contact it.
func (c *Core) ApplyFence(fence membership.Fence) {
	fencing := &c.safeguards.fencing
	isOwn := c.isClusterCommitted() && fence.ReplacedID == c.hardState.ClusterID || mutation.IsEnabled(mutation.ObeyAnyFence)
	if !isOwn || c.isFenced() || slices.Contains(fencing.IgnoredSuccessorIDs, fence.SuccessorID) {
		return
	}
	fencing.fence = fence
	c.Endpoint().Withdraw(true)
	c.memberStatus = MemberStatusRemoved // No request may wait for a leader.
}

// interceptFence exchanges fences with the sender of message, and reports whether nothing else may act on message.
func (c *Core) interceptFence(message *Message) bool {
	if message.Kind == MessageFence {
		c.ApplyFence(*message.Fence)
		return true
	}
	if message.ClusterID == c.hardState.ClusterID && !c.isFenced() {
		return false
	}
	if fence := c.findFence(message.ClusterID); fence != nil && message.IsClusterCommitted {
		c.Endpoint().SendMessage(message.From.Addresses.Peer, Message{Kind: MessageFence, Fence: fence})
	}
	return c.isFenced()
}

// findFence returns a fence that names clusterID, or nil.
func (c *Core) findFence(clusterID membership.ClusterID) *membership.Fence {
	switch view := c.log.committedView(); {
	case c.isFenced() && c.hardState.ClusterID == clusterID && !mutation.IsEnabled(mutation.KeepFenceLocal):
		return c.GetFence()
	case slices.Contains(view.ReplacedIDs, clusterID),
		mutation.IsEnabled(mutation.FenceEveryForeignCluster) && view.Index > 0 && c.isForeignCluster(clusterID):
		return &membership.Fence{ReplacedID: clusterID, SuccessorID: view.ClusterID}
	}
	return nil
}
