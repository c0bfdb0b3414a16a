package node

import (
	"context"
	"slices"
	"sync"

	"quorate/internal/consensus/replicator"
)

// suspectedTimeoutDivisor shortens the wait for a former leader that has probably failed.
const suspectedTimeoutDivisor = 10

// recordSuspicion keeps, while this node leads, the predecessor that it suspected.
func (n *Node) recordSuspicion(state *replicator.State) {
	switch {
	case state.Leader == nil || state.IsLeader:
	case state.IsLeaderSuspected:
		n.suspectedLeader.Store(state.Leader)
	default:
		n.suspectedLeader.Store(nil)
	}
}

// waitForLockOrigins implements transaction.Manager.WaitForOrigins. A member that has ended causes no wait.
func (n *Node) waitForLockOrigins(ctx context.Context, origins []string) {
	var group sync.WaitGroup
	state, suspected := n.replicator.State(), n.suspectedLeader.Load()
	for _, member := range state.LatestView.Members {
		if !slices.Contains(origins, member.Incarnation.String()) {
			continue
		}
		timeout := n.config.ElectionTimeout
		if suspected != nil && suspected.Incarnation() == member.Incarnation {
			timeout /= suspectedTimeoutDivisor
		}
		group.Go(func() { // After a failure, the member's transactions may conflict.
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if member.Incarnation == n.self.Incarnation() {
				_ = n.router.RelockRows(ctx, state.Term)
			} else {
				_, _ = n.methods.relockRows(ctx, n.getRelayClient(member), state.Term)
			}
		})
	}
	group.Wait()
}
