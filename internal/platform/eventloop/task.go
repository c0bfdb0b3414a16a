package eventloop

import (
	"context"
	"iter"
	"sync/atomic"

	"quorate/internal/platform/scheduling"
)

// task is one attachment of a connection's goroutine to a loop.
//
// It uses iter.Pull as a symmetric coroutine switch: the goroutine blocks in next, and the driver
// takes its turn in the same slot by calling yield. The iterator's own goroutine only waits; when it
// returns, the connection's goroutine continues under Go's scheduler.
type task struct {
	loop       *loop
	descriptor int
	suspend    func() (_ struct{}, isAttached bool)
	resume     func(struct{}) bool
	released   chan struct{}

	// The goroutine sets these before it suspends. With neither set it waits for input.
	isLeaving bool
	event     *scheduling.Event
	ctx       context.Context // Ends the wait for event.

	// These belong to the loop's driver. An idle task waits for input.
	isRegistered, isIdle bool

	// hasInput is false only if a read would certainly block, which saves that system call.
	hasInput atomic.Bool
	// isInterrupted makes the next read or write detach: the socket has ended or has a deadline.
	isInterrupted atomic.Bool
}

// startTask returns when l has resumed the calling goroutine for the first time.
func startTask(l *loop, descriptor int) *task {
	t := &task{loop: l, descriptor: descriptor, released: make(chan struct{})}
	t.hasInput.Store(true)
	t.suspend, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.resume = yield
		l.postTask(t)
		<-t.released
	})
	t.suspend()
	return t
}

// leaveLoop returns under Go's scheduler. It does nothing if the loop has already released the task.
func (t *task) leaveLoop() {
	t.isLeaving = true
	t.suspend()
}

func (t *task) interrupt() {
	if !t.isInterrupted.Swap(true) {
		t.loop.postTask(t)
	}
}
