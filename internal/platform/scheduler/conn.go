package scheduler

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/handshake"
	"quorate/internal/platform/timeutil"
)

// maxTransferBytes bounds the time of one system call, during which the runtime cannot stop the thread.
const maxTransferBytes = 128 << 10

// Conn is a TCP connection whose socket the workers poll.
type Conn struct {
	entry                       tableEntry[Conn]
	localAddress, remoteAddress net.Addr
	openCount                   *atomic.Int64
	input, output               direction
	// hasInput is false only if a read would certainly block, which saves that system call.
	hasInput, hasEnded atomic.Bool
	handshakePermit    atomic.Pointer[handshake.Permit]

	mutex      sync.RWMutex // Its read lock keeps the descriptor open.
	descriptor int          // It is -1 after Close.
}

// direction is the state of reading or of writing.
type direction struct {
	signal   Signal
	deadline atomic.Int64 // On the monotonic clock, or 0.

	mutex sync.Mutex // Held during Read or Write. It guards the fields below.
	// timer notifies signal at timerDeadline, which may precede deadline.
	timer         *time.Timer
	timerDeadline time.Duration
}

// NewConn takes over socket, and closes it after an error. The connection counts in openCount, which may be nil.
func NewConn(socket *net.TCPConn, openCount *atomic.Int64) (*Conn, error) {
	defer socket.Close() // Only closing removes a descriptor from Go's poller.
	c := &Conn{localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(), openCount: cmp.Or(openCount, new(atomic.Int64))}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlError := raw.Control(func(original uintptr) { c.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlError, err); err != nil {
		return nil, err
	}
	c.openCount.Add(1)
	c.hasInput.Store(true)
	poller := getPool().poller
	c.entry = tableEntry[Conn]{uint64(c.descriptor), c}
	poller.connections.addEntry(&c.entry)
	if err := poller.watchDescriptor(c.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Accept is NewConn for the next connection of listener, which must listen on TCP.
func Accept(listener net.Listener, openCount *atomic.Int64) (*Conn, error) {
	socket, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(socket.(*net.TCPConn), openCount)
}

func (c *Conn) handleEvents(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasEnded.Store(true)
	}
	if events != unix.EPOLLOUT {
		c.hasInput.Store(true)
		c.input.signal.Notify()
	}
	if events != unix.EPOLLIN {
		c.output.signal.Notify()
	}
}

// useDescriptor returns the result of use, or net.ErrClosed.
func (c *Conn) useDescriptor(use func(descriptor int) error) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor < 0 {
		return net.ErrClosed
	}
	return use(c.descriptor)
}

// transferBytes makes one recvfrom or sendto call, which does not block.
func (c *Conn) transferBytes(trap uintptr, buffer []byte) (byteCount int, err error) {
	err = c.useDescriptor(func(descriptor int) error {
		count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(min(len(buffer), maxTransferBytes)), unix.MSG_NOSIGNAL, 0, 0)
		if errno != 0 {
			return errno
		}
		byteCount = int(count)
		return nil
	})
	return byteCount, err
}

func (d *direction) isExpired() bool {
	deadline := time.Duration(d.deadline.Load())
	return deadline != 0 && deadline <= timeutil.ReadMonotonicClock()
}

// waitForChange returns after an event of the socket, at the deadline of d, or earlier.
func (c *Conn) waitForChange(d *direction) {
	if deadline := time.Duration(d.deadline.Load()); deadline != 0 {
		switch now := timeutil.ReadMonotonicClock(); {
		case d.timer == nil:
			d.timer, d.timerDeadline = time.AfterFunc(deadline-now, d.signal.Notify), deadline
		case d.timerDeadline <= now || d.timerDeadline > deadline:
			d.timer.Reset(deadline - now)
			d.timerDeadline = deadline
		}
	}
	if permit := c.handshakePermit.Load(); permit != nil {
		permit.Release()
		defer d.acquirePermit(permit) // If that fails, the caller finds that d has expired.
	}
	_ = d.signal.Wait(context.Background()) // The context never ends.
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	for ; !c.input.isExpired(); c.waitForChange(&c.input) {
		if len(buffer) == 0 {
			return 0, nil
		}
		if !c.hasInput.Swap(false) && !c.hasEnded.Load() {
			continue
		}
		switch count, err := c.transferBytes(unix.SYS_RECVFROM, buffer); {
		case count > 0:
			if count == min(len(buffer), maxTransferBytes) {
				c.hasInput.Store(true)
			}
			return count, nil
		case err == nil:
			c.hasEnded.Store(true)
			return 0, io.EOF
		case !errors.Is(err, syscall.EAGAIN):
			return 0, c.wrapError("read", err)
		}
	}
	return 0, c.wrapError("read", os.ErrDeadlineExceeded)
}

// Write implements net.Conn.
func (c *Conn) Write(content []byte) (sentCount int, err error) {
	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	for sentCount < len(content) {
		if c.output.isExpired() {
			return sentCount, c.wrapError("write", os.ErrDeadlineExceeded)
		}
		count, err := c.transferBytes(unix.SYS_SENDTO, content[sentCount:])
		if sentCount += count; errors.Is(err, syscall.EAGAIN) {
			c.waitForChange(&c.output)
		} else if err != nil {
			return sentCount, c.wrapError("write", err)
		}
	}
	return sentCount, nil
}

// TryWrite sends what the kernel takes at once.
func (c *Conn) TryWrite(content []byte) (int, error) {
	sentCount, err := c.transferBytes(unix.SYS_SENDTO, content)
	if err == nil && sentCount < len(content) {
		err = io.ErrShortWrite
	}
	return sentCount, err
}

func (c *Conn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mutex.Lock()
	descriptor := c.descriptor
	c.descriptor = -1
	c.mutex.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.openCount.Add(-1)
	getPool().poller.connections.removeEntry(&c.entry)
	c.handleEvents(unix.EPOLLHUP)
	return unix.Close(descriptor)
}

// SetResetOnClose sets whether Close, or the end of the process, discards unsent data and resets the connection.
func (c *Conn) SetResetOnClose(shouldReset bool) error {
	var linger unix.Linger
	if shouldReset {
		linger.Onoff = 1
	}
	return c.useDescriptor(func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &linger)
	})
}

// DelayAcknowledgements keeps the kernel from acknowledging each small segment as soon as it is read. The kernel
// reverts that after a pause of about 40 ms.
func (c *Conn) DelayAcknowledgements() error {
	return c.useDescriptor(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

// CloseWrite shuts down the sending side.
func (c *Conn) CloseWrite() error {
	return c.useDescriptor(func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) })
}

// HasPeerClosed reports, without reading, whether the peer has closed or reset the connection.
func (c *Conn) HasPeerClosed() bool {
	readyCount := 0
	_ = c.useDescriptor(func(descriptor int) (err error) {
		readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		return err
	})
	return readyCount > 0
}

func (d *direction) setDeadline(deadline time.Time) error {
	var monotonic time.Duration
	if !deadline.IsZero() {
		monotonic = max(timeutil.ReadMonotonicClock()+time.Until(deadline), 1)
	}
	d.deadline.Store(int64(monotonic))
	d.signal.Notify()
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.input.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.output.setDeadline(deadline) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }
