// Package drain describes how the protocol adapters of a stopping or slow node part from their clients.
//
// A node cannot close a busy connection safely, because the next request may already be on its way. It therefore
// asks its clients to leave and serves them meanwhile. Only those that stay are closed, between two transactions.
package drain

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	// IdleTimeout is the time without a request after which a draining node closes a connection. Pools
	// validate a connection that was idle for so long before they use it.
	IdleTimeout  = 2 * time.Second
	pollInterval = 10 * time.Millisecond
)

// Plan holds the parameters of one adapter's drain.
type Plan struct {
	// EvictionTime is when the adapter stops waiting for clients to leave, and admits no further transaction.
	EvictionTime time.Time
	// CloseListener refuses new connections. It may be called repeatedly.
	CloseListener func()
}

// State is the progress of an adapter's drain. The zero State is that of normal service.
type State struct {
	isDraining, isEvicting atomic.Bool
	// roundStartTime is the monotonic time of the last round of shedding, or 0 while the node keeps its clients.
	roundStartTime atomic.Int64

	leaseMutex   sync.Mutex
	leaseEndTime time.Time
}

// ExtendLease keeps a drain from finishing for duration. A load balancer needs that time to notice the drain.
// Until then, it would send clients to the next process at this address, ready or not.
func (s *State) ExtendLease(duration time.Duration) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	if endTime := time.Now().Add(duration); endTime.After(s.leaseEndTime) {
		s.leaseEndTime = endTime
	}
}

// HasLease reports whether a load balancer may still send clients to this node.
func (s *State) HasLease() bool {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	return time.Now().Before(s.leaseEndTime)
}

// IsDraining reports whether clients should leave.
func (s *State) IsDraining() bool { return s.isDraining.Load() }

// IsEvicting reports whether Plan.EvictionTime has passed.
func (s *State) IsEvicting() bool { return s.isEvicting.Load() }

// WaitUntil begins the drain, and polls isDrained until it is true and the lease has expired, or ctx ends.
func (s *State) WaitUntil(ctx context.Context, plan Plan, isDrained func() bool) error {
	s.isDraining.Store(true)
	for {
		s.isEvicting.Store(time.Now().After(plan.EvictionTime))
		if isDrained() && !s.HasLease() {
			return nil
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
