package forward

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// lossyConn discards the written bytes while isDropping is set.
type lossyConn struct {
	net.Conn
	isDropping atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestStreamThatDropsOneDirectionIsReplaced(t *testing.T) {
	for droppingIndex := range 2 {
		runWithSimulatedClock(t, func(t *testing.T) {
			var ends [2]*lossyConn
			client := NewClient(func(context.Context) (net.Conn, error) {
				clientConn, serverConn := net.Pipe()
				serverEnd := &lossyConn{Conn: serverConn}
				ends = [2]*lossyConn{{Conn: clientConn}, serverEnd}
				go func() { _ = Serve(t.Context(), serverEnd, &fakeDatabase{}, echoCall) }()
				return ends[0], nil
			}, 1)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			require.NoError(t, executeSQL(ctx, client, "first"))
			ends[droppingIndex].isDropping.Store(true)
			expectClass(t, "Execute", executeSQL(ctx, client, "dropped"), query.ClassOutcomeUnknown)
			require.NoError(t, executeSQL(ctx, client, "repeated"))
		})
	}
}

func TestStreamOutlastsALongCallAndAnIdleTransaction(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		transaction := f.beginTransaction(t)
		result := startCall(func() error { return executeSQL(t.Context(), f, sqlHang) })
		time.Sleep(time.Minute)
		f.database.released <- struct{}{}
		require.NoError(t, <-result)
		require.NoError(t, transaction.Commit(t.Context(), ""))
	})
}
