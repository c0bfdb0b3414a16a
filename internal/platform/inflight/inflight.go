// Package inflight sizes the windows of write batches and read rounds by the round trip to a quorum.
package inflight

import "time"

const (
	// MinSize suits a short round trip: one batch is answered while the next is on its way, and the
	// requests that arrive meanwhile share a third.
	MinSize = 2
	// MaxSize is the size for the longest round trips.
	MaxSize = MinSize + maxBatchesPerRoundTrip
	// MinSpacing bounds the cost of batches, each of which takes the cluster about 16 system calls.
	MinSpacing             = 500 * time.Microsecond
	maxBatchesPerRoundTrip = 32
)

// Window limits the batches that await a quorum.
type Window struct {
	Size int
	// Spacing separates the starts of batches. Without it a burst would fill the window, and the next
	// request would wait a whole round trip.
	Spacing time.Duration
}

// NewWindow returns a window that stays open while batches take roundTrip. roundTrip must exclude queues,
// or an overload would cause more and smaller batches.
func NewWindow(roundTrip time.Duration) Window {
	spacing := max(MinSpacing, roundTrip/maxBatchesPerRoundTrip)
	return Window{Size: MinSize + int(roundTrip/spacing), Spacing: spacing}
}
