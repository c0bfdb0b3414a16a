package eventloop

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/descriptor"
)

// maxAttachedWriteBytes bounds the time of one system call on a loop.
const maxAttachedWriteBytes = 64 << 10

// polledSocket is a socket in Go's poller.
type polledSocket interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// Conn is a net.Conn with one serving goroutine. Other goroutines may close it, set its deadlines
// and call HasPeerClosed and TryWrite.
type Conn struct {
	localAddress, remoteAddress net.Addr
	// These belong to the serving goroutine. waitCount counts its waits since it last detached.
	waitCount, attachDelay int

	// mutex keeps the descriptor open during a system call. Only the serving goroutine changes task
	// and socket, so it reads them without the mutex.
	mutex                       sync.Mutex
	task                        *task        // nil while detached.
	socket                      polledSocket // Closed while attached.
	isClosed                    bool
	readDeadline, writeDeadline time.Time
}

// NewConn takes over socket. The connection starts detached.
func NewConn(socket *net.TCPConn) *Conn {
	descriptor.ClientConnectionCount.Add(1)
	return &Conn{socket: socket, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(), attachDelay: minAttachDelay}
}

// transfer makes one non-blocking recvfrom or sendto call on the attached socket.
func (c *Conn) transfer(trap uintptr, buffer []byte) (int, syscall.Errno) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.task.isInterrupted.Load() {
		return 0, unix.EINTR
	}
	count, _, errno := unix.RawSyscall6(trap, uintptr(c.task.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(count), 0), errno
}

// Read implements net.Conn. It leaves errors, deadlines and the end of the stream to Go's poller.
func (c *Conn) Read(buffer []byte) (int, error) {
	for t := c.task; t != nil; t = c.task {
		if !t.hasInput.Swap(false) && !t.isInterrupted.Load() {
			c.suspendTask()
			continue
		}
		count, errno := c.transfer(unix.SYS_RECVFROM, buffer)
		if count == len(buffer) {
			t.hasInput.Store(true)
		}
		if count > 0 {
			return count, nil
		}
		if errno != unix.EAGAIN {
			c.Detach()
		}
	}
	return c.socket.Read(buffer)
}

// Write implements net.Conn. It detaches unless the kernel takes all of content at once.
func (c *Conn) Write(content []byte) (int, error) {
	sentCount := 0
	if c.task != nil {
		if sentCount, _ = c.transfer(unix.SYS_SENDTO, content[:min(len(content), maxAttachedWriteBytes)]); sentCount == len(content) {
			return sentCount, nil
		}
		c.Detach()
	}
	count, err := c.socket.Write(content[sentCount:])
	return sentCount + count, err
}

// Close implements net.Conn. It does not replace the serving goroutine's last call of Detach.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	descriptor.ClientConnectionCount.Add(-1)
	if c.task == nil {
		return c.socket.Close()
	}
	c.task.interrupt()
	return unix.Close(c.task.descriptor)
}

// useDescriptor calls use unless the connection is closed.
func (c *Conn) useDescriptor(use func(descriptor int)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	if c.task != nil {
		use(c.task.descriptor)
	} else if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // It fails only after Close.
	}
}

// TryWrite sends what the kernel takes at once. It neither blocks nor detaches.
func (c *Conn) TryWrite(content []byte) (int, error) {
	sentCount, err := 0, net.ErrClosed
	c.useDescriptor(func(descriptor int) { sentCount, err = unix.SendmsgN(descriptor, content, nil, nil, unix.MSG_NOSIGNAL) })
	if err == nil && sentCount < len(content) {
		err = io.ErrShortWrite
	}
	return sentCount, err
}

// CloseWrite shuts down the sending side.
func (c *Conn) CloseWrite() error {
	err := net.ErrClosed
	c.useDescriptor(func(descriptor int) { err = unix.Shutdown(descriptor, unix.SHUT_WR) })
	return err
}

// HasPeerClosed reports, without reading, whether the peer has closed or reset the connection.
func (c *Conn) HasPeerClosed() bool {
	readyCount := 0
	c.useDescriptor(func(descriptor int) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return readyCount > 0
}

func (c *Conn) storeDeadline(field *time.Time, deadline time.Time, apply func(polledSocket, time.Time) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if *field = deadline; c.task == nil {
		return apply(c.socket, deadline)
	}
	if !deadline.IsZero() {
		c.task.interrupt()
	}
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.readDeadline, deadline, polledSocket.SetReadDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	return c.storeDeadline(&c.writeDeadline, deadline, polledSocket.SetWriteDeadline)
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }
