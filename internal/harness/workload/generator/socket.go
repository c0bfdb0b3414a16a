package generator

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDialComputeTime is the time after which a dial is taken to be waiting for the network.
const maxDialComputeTime = time.Millisecond

// socket is an ordinary connection during the handshake. After detach, it belongs to an event loop:
// it never blocks, and Read returns EAGAIN, which crypto/tls treats as temporary.
type socket struct {
	net.Conn   // Nil after detach.
	descriptor int
	permit     *handshakePermit
}

func dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	permit, _ := ctx.Value(handshakePermitKey{}).(*handshakePermit) // The cancel request that pgconn sends after a failure has none.
	permit.acquire()
	waiting := time.AfterFunc(maxDialComputeTime, permit.release)
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	waiting.Stop()
	if err != nil {
		return nil, err
	}
	permit.acquire()
	return &socket{Conn: connection, permit: permit}, nil
}

// detach moves the socket out of the Go runtime's poller.
func (s *socket) detach() error {
	defer func() { s.Close(); s.Conn = nil }()
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(controlError, err)
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.Conn != nil {
		s.permit.release()
		defer s.permit.acquire()
		return s.Conn.Read(buffer)
	}
	byteCount, err := s.transferBytes(unix.SYS_RECVFROM, buffer)
	if err == nil && byteCount == 0 {
		err = io.EOF
	}
	return byteCount, err
}

// Write does not queue, because one request always fits in an idle socket's send buffer.
func (s *socket) Write(buffer []byte) (int, error) {
	if s.Conn != nil {
		return s.Conn.Write(buffer)
	}
	byteCount, err := s.transferBytes(unix.SYS_SENDTO, buffer)
	if err == nil && byteCount < len(buffer) {
		err = io.ErrShortWrite
	}
	return byteCount, err
}

// transferBytes makes a system call that cannot block, so the Go scheduler need not know of it.
func (s *socket) transferBytes(systemCall uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// connection is a detached socket that is ready for requests.
type connection struct {
	stream     io.ReadWriter
	descriptor int
	address    string
	// lastResponseAt is shared by the connections of one worker to address.
	lastResponseAt *time.Duration
	// isDraining is set once the server has asked the client to close the connection.
	isDraining bool
}

func (c *connection) close() { unix.Close(c.descriptor) }

// openConnection completes the handshake with the server at address.
func openConnection(ctx context.Context, protocol Protocol, address string) (*connection, error) {
	stream, err := protocol.connect(ctx, address)
	if err != nil {
		return nil, err
	}
	transport := stream
	if tlsConnection, isTLS := stream.(*tls.Conn); isTLS {
		transport = tlsConnection.NetConn()
	}
	socket := transport.(*socket)
	if err := socket.detach(); err != nil {
		return nil, err
	}
	return &connection{stream: stream, descriptor: socket.descriptor, address: address}, nil
}
