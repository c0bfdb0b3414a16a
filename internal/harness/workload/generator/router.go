package generator

import (
	"context"
	"slices"
	"sync/atomic"
)

// Router tells the generator where its connections belong. The zero value has no route.
type Router struct {
	current atomic.Pointer[route]
}

// route is immutable.
type route struct {
	preferred, fallback []string
	// ctx ends when other addresses become preferred, which cancels the dials of this route.
	ctx    context.Context
	cancel context.CancelFunc
}

// SetRoute spreads the connections over preferred. If preferred is empty, they stay where they are.
// A broken connection that reaches no preferred address uses one of fallback. The generator may be
// running, but calls must not overlap.
func (r *Router) SetRoute(preferred, fallback []string) {
	previous, next := r.current.Load(), &route{preferred: preferred, fallback: fallback}
	if previous != nil && (len(preferred) == 0 || slices.Equal(preferred, previous.preferred)) {
		next.ctx, next.cancel = previous.ctx, previous.cancel
	} else {
		next.ctx, next.cancel = context.WithCancel(context.Background())
	}
	r.current.Store(next)
	if previous != nil && previous.ctx != next.ctx {
		previous.cancel()
	}
}

// isMisplaced reports whether connection number index should move away from address.
func (r *route) isMisplaced(index int, address string) bool {
	return len(r.preferred) > 0 && r.preferred[index%len(r.preferred)] != address
}

// listAddresses returns the addresses that connection number index tries, in order.
func (r *route) listAddresses(index int, includeFallback bool) []string {
	var addresses []string
	if len(r.preferred) > 0 {
		addresses = append(addresses, r.preferred[index%len(r.preferred)])
	}
	for offset := 0; includeFallback && offset < len(r.fallback); offset++ {
		if address := r.fallback[(index+offset)%len(r.fallback)]; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
