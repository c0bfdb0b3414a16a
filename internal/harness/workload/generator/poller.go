package generator

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timerToken is the token of the timer's events.
const timerToken = -1

// poller waits for sockets and for one timer. Go's timers and epoll's timeout have a resolution of
// a millisecond, which is too coarse for pacing; a timerfd has no such limit.
type poller struct {
	epollDescriptor, timerDescriptor int
	timerDeadline                    time.Duration
	events                           [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	epollDescriptor, epollError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timerDescriptor, timerError := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	p := &poller{epollDescriptor: epollDescriptor, timerDescriptor: timerDescriptor, timerDeadline: never}
	// The timer is edge-triggered, so it never has to be read.
	if err := errors.Join(epollError, timerError, p.addDescriptor(timerDescriptor, timerToken, unix.EPOLLET)); err != nil {
		p.close()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	return p, nil
}

// addDescriptor watches descriptor for input until it is closed.
func (p *poller) addDescriptor(descriptor, token int, flags uint32) error {
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | flags, Fd: int32(token)})
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only if descriptor is not watched.
}

// setTimer makes waitForEvents return at deadline.
func (p *poller) setTimer(deadline, now time.Duration) error {
	if deadline == p.timerDeadline || deadline == never {
		return nil
	}
	p.timerDeadline = deadline
	return unix.TimerfdSettime(p.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(deadline-now, 1)))}, nil)
}

// waitForEvents returns events whose Fd field holds the token.
func (p *poller) waitForEvents(timeout time.Duration) ([]unix.EpollEvent, error) {
	eventCount, err := unix.EpollWait(p.epollDescriptor, p.events[:], int(timeout.Milliseconds()))
	if err != nil && !errors.Is(err, unix.EINTR) {
		return nil, fmt.Errorf("wait for sockets: %w", err)
	}
	return p.events[:max(eventCount, 0)], nil
}

// pollEvents is waitForEvents without waiting, so the Go scheduler need not know of the system call.
func (p *poller) pollEvents() ([]unix.EpollEvent, error) {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	switch errno {
	case 0:
		return p.events[:eventCount], nil
	case unix.EINTR:
		return nil, nil
	default:
		return nil, fmt.Errorf("poll sockets: %w", errno)
	}
}

func (p *poller) close() {
	unix.Close(p.epollDescriptor)
	unix.Close(p.timerDescriptor)
}
