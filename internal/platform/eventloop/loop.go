// Package eventloop runs busy client connections on a few epoll loops instead of Go's scheduler.
//
// Protocol code keeps one goroutine per connection and calls blocking methods. When that goroutine
// keeps waiting for short-lived Events, it attaches to a loop: it becomes a coroutine that the loop
// resumes when its input or event is ready, with no run queue, lock or thread wakeup in between.
// It detaches, and is an ordinary goroutine again, for anything that may block. If it blocks or
// computes for long without detaching, a watchdog gives the loop to another goroutine.
// journal/event-loop.md has the measurements.
package eventloop

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/scheduling"
)

const (
	// cancellationInterval is how often a loop looks at the contexts of tasks that wait for an event.
	cancellationInterval = 50 * time.Millisecond
	// wakeupsPerPoll is the number of tasks whose event is set that run between two polls for input.
	// New requests thereby begin their own waits while the loop still has work.
	wakeupsPerPoll = 12
)

type eventWaiter struct {
	event *scheduling.Event
	task  *task
}

// loop is one epoll instance. At any time exactly one goroutine, its driver, runs it.
type loop struct {
	index                           int
	epollDescriptor, wakeDescriptor int

	// The fields of this group belong to the driver.
	tasks             []*task // By descriptor. An element may be nil or have ended.
	ready             []*task
	readyOffset       int // The number of elements of ready that have been resumed.
	waiters           []eventWaiter
	woken             []*task // Former waiters that are not yet in ready.
	cancellationCheck time.Time
	events            [128]unix.EpollEvent

	// step is odd while a task runs. Whoever makes it even again is the driver.
	step atomic.Uint64

	_                     cpu.CacheLinePad
	isSleeping, hasSignal atomic.Bool
	mutex                 sync.Mutex
	posted                []*task // New or interrupted tasks.
}

func newLoop(index int) (*loop, error) {
	epollDescriptor, epollError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeError := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	l := &loop{index: index, epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor}
	if err := errors.Join(epollError, wakeError, l.watchDescriptor(wakeDescriptor)); err != nil {
		unix.Close(epollDescriptor)
		unix.Close(wakeDescriptor)
		return nil, err
	}
	go l.drive()
	return l, nil
}

// watchDescriptor is edge-triggered, so the wake descriptor never has to be read.
func (l *loop) watchDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// signal makes the driver look at the posted tasks and the waiters.
func (l *loop) signal() {
	if !l.hasSignal.Swap(true) && l.isSleeping.Load() {
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		_, _ = unix.Write(l.wakeDescriptor, increment[:]) // It fails only after 2^64 writes.
	}
}

func (l *loop) postTask(t *task) {
	l.mutex.Lock()
	l.posted = append(l.posted, t)
	l.mutex.Unlock()
	l.signal()
}

// drive runs the loop until the watchdog appoints another driver.
func (l *loop) drive() {
	for {
		for l.readyOffset < len(l.ready) {
			l.readyOffset++
			if !l.resumeTask(l.ready[l.readyOffset-1]) {
				return
			}
		}
		l.ready, l.readyOffset = slices.Delete(l.ready, 0, len(l.ready)), 0
		l.collectReadyTasks()
	}
}

// resumeTask runs t until it suspends, and reports whether the caller is still the driver.
func (l *loop) resumeTask(t *task) bool {
	step := l.step.Add(1)
	t.resume(struct{}{})
	isDriver := l.step.CompareAndSwap(step, step+1)
	switch {
	case !isDriver || t.isLeaving:
		close(t.released)
	case t.event != nil:
		l.waiters = append(l.waiters, eventWaiter{t.event, t})
	default:
		t.isIdle = true
	}
	return isDriver
}

func (l *loop) collectReadyTasks() {
	timeout := -1
	if l.isSleeping.Store(len(l.woken) == 0); l.hasSignal.Load() || len(l.woken) > 0 {
		timeout = 0
	} else if len(l.waiters) > 0 {
		timeout = int(cancellationInterval.Milliseconds())
	}
	eventCount, _ := unix.EpollWait(l.epollDescriptor, l.events[:], timeout) // Only EINTR is possible.
	l.isSleeping.Store(false)
	if l.hasSignal.Swap(false) {
		l.acceptPostedTasks()
		l.wakeWaiters(func(waiter eventWaiter) bool { return waiter.event.IsSet() })
	}
	if time.Since(l.cancellationCheck) >= cancellationInterval {
		l.cancellationCheck = time.Now()
		l.wakeWaiters(func(waiter eventWaiter) bool { return waiter.task.ctx.Err() != nil })
	}
	for _, event := range l.events[:max(eventCount, 0)] {
		if int(event.Fd) == l.wakeDescriptor {
			continue
		}
		t := l.tasks[event.Fd]
		if t.hasInput.Store(true); event.Events != unix.EPOLLIN {
			t.isInterrupted.Store(true)
		}
		l.wakeIdleTask(t)
	}
	count := min(len(l.woken), wakeupsPerPoll)
	l.ready = append(l.ready, l.woken[:count]...)
	l.woken = slices.Delete(l.woken, 0, count)
}

func (l *loop) acceptPostedTasks() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, t := range l.posted {
		if !t.isRegistered {
			l.tasks = append(l.tasks, make([]*task, max(0, t.descriptor+1-len(l.tasks)))...)
			l.tasks[t.descriptor], t.isRegistered, t.isIdle = t, true, true
		}
		l.wakeIdleTask(t)
	}
	l.posted = nil
}

func (l *loop) wakeIdleTask(t *task) {
	if t.isIdle {
		t.isIdle, l.ready = false, append(l.ready, t)
	}
}

func (l *loop) wakeWaiters(isDue func(eventWaiter) bool) {
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter eventWaiter) bool {
		if !isDue(waiter) {
			return false
		}
		l.woken = append(l.woken, waiter.task)
		return true
	})
}
