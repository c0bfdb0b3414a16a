package transport

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestKernelEndsOnlyAMessageConnectionAfterThreeSeconds(t *testing.T) {
	sender, recipient := startPeer(t, anyAddress, 1), startPeer(t, anyAddress, 2)
	for kind, expectedMilliseconds := range map[StreamKind]int{StreamControl: 3000, StreamBulk: 3000, StreamForward: 60_000} {
		conn, err := sender.dialPeer(t.Context(), recipient.address, kind)
		require.NoError(t, err)
		require.NoError(t, conn.socket.raw.Control(func(descriptor uintptr) {
			if actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); actual != expectedMilliseconds {
				t.Errorf("stream kind %d has a stall timeout of %d ms (error %v), expected %d", kind, actual, err, expectedMilliseconds)
			}
		}))
		conn.Close()
	}
}

// segmentedConn delivers input in parts of at most 64 KiB, as a socket does.
type segmentedConn struct {
	net.Conn
	input *bytes.Reader
}

func (c segmentedConn) Read(buffer []byte) (int, error) {
	return c.input.Read(buffer[:min(len(buffer), 64<<10)])
}

// A receiver that stops reading for messageStallTimeout loses the entry at every attempt. Simulated time and
// allocated bytes reveal such a wait or repeated copying, whatever the load of the machine.
func TestReceiverOfTheLargestEntryNeitherWaitsNorCopiesRepeatedly(t *testing.T) {
	input := appendMessageFrame(nil, new(newAppend(1, make([]byte, query.MaxRequestBytes+1024))))
	input = appendMessageFrame(input, new(newAppend(2, make([]byte, 1000))))
	synctest.Test(t, func(t *testing.T) {
		messageCount := 0
		conn := &messageConn{
			peerConn:  &peerConn{Conn: segmentedConn{input: bytes.NewReader(input)}, remote: &membership.Process{}},
			transport: New(nil, Options{OnMessage: func(raft.Message) { messageCount++ }}),
		}
		var before, after runtime.MemStats
		startTime := time.Now()
		runtime.ReadMemStats(&before)
		require.ErrorIs(t, conn.receiveMessages(), io.EOF)
		runtime.ReadMemStats(&after)
		copyCount := (after.TotalAlloc - before.TotalAlloc) / query.MaxRequestBytes // The race detector adds one in slices.Grow.
		if waitTime := time.Since(startTime); messageCount != 2 || waitTime != 0 || copyCount > 2 {
			t.Errorf("%d messages after a wait of %v and %d copies, expected 2 without a wait and with at most 2 copies", messageCount, waitTime, copyCount)
		}
	})
}
