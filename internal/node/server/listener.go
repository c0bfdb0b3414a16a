package server

import (
	"cmp"
	"context"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/descriptor"
)

const (
	keepaliveSeconds    = 15
	keepaliveProbeCount = 9
	// handshakeDuration exceeds the round trip within a region.
	handshakeDuration = 10 * time.Millisecond
	maxHandshakeWaits = 100
)

// failFastListener refuses connections as soon as the process is killed, so that clients go elsewhere.
type failFastListener struct {
	net.Listener
	releaseDuplicate func()
}

func openListener(address string) (*failFastListener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: enableKeepalive}
	config.SetMultipathTCP(false) // Go's default makes each accept slower.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &failFastListener{listener, sync.OnceFunc(descriptor.CloseFirstOnExit(listener.(*net.TCPListener)))}, nil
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

// closeWithoutResets lets the handshakes in progress finish and be accepted before it closes the listener. Linux
// would reset them, and after a reset neither libpq nor a TCP load balancer tries another node. A SYN that
// arrives meanwhile is dropped, and its retransmission is refused.
func (l *failFastListener) closeWithoutResets() {
	defer l.Close()
	const flagsOffset, synFlag = 13, 2
	dropSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	socket, err := l.Listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(number uintptr) {
		program := unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]}
		if unix.SetsockoptSockFprog(int(number), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program) != nil {
			return
		}
		for range maxHandshakeWaits {
			time.Sleep(handshakeDuration)
			// For a listener, Unacked is the length of the accept queue.
			if information, err := unix.GetsockoptTCPInfo(int(number), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || information.Unacked == 0 {
				return
			}
		}
	})
}
