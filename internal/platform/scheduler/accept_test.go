package scheduler

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
)

// exhaustedListener fails its first Accept, as a process without free descriptors does.
type exhaustedListener struct {
	net.Listener
	hasFailed atomic.Bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed.Swap(true) {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestAcceptorsStartConnectionsInParallelAndSurviveAnError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	acceptorCount := min(maxAcceptorCount, processorCount)
	var allStarted sync.WaitGroup
	allStarted.Add(acceptorCount)
	var openCount atomic.Int64
	reported := make(chan error, 1)
	result := startGoroutine(func() error {
		return AcceptConnections(&exhaustedListener{Listener: listener}, &openCount, func(conn *Conn) {
			defer conn.Close()
			allStarted.Done()
			allStarted.Wait() // No acceptor takes a second connection.
		}, func(err error) { reported <- err })
	})
	for range acceptorCount {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
	}
	expectResult(t, reported, syscall.EMFILE)
	expectResult(t, startGoroutine(func() error {
		allStarted.Wait()
		return listener.Close()
	}), nil)
	expectResult(t, result, net.ErrClosed)
	if actual := openCount.Load(); actual != 0 {
		t.Fatalf("openCount = %d after every connection was closed, expected 0", actual)
	}
}
