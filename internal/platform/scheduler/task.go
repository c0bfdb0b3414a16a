// Package scheduler runs requests and peer messages on a small pool of workers that poll the sockets.
//
// Waking a thread costs more than a short request. A task therefore waits as a record in an Event, a
// Signal or a Conn, and whichever worker is free continues it by a direct stack switch, without Go's
// scheduler. A task may also block or compute in any other way. It then keeps its thread, and the pool
// stops counting on that worker. Every wait also works on an ordinary goroutine.
// journal/decisions/request-path.md has the measurements.
package scheduler

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/petermattis/goid"
)

// Priority orders the tasks that are ready.
type Priority int

// Tasks of PriorityPeer run before those of PriorityClient, up to maxConsecutivePeerTasks at a time.
const (
	PriorityPeer Priority = iota
	PriorityClient
)

// The states of a task. A notified task is in a queue, or enters one when it next suspends.
const (
	taskRunning int32 = iota
	taskNotified
	taskSuspended
)

// task is a function that runs on the workers. If wakeups is set, it stands for an ordinary goroutine.
type task struct {
	entry       tableEntry[task]
	state       atomic.Int32
	priority    Priority
	wakeups     chan struct{}
	eventWaiter *eventWaiter // That of the last Event.Wait.

	resume func() (_ struct{}, isAlive bool)
	yield  func(struct{}) bool
	worker *worker // The worker that last resumed the task.

	// The end of the context whose Done channel is watchedDone wakes the task.
	watchedDone  <-chan struct{}
	stopWatching func() bool
}

var tasksByGoroutineID table[task]

// Run calls function as a task and returns when it has. Neither the caller nor function may be locked to a thread.
func Run(priority Priority, function func()) {
	t, done := &task{priority: priority, stopWatching: func() bool { return false }}, make(chan struct{})
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		t.entry = tableEntry[task]{uint64(goid.Get()), t}
		tasksByGoroutineID.addEntry(&t.entry)
		defer func() {
			if cause := recover(); cause != nil { // The worker would repeat the panic without this stack.
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
			}
			tasksByGoroutineID.removeEntry(&t.entry)
			t.stopWatching()
			close(done)
		}()
		function()
	})
	getPool().enqueueTask(t)
	ReleaseWorker()
	<-done
}

// getCurrentTask returns nil on an ordinary goroutine.
func getCurrentTask() *task { return tasksByGoroutineID.findValue(uint64(goid.Get())) }

// ReleaseWorker announces that the caller is about to block or compute for long. It is only a hint:
// without it, the pool notices within a few milliseconds.
func ReleaseWorker() {
	if t := getCurrentTask(); t != nil {
		t.worker.leavePool(workerRunning)
	}
}

// Yield lets the tasks that are ready run before the calling one continues.
func Yield() {
	if t := getCurrentTask(); t != nil && t.worker.pool.countReadyTasks() > 0 {
		t.wake()
		t.yield(struct{}{})
	}
}

// releasingContext takes a call of Done as the announcement of a wait that suspends no task.
type releasingContext struct{ context.Context }

func (c releasingContext) Done() <-chan struct{} {
	ReleaseWorker()
	return c.Context.Done()
}

// WrapContext returns a context with which every select statement and semaphore calls ReleaseWorker.
func WrapContext(ctx context.Context) context.Context { return releasingContext{ctx} }

func unwrapContext(ctx context.Context) context.Context {
	if wrapper, isWrapped := ctx.(releasingContext); isWrapped {
		return wrapper.Context
	}
	return ctx
}

// WithTimeoutCause is context.WithTimeoutCause for a task. That function would release the worker at once.
func WithTimeoutCause(ctx context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeoutCause(unwrapContext(ctx), timeout, cause)
	return WrapContext(ctx), cancel
}

func newGoroutineWaiter() *task { return &task{wakeups: make(chan struct{}, 1)} }

// wake ends the current or the next call of suspend.
func (t *task) wake() {
	if t.wakeups != nil {
		select {
		case t.wakeups <- struct{}{}:
		default:
		}
	} else if t.state.Swap(taskNotified) == taskSuspended {
		getPool().enqueueTask(t)
	}
}

// suspend returns after a call of wake, which may concern an earlier wait, or with the error of ctx.
func (t *task) suspend(ctx context.Context) error {
	ctx = unwrapContext(ctx)
	if err := ctx.Err(); err != nil {
		return err
	}
	done := ctx.Done()
	if t.wakeups != nil {
		select {
		case <-t.wakeups:
		case <-done:
		}
		return nil
	}
	if done != nil && done != t.watchedDone {
		t.stopWatching()
		t.watchedDone, t.stopWatching = done, context.AfterFunc(ctx, t.wake)
	}
	t.yield(struct{}{})
	return nil
}
