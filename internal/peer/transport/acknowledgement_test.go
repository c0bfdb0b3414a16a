package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
)

func TestBusyConnectionDoesNotAcknowledgeEachMessage(t *testing.T) {
	sender, recipient := startPeer(t, anyAddress, 1), startPeer(t, anyAddress, 2)
	countAcknowledgements := func() (segmentCount uint32) {
		socket := sender.outboxes[outboxKey{recipient.address, StreamControl}].segments.socket.Load()
		require.NoError(t, socket.raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			segmentCount = info.Segs_in
		}))
		return segmentCount
	}
	const messageCount = 4 * readsPerSocketOption
	exchangeMessages := func() {
		for round := range messageCount {
			sender.sendTo(recipient, newHeartbeat(round))
			receiveFrom(t, recipient.messages)
		}
	}
	for round := range 2 { // The handshake delays acknowledgements too, until the kernel's timer for one expires.
		sender.sendTo(recipient, newHeartbeat(round))
		receiveFrom(t, recipient.messages)
		time.Sleep(100 * time.Millisecond)
	}
	// A pause of this process restores the immediate acknowledgements for a while.
	require.WaitUntil(t, testTimeout, "a series of messages with fewer acknowledgements", func() bool {
		before := countAcknowledgements()
		exchangeMessages()
		return countAcknowledgements()-before < messageCount*3/4
	})
}
