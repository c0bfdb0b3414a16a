package security

import (
	"net"
	"os"
	"testing"

	"quorate/internal/harness/require"
)

func connectOverLoopback(t testing.TB) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

func TestOnlyAnOpenSocketHasAnOwner(t *testing.T) {
	dialed, accepted := connectOverLoopback(t)
	source, destination := dialed.LocalAddr().(*net.TCPAddr), dialed.RemoteAddr().(*net.TCPAddr)
	require.NoError(t, VerifyLocalPeer(accepted))
	if userID, err := searchSocketOwner(source, destination); err != nil || userID != uint64(os.Geteuid()) {
		t.Errorf("user ID = %d with error %v, expected %d", userID, err, os.Geteuid())
	}
	require.NoError(t, dialed.Close())
	require.ErrorIs(t, VerifyLocalPeer(accepted), errSocketClosed)
	_, err := searchSocketOwner(source, destination)
	require.ErrorIs(t, err, errSocketClosed)
}

func BenchmarkSocketOwner(b *testing.B) {
	dialed, _ := connectOverLoopback(b)
	for name, findOwner := range map[string]func(_, _ *net.TCPAddr) (uint64, error){"netlink": querySocketOwner, "procfs": searchSocketOwner} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := findOwner(dialed.LocalAddr().(*net.TCPAddr), dialed.RemoteAddr().(*net.TCPAddr))
				require.NoError(b, err)
			}
		})
	}
}
