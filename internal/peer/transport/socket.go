package transport

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/scheduler"
)

// The kernel ends a connection whose data or keepalive probes stay unacknowledged, or whose
// receive window stays closed, for this long. A stream may wait for a slow consumer.
const (
	messageStallTimeout = 3 * time.Second
	streamStallTimeout  = time.Minute
)

// peerConn is a connection to a peer: its socket, or a TLS session over it.
type peerConn struct {
	net.Conn
	socket *socket
	remote *membership.Process // Set by the handshake.
	polled *scheduler.Conn     // Set by moveToWorkers.
}

// Close omits the TLS closure alert, for which it could wait. Every protocol on a stream delimits
// its own data, so truncation is detected without the alert.
func (c *peerConn) Close() error { return c.socket.Close() }

// moveToWorkers makes the scheduler's workers poll the socket. Nothing else may be using c, and its
// writes cannot be made non-blocking afterwards.
func (c *peerConn) moveToWorkers() error {
	moved, err := scheduler.NewConn(c.socket.Conn.(*net.TCPConn), nil)
	if err == nil {
		c.socket.Conn, c.polled = moved, moved
	}
	return err
}

// socket is a TCP connection whose writes can be made non-blocking. It lies below TLS, which cannot
// resume a partial write: what the kernel does not take stays in backlog and counts as written.
type socket struct {
	net.Conn
	raw           syscall.RawConn
	isNonblocking atomic.Bool

	// mutex orders the writes of an outbox with the alerts that TLS sends from the reading goroutine.
	mutex   sync.Mutex
	backlog []byte
	// attempt is the state of writeOnce, which allocates nothing because it runs for every read round.
	attempt struct {
		data         []byte
		writtenBytes int
		err          error
		run          func(descriptor uintptr) bool
	}
}

func newPeerConn(conn *net.TCPConn) (*peerConn, error) {
	raw, err := conn.SyscallConn()
	connected := &socket{Conn: conn, raw: raw}
	connected.attempt.run = connected.runAttempt
	err = cmp.Or(err, conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
	return &peerConn{Conn: connected, socket: connected}, err
}

func (s *socket) setStallTimeout(timeout time.Duration) error {
	var optionErr error
	err := s.raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := 0
	if len(s.backlog) == 0 {
		if !s.isNonblocking.Load() {
			return s.Conn.Write(data)
		}
		var err error
		if writtenBytes, err = s.writeOnce(data); err != nil {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	return len(data), nil
}

// writeOnce makes one system call and returns how many bytes the kernel took.
func (s *socket) writeOnce(data []byte) (int, error) {
	s.attempt.data = data
	err := s.raw.Write(s.attempt.run)
	s.attempt.data = nil
	if err != nil || errors.Is(s.attempt.err, unix.EAGAIN) || errors.Is(s.attempt.err, unix.EINTR) {
		return 0, err
	}
	return s.attempt.writtenBytes, s.attempt.err
}

func (s *socket) runAttempt(descriptor uintptr) (isDone bool) {
	s.attempt.writtenBytes, s.attempt.err = unix.Write(int(descriptor), s.attempt.data)
	return true
}

func (s *socket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// writeBacklog blocks until the kernel has taken the backlog.
func (s *socket) writeBacklog() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.backlog) > 0 {
		_, err = s.Conn.Write(s.backlog)
		s.backlog = s.backlog[:0]
	}
	return err
}
