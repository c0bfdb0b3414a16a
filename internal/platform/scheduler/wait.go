package scheduler

import (
	"context"
	"sync/atomic"
)

// Signal wakes one waiter. Notifications that precede a wait count as one. The zero value is ready for use.
type Signal struct {
	isSet           atomic.Bool
	waiter          atomic.Pointer[task]
	goroutineWaiter *task // Reused by every ordinary goroutine that waits.
}

// Notify ends the current or the next call of Wait.
func (s *Signal) Notify() {
	if s.isSet.Load() || s.isSet.Swap(true) {
		return
	}
	if waiter := s.waiter.Load(); waiter != nil {
		waiter.wake()
	}
}

// Wait consumes a notification, or returns the error of ctx. Only one call may be in progress.
func (s *Signal) Wait(ctx context.Context) (err error) {
	if s.isSet.Swap(false) {
		return nil
	}
	waiter := getCurrentTask()
	if waiter == nil {
		if s.goroutineWaiter == nil {
			s.goroutineWaiter = newGoroutineWaiter()
		}
		waiter = s.goroutineWaiter
	}
	s.waiter.Store(waiter)
	for err == nil && !s.isSet.Swap(false) {
		err = waiter.suspend(ctx)
	}
	s.waiter.Store(nil)
	return err
}

// Receive receives from channel, whose sender notifies signal after each send and after closing it.
func Receive[Element any](ctx context.Context, channel <-chan Element, signal *Signal) (element Element, isOpen bool, err error) {
	for err == nil {
		select {
		case element, isOpen = <-channel:
			return element, isOpen, nil
		default:
			err = signal.Wait(ctx)
		}
	}
	return element, false, err
}

// Event is a condition that becomes true once, for any number of waiters. The zero value is ready for use.
type Event struct {
	isSet      atomic.Bool
	lastWaiter atomic.Pointer[eventWaiter]
}

// eventWaiter is an element of a list. It takes no lock, because every worker adds to one batch of reads.
type eventWaiter struct {
	task *task
	link *eventWaiter
	// isListed is set until Event.Set no longer uses link, which can be after the wait has ended.
	isListed atomic.Bool
}

// Set wakes the waiters in the order of their arrival.
func (e *Event) Set() {
	e.isSet.Store(true)
	var first *eventWaiter
	for waiter := e.lastWaiter.Swap(nil); waiter != nil; {
		earlier := waiter.link
		waiter.link = first
		first, waiter = waiter, earlier
	}
	for first != nil {
		woken := first
		first = woken.link
		woken.isListed.Store(false)
		woken.task.wake()
	}
}

// Wait returns nil once e is set, or the error of ctx.
func (e *Event) Wait(ctx context.Context) (err error) {
	if e.isSet.Load() {
		return nil
	}
	waiter := getCurrentTask()
	if waiter == nil {
		waiter = newGoroutineWaiter()
	}
	// A task that allocates during a garbage collection must assist it.
	if waiter.eventWaiter == nil || waiter.eventWaiter.isListed.Load() {
		waiter.eventWaiter = &eventWaiter{task: waiter}
	}
	added := waiter.eventWaiter
	added.isListed.Store(true)
	added.link = e.lastWaiter.Load()
	for !e.lastWaiter.CompareAndSwap(added.link, added) {
		added.link = e.lastWaiter.Load()
	}
	for err == nil && !e.isSet.Load() {
		err = waiter.suspend(ctx)
	}
	return err
}
