package server

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
)

func TestAcceptedSocketInheritsKeepalive(t *testing.T) {
	listener, err := openListener("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	file, err := accepted.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()

	for name, option := range map[string]struct{ level, number, expected int }{
		"SO_KEEPALIVE":  {unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		"TCP_KEEPIDLE":  {unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepaliveSeconds},
		"TCP_KEEPINTVL": {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepaliveSeconds},
	} {
		if actual, err := unix.GetsockoptInt(int(file.Fd()), option.level, option.number); err != nil || actual != option.expected {
			t.Errorf("%s is %d with error %v, expected %d", name, actual, err, option.expected)
		}
	}
}
