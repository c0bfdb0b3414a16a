package scheduler

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// maxPollTime is the time after which a worker that polls the sockets is taken to have lost its processor.
const maxPollTime = 100 * time.Microsecond

// poller is an edge-triggered epoll instance.
type poller struct {
	epollDescriptor, wakeDescriptor int
	// connections maps descriptors to connections. A late event for a reused descriptor costs one system call.
	connections table[Conn]
	// isInterrupted is set while an event of wakeDescriptor has not been dispatched.
	isInterrupted atomic.Bool
	_             cpu.CacheLinePad
	// pollDeadline keeps workers from contending for the mutex of the epoll instance, on which they would sleep. It is the
	// monotonic time until which one of them has the exclusive right to poll.
	pollDeadline atomic.Int64
}

func newPoller() *poller {
	epollDescriptor, epollError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeError := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &poller{epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor}
	if err := errors.Join(epollError, wakeError, p.watchDescriptor(wakeDescriptor, unix.EPOLLIN)); err != nil {
		panic(fmt.Sprintf("create the socket poller: %v", err))
	}
	return p
}

func (p *poller) watchDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)})
}

// interruptWait makes one call of waitForEvents return, unless pollSockets takes the event first.
func (p *poller) interruptWait() {
	if !p.isInterrupted.Load() && !p.isInterrupted.Swap(true) {
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		_, _ = unix.Write(p.wakeDescriptor, increment[:]) // It fails only after 2^64 writes.
	}
}

func (p *poller) waitForEvents(buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	count, _ := unix.EpollWait(p.epollDescriptor, buffer, int(timeout.Milliseconds())) // Only EINTR is possible.
	return buffer[:max(count, 0)]
}

// pollSockets dispatches the events that have already occurred.
func (p *poller) pollSockets(buffer []unix.EpollEvent, now time.Duration) {
	deadline := int64(now + maxPollTime)
	if previous := p.pollDeadline.Load(); int64(now) < previous || !p.pollDeadline.CompareAndSwap(previous, deadline) {
		return
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	p.pollDeadline.CompareAndSwap(deadline, 0)
	if errno == 0 {
		p.dispatchEvents(buffer[:count])
	}
}

func (p *poller) dispatchEvents(events []unix.EpollEvent) {
	for _, event := range events {
		if int(event.Fd) == p.wakeDescriptor {
			p.isInterrupted.Store(false)
		} else if conn := p.connections.findValue(uint64(event.Fd)); conn != nil {
			conn.handleEvents(event.Events)
		}
	}
}
