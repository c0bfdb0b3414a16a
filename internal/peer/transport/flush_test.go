package transport

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestIdleWorkerSendsTheRestOfAFlushWhoseCallerIsDelayed(t *testing.T) {
	sender := startPeer(t, anyAddress, 1, func(transport *Transport) { transport.hasIdleWorker = func() bool { return true } })
	recipients := []*testPeer{startPeer(t, anyAddress, 2), startPeer(t, anyAddress, 3)}
	var sockets []*socket
	for _, recipient := range recipients {
		sender.sendTo(recipient, newHeartbeat(1))
		receiveFrom(t, recipient.messages)
		require.WaitUntil(t, testTimeout, "an unclaimed outbox", func() bool {
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			control := sender.outboxes[outboxKey{recipient.address, StreamControl}]
			if !control.isClaimed {
				sockets = append(sockets, control.conn.socket)
				return true
			}
			return false
		})
	}
	func() {
		sockets[0].mutex.Lock() // The write to the first recipient blocks, as if its thread had lost the processor.
		defer sockets[0].mutex.Unlock()
		for _, recipient := range recipients {
			sender.Send(recipient.address, newHeartbeat(2))
		}
		go sender.Flush()
		if actual := receiveFrom(t, recipients[1].messages).Round; actual != 2 {
			t.Fatalf("the second recipient received round %d, expected 2", actual)
		}
	}()
	if actual := receiveFrom(t, recipients[0].messages).Round; actual != 2 {
		t.Fatalf("the first recipient received round %d, expected 2", actual)
	}
}
