package generator

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
)

// Router tells the generator where its connections belong. The zero value has no route.
type Router struct {
	current atomic.Pointer[Route]
}

// Route lists the servers' addresses.
type Route struct {
	// Preferred assigns connection number n to element n modulo its length. If the list or that
	// element is empty, the connection stays where it is.
	Preferred []string
	// Shares, unless it is nil, has for each element of Preferred the share of its connections that belong there.
	// The others act like those of a pool: they leave only when their server asks, for a random address.
	Shares []float64
	// Fallback serves broken connections that reach no preferred address.
	Fallback []string
	// Silent holds the servers whose liveness probe has timed out. No connection moves to one. Unless
	// it still answers requests, its connections close and their requests are retried elsewhere.
	Silent []string
}

// SetRoute replaces the route. The generator may be running.
func (r *Router) SetRoute(route Route) {
	if !reflect.DeepEqual(r.current.Load(), &route) {
		r.current.Store(&route)
	}
}

func (r *Route) isSilent(address string) bool { return slices.Contains(r.Silent, address) }

func (r *Route) isBeyondShare(index int) bool {
	const stepCount = 20
	return len(r.Shares) > 0 && float64(index/len(r.Shares)%stepCount) >= stepCount*r.Shares[index%len(r.Shares)]
}

// getPreferredAddress returns the address to which connection number index belongs, or "".
func (r *Route) getPreferredAddress(index int) string {
	if len(r.Preferred) == 0 || r.isSilent(r.Preferred[index%len(r.Preferred)]) || r.isBeyondShare(index) {
		return ""
	}
	return r.Preferred[index%len(r.Preferred)]
}

// isMisplaced reports whether connection number index should move away from address.
func (r *Route) isMisplaced(index int, address string) bool {
	preferred := r.getPreferredAddress(index)
	return preferred != "" && preferred != address
}

// listAddresses returns the addresses that connection number index tries, in order.
func (r *Route) listAddresses(index int, includeFallback bool) []string {
	var addresses []string
	if preferred := r.getPreferredAddress(index); preferred != "" {
		addresses = append(addresses, preferred)
	}
	// The division spreads the connections of one preferred address over all fallback addresses.
	firstFallback := index / max(len(r.Preferred), 1)
	if r.isBeyondShare(index) {
		firstFallback = rand.IntN(max(len(r.Fallback), 1))
	}
	for offset := 0; includeFallback && offset < len(r.Fallback); offset++ {
		address := r.Fallback[(firstFallback+offset)%len(r.Fallback)]
		if !slices.Contains(addresses, address) && !r.isSilent(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
