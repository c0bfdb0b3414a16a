package eventloop

import (
	"context"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/descriptor"
)

const (
	// minConnectionCount is the number of open connections below which Go's scheduler is as fast.
	minConnectionCount = 32
	// A connection attaches after this many waits. The number grows fourfold with each detachment,
	// and shrinks again while the connection stays attached.
	minAttachDelay = 2
	maxAttachDelay = 512
)

var openConnectionCount atomic.Int64

// ExceedsDescriptorBudget reports whether more connections are open than RLIMIT_NOFILE has room for.
func ExceedsDescriptorBudget() bool {
	return openConnectionCount.Load() > int64(descriptor.GetBudget().ClientConnectionCount)
}

// GetConnectionCount returns the number of open connections of the process.
func GetConnectionCount() int64 { return openConnectionCount.Load() }

type contextKey struct{}

// Context returns a context through which Event.Wait and Detach find c.
func (c *Conn) Context() context.Context {
	return context.WithValue(context.Background(), contextKey{}, c)
}

func findConn(ctx context.Context) *Conn {
	c, _ := ctx.Value(contextKey{}).(*Conn)
	return c
}

// Detach calls Conn.Detach on the connection from which ctx derives, if there is one. It returns a
// context that never attaches that connection, and that any goroutine may therefore use.
func Detach(ctx context.Context) context.Context {
	c := findConn(ctx)
	if c == nil {
		return ctx
	}
	c.Detach()
	return context.WithValue(ctx, contextKey{}, nil)
}

// Detach returns the serving goroutine to Go's scheduler, at least until its second wait for an
// Event. That goroutine should call it before it blocks, and must call it before it stops serving c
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
	} else if c.waitCount++; c.waitCount >= c.attachDelay && openConnectionCount.Load() >= minConnectionCount {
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
