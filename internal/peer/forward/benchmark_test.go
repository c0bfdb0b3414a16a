package forward

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func newLoopbackClient(b *testing.B, writeCount *atomic.Int64) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	serverConn, err := listener.Accept()
	require.NoError(b, err)
	go func() { _ = Serve(b.Context(), countingConn{serverConn, writeCount}, &fakeDatabase{}, echoCall) }()
	client := NewClient(func(context.Context) (net.Conn, error) { return countingConn{clientConn, writeCount}, nil }, 1)
	b.Cleanup(client.Close)
	return client
}

// BenchmarkQuery reports the CPU time and the writes of both ends for a 200-byte request and row.
func BenchmarkQuery(b *testing.B) {
	for _, callerCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			var writeCount, startedCount atomic.Int64
			var callers sync.WaitGroup
			client, request := newLoopbackClient(b, &writeCount), newRequest("SELECT ?", query.NewBlob(make([]byte, 200)))
			startNanoseconds := getCPUNanoseconds(b)
			for range callerCount {
				callers.Go(func() {
					ctx, cancel := context.WithCancel(b.Context())
					defer cancel()
					for startedCount.Add(1) <= int64(b.N) {
						if err := client.Query(ctx, request, rowHandler(func([]query.Value) error { return nil })); err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
			b.ReportAllocs()
			b.ReportMetric(float64(getCPUNanoseconds(b)-startNanoseconds)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(writeCount.Load())/float64(b.N), "writes/op")
		})
	}
}
