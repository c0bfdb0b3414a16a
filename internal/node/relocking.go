package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
)

// suspectedTimeoutDivisor shortens the wait for a former leader that has probably failed.
const suspectedTimeoutDivisor = 10

// lockRecovery makes a new leader wait until the members have taken their transactions' row locks again.
type lockRecovery struct {
	*subsystems
	relay *memberRelay
	// suspectedLeader is the last other leader if this node suspected it, and otherwise nil.
	suspectedLeader atomic.Pointer[membership.Process]
	calls           struct {
		relockRows router.PeerCall[raft.Term, none]
	}
}

func (l *lockRecovery) registerMethods() {
	l.calls.relockRows = router.RegisterPeerMethod(l.router, "relock-rows-v1", func(ctx context.Context, _ *membership.Process, term raft.Term) (none, error) {
		return none{}, l.router.RelockRows(ctx, term)
	})
}

// recordSuspicion keeps, while this node leads, the predecessor that it suspected.
func (l *lockRecovery) recordSuspicion(state *replicator.State) {
	switch {
	case state.Leader == nil || state.IsLeader:
	case state.IsLeaderSuspected:
		l.suspectedLeader.Store(state.Leader)
	default:
		l.suspectedLeader.Store(nil)
	}
}

// waitForLockOrigins implements transaction.Manager.WaitForOrigins. A member that has ended causes no wait.
func (l *lockRecovery) waitForLockOrigins(ctx context.Context, origins []string) {
	var group sync.WaitGroup
	state, suspected := l.replicator.State(), l.suspectedLeader.Load()
	for _, member := range state.LatestView.Members {
		if !slices.Contains(origins, member.Incarnation.String()) {
			continue
		}
		timeout := l.config.ElectionTimeout
		if suspected != nil && suspected.Incarnation() == member.Incarnation {
			timeout /= suspectedTimeoutDivisor
		}
		group.Go(func() { // After a failure, the member's transactions may conflict.
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if member.Incarnation == l.self.Incarnation() {
				_ = l.router.RelockRows(ctx, state.Term)
			} else {
				_, _ = l.calls.relockRows(ctx, l.relay.getRelayClient(member), state.Term)
			}
		})
	}
	group.Wait()
}
