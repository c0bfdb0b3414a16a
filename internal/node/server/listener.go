package server

import (
	"cmp"
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/descriptor"
)

const (
	keepaliveSeconds    = 15
	keepaliveProbeCount = 9
)

// failFastListener refuses connections as soon as the process is killed, so that clients go elsewhere.
type failFastListener struct {
	net.Listener
	releaseDuplicate func()
}

func openListener(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: enableKeepalive}
	config.SetMultipathTCP(false) // Go's default makes each accept slower.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &failFastListener{listener, descriptor.CloseFirstOnExit(listener.(*net.TCPListener))}, nil
}

// enableKeepalive configures a listening socket. Accepted sockets inherit the options, which saves the
// accept loop four system calls per connection.
func enableKeepalive(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(number uintptr) {
		optionErr = cmp.Or(
			unix.SetsockoptInt(int(number), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
			unix.SetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepaliveSeconds),
			unix.SetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepaliveSeconds),
			unix.SetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepaliveProbeCount))
	})
	return cmp.Or(err, optionErr)
}

func (l *failFastListener) Close() error {
	l.releaseDuplicate()
	return l.Listener.Close()
}
