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

// Route lists the servers' addresses.
type Route struct {
	// Preferred assigns connection number n to element n modulo its length. If the list or that
	// element is empty, the connection stays where it is.
	Preferred []string
	// Fallback serves broken connections that reach no preferred address.
	Fallback []string
	// Silent holds the servers whose liveness probe has timed out. No connection moves to one. Unless
	// it still answers requests, its connections close and their requests are retried elsewhere.
	Silent []string
}

// route is immutable.
type route struct {
	Route
	// ctx ends when other addresses become preferred or silent, which cancels the dials of this route.
	ctx    context.Context
	cancel context.CancelFunc
}

// SetRoute replaces the route. The generator may be running, but calls must not overlap.
func (r *Router) SetRoute(addresses Route) {
	previous, next := r.current.Load(), &route{Route: addresses}
	if previous != nil && slices.Equal(next.Silent, previous.Silent) &&
		(len(next.Preferred) == 0 || slices.Equal(next.Preferred, previous.Preferred)) {
		next.ctx, next.cancel = previous.ctx, previous.cancel
	} else {
		next.ctx, next.cancel = context.WithCancel(context.Background())
	}
	r.current.Store(next)
	if previous != nil && previous.ctx != next.ctx {
		previous.cancel()
	}
}

func (r *route) isSilent(address string) bool { return slices.Contains(r.Silent, address) }

// getPreferredAddress returns the address to which connection number index belongs, or "".
func (r *route) getPreferredAddress(index int) string {
	if len(r.Preferred) == 0 || r.isSilent(r.Preferred[index%len(r.Preferred)]) {
		return ""
	}
	return r.Preferred[index%len(r.Preferred)]
}

// isMisplaced reports whether connection number index should move away from address.
func (r *route) isMisplaced(index int, address string) bool {
	preferred := r.getPreferredAddress(index)
	return preferred != "" && preferred != address
}

// listAddresses returns the addresses that connection number index tries, in order.
func (r *route) listAddresses(index int, includeFallback bool) []string {
	var addresses []string
	if preferred := r.getPreferredAddress(index); preferred != "" {
		addresses = append(addresses, preferred)
	}
	// The division spreads the connections of one preferred address over all fallback addresses.
	firstFallback := index / max(len(r.Preferred), 1)
	for offset := 0; includeFallback && offset < len(r.Fallback); offset++ {
		address := r.Fallback[(firstFallback+offset)%len(r.Fallback)]
		if !slices.Contains(addresses, address) && !r.isSilent(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
