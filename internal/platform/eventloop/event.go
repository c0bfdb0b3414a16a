package eventloop

import (
	"context"
	"math/bits"
	"sync/atomic"
)

// Event is a condition that becomes true once, normally within milliseconds.
type Event struct {
	isSet        atomic.Bool
	waitingLoops atomic.Uint64 // One bit for each loop that has a waiter.
	done         chan struct{}
}

// Initialize must precede any other use of e.
func (e *Event) Initialize() { e.done = make(chan struct{}) }

// Set wakes the waiters. It must be called at most once.
func (e *Event) Set() {
	e.isSet.Store(true)
	for mask := e.waitingLoops.Load(); mask != 0; mask &= mask - 1 {
		getLoops()[bits.TrailingZeros64(mask)].signal()
	}
	close(e.done)
}

// Wait returns nil once e is set, or the error of ctx. If ctx derives from Conn.Context, only the
// goroutine that serves that connection may pass it.
func (e *Event) Wait(ctx context.Context) error {
	if c := findConn(ctx); c != nil && c.attachIfBusy() {
		t := c.task
		if bit := uint64(1) << t.loop.index; e.waitingLoops.Load()&bit == 0 {
			e.waitingLoops.Or(bit)
		}
		// The task suspends even if e is set, so that a pipelining client cannot monopolize the loop.
		if e.isSet.Load() {
			t.loop.signal()
		}
		t.event, t.ctx = e, ctx
		c.suspendTask()
		t.event, t.ctx = nil, nil
	}
	if e.isSet.Load() {
		return nil
	}
	select {
	case <-e.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
