// Package scheduling lets the code of a request wait without knowing what schedules its goroutine.
// Without a Scheduler in the context, an Event is a channel and Detach does nothing.
package scheduling

import (
	"context"
	"math/bits"
	"sync/atomic"
)

// Scheduler runs the goroutine of one connection in place of Go's scheduler.
type Scheduler interface {
	// SuspendUntil may suspend the goroutine until event is set or ctx ends.
	SuspendUntil(ctx context.Context, event *Event)
	// Detach returns the goroutine to Go's scheduler.
	Detach()
}

type contextKey struct{}

// WithScheduler returns a context that only the goroutine of scheduler may pass to Detach and Event.Wait.
func WithScheduler(ctx context.Context, scheduler Scheduler) context.Context {
	return context.WithValue(ctx, contextKey{}, scheduler)
}

// Detach should precede any wait other than Event.Wait. It returns a context that any goroutine may use.
func Detach(ctx context.Context) context.Context {
	scheduler, found := ctx.Value(contextKey{}).(Scheduler)
	if !found {
		return ctx
	}
	scheduler.Detach()
	return WithScheduler(ctx, nil)
}

// Event is a condition that becomes true once, normally within milliseconds.
type Event struct {
	isSet          atomic.Bool
	subscribers    atomic.Uint64 // One bit for each subscriber index.
	wakeSubscriber atomic.Pointer[func(index int)]
	done           chan struct{}
}

// Initialize must precede any other use of e.
func (e *Event) Initialize() { e.done = make(chan struct{}) }

// IsSet reports whether Set has been called.
func (e *Event) IsSet() bool { return e.isSet.Load() }

// Subscribe makes a later Set call wake with index, which is below 64. All callers pass the same wake.
func (e *Event) Subscribe(index int, wake *func(index int)) {
	if bit := uint64(1) << index; e.subscribers.Load()&bit == 0 {
		e.wakeSubscriber.Store(wake)
		e.subscribers.Or(bit)
	}
}

// Set wakes the waiters. It must be called at most once.
func (e *Event) Set() {
	e.isSet.Store(true)
	for mask := e.subscribers.Load(); mask != 0; mask &= mask - 1 {
		(*e.wakeSubscriber.Load())(bits.TrailingZeros64(mask))
	}
	close(e.done)
}

// Wait returns nil once e is set, or the error of ctx.
func (e *Event) Wait(ctx context.Context) error {
	if scheduler, found := ctx.Value(contextKey{}).(Scheduler); found {
		scheduler.SuspendUntil(ctx, e)
	}
	if e.IsSet() {
		return nil
	}
	select {
	case <-e.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
