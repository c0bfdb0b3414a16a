package floor

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
)

func TestEveryNodeAnswersReadsAndWrites(t *testing.T) {
	var listeners []net.Listener
	var addresses []string
	for range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	ctx, stopNodes := context.WithCancel(t.Context())
	var nodes errgroup.Group
	for index, listener := range listeners {
		directory := t.TempDir()
		nodes.Go(func() error { return RunNode(ctx, listener, addresses, index, directory) })
	}
	result, err := Measure(ctx, Load{Addresses: addresses, Rate: 2000, WriteFraction: 0.5, ConnectionCount: 10, Duration: 200 * time.Millisecond})
	stopNodes()
	require.NoError(t, err)
	require.NoError(t, nodes.Wait())
	if result.Reads.Count < 100 || result.Writes.Count < 100 {
		t.Errorf("result = %+v, expected about 200 reads and 200 writes", result)
	}
}
