package eventloop

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduling"
)

const (
	// minConnectionCount is the number of open connections below which Go's scheduler is as fast.
	minConnectionCount = 32
	// A connection attaches after this many waits. The number grows fourfold with each detachment,
	// and shrinks again while the connection stays attached.
	minAttachDelay = 2
	maxAttachDelay = 512
)

var wakeLoop = func(index int) { getLoops()[index].signal() }

// Context returns a context that has c as its scheduling.Scheduler.
func (c *Conn) Context() context.Context { return scheduling.WithScheduler(context.Background(), c) }

// SuspendUntil implements scheduling.Scheduler.
func (c *Conn) SuspendUntil(ctx context.Context, event *scheduling.Event) {
	if !c.attachIfBusy() {
		return
	}
	t := c.task
	event.Subscribe(t.loop.index, &wakeLoop)
	// The task suspends even if event is set, so that a pipelining client cannot monopolize the loop.
	if event.IsSet() {
		t.loop.signal()
	}
	t.event, t.ctx = event, ctx
	c.suspendTask()
	t.event, t.ctx = nil, nil
}

// Detach returns the serving goroutine to Go's scheduler, at least until its second wait for an
// scheduling.Event. That goroutine should call it before it blocks, and must call it before it stops serving c
// or lets another goroutine read or write c.
func (c *Conn) Detach() {
	c.waitCount = 0
	t := c.task
	if t == nil {
		return
	}
	c.attachDelay = min(4*c.attachDelay, maxAttachDelay)
	t.leaveLoop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.task = nil; c.isClosed {
		return
	}
	// These calls fail only for a descriptor that is closed or cannot be polled.
	_ = unix.EpollCtl(t.loop.epollDescriptor, unix.EPOLL_CTL_DEL, t.descriptor, nil)
	c.socket = os.NewFile(uintptr(t.descriptor), "tcp")
	_ = c.socket.SetReadDeadline(c.readDeadline)
	_ = c.socket.SetWriteDeadline(c.writeDeadline)
}

// attachIfBusy counts one wait and reports whether the goroutine now runs on a loop.
func (c *Conn) attachIfBusy() bool {
	if isLimited.Load() {
		c.Detach()
		return false
	}
	if c.task != nil {
		c.attachDelay = max(c.attachDelay-1, minAttachDelay)
	} else if c.waitCount++; c.waitCount >= c.attachDelay && descriptor.ClientConnectionCount.Load() >= minConnectionCount {
		c.attach()
	}
	return c.task != nil
}

// attach moves the socket to a loop. A descriptor leaves Go's poller only when it is closed, so the
// loop gets a duplicate.
func (c *Conn) attach() {
	l, duplicate := chooseLoop(), -1
	if l != nil {
		c.useDescriptor(func(descriptor int) { duplicate, _ = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0) })
	}
	if duplicate < 0 {
		return
	}
	t := startTask(l, duplicate)
	c.mutex.Lock()
	if !c.isClosed && l.watchDescriptor(duplicate) == nil {
		c.socket.Close()
		c.task = t
		t.isInterrupted.CompareAndSwap(false, !c.readDeadline.IsZero() || !c.writeDeadline.IsZero())
	}
	c.mutex.Unlock()
	if c.task == nil {
		t.leaveLoop()
		unix.Close(duplicate)
	}
}

// suspendTask returns when the loop resumes the task, or has released it for running too long.
func (c *Conn) suspendTask() {
	if _, isAttached := c.task.suspend(); !isAttached {
		c.Detach()
	}
}
