package transport

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestSuccessorAtReusedAddressIsReachedAndNamed(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, secure func(*Transport)) {
		survivor, address := startPeer(t, anyAddress, 1, secure), "127.0.0.2:0"
		for incarnation := byte(2); incarnation <= 3; incarnation++ {
			peer := startPeer(t, address, incarnation, secure)
			address = peer.address
			survivor.sendTo(peer, newHeartbeat(1))
			if actual := receiveFrom(t, peer.messages).Round; actual != 1 {
				t.Fatalf("round %d, expected 1", actual)
			}
			peer.sendTo(survivor, newHeartbeat(2))
			sender := receiveFrom(t, survivor.messages).From
			peer.Close()
			for _, actual := range []any{sender, receiveFrom(t, survivor.disconnects), receiveFrom(t, survivor.disconnects)} {
				if !reflect.DeepEqual(actual, peer.options.Process) {
					t.Fatalf("process %+v, expected %+v", actual, peer.options.Process)
				}
			}
			survivor.sendTo(peer, newHeartbeat(3))
			require.WaitUntil(t, testTimeout, "a dial error", func() bool { return survivor.GetDialError(address) != nil })
		}
	})
}

// The socket fills during the non-blocking writes of Flush, so one of them is cut within a message.
func TestStalledBulkOutboxDropsExcessKeepsOrderAndDelaysNoHeartbeat(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, secure func(*Transport)) {
		heartbeats := make(chan raft.Message, 1)
		sender := startPeer(t, anyAddress, 1, secure)
		recipient := startPeer(t, anyAddress, 2, secure, func(transport *Transport) {
			deliver := transport.options.OnMessage
			transport.options.OnMessage = func(message raft.Message) {
				if message.IsBulk() {
					deliver(message)
				} else {
					heartbeats <- message
				}
			}
		})
		data := bytes.Repeat([]byte("0123456"), 7001)
		sender.sendTo(recipient, newAppend(0, data))
		require.WaitUntil(t, testTimeout, "an unclaimed outbox", func() bool {
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			bulk := sender.outboxes[outboxKey{recipient.address, StreamBulk}]
			return !bulk.isClaimed && bulk.conn.socket.setStallTimeout(streamStallTimeout) == nil
		})
		round := 0
		for sender.GetStatistics().DroppedMessages == 0 {
			round++
			sender.sendTo(recipient, newAppend(round, data))
		}
		sender.sendTo(recipient, newHeartbeat(1))
		receiveFrom(t, heartbeats)
		for expected := range raft.Round(round) {
			if actual := receiveFrom(t, recipient.messages); actual.Round != expected || !bytes.Equal(actual.Entries[0].Data, data) {
				t.Fatalf("received round %d or damaged data, expected round %d", actual.Round, expected)
			}
		}
	})
}

func TestLargestEntryArrivesAndIsNotOverwritten(t *testing.T) {
	// An outbox drops its batch after the stall timeout, and this test, unlike Raft, sends only once.
	raiseStallTimeout := func(transport *Transport) { transport.messageStallTimeout = testTimeout }
	sender, recipient := startPeer(t, anyAddress, 1, raiseStallTimeout), startPeer(t, anyAddress, 2, raiseStallTimeout)
	expected := bytes.Repeat([]byte{7}, query.MaxRequestBytes+1024)
	sender.sendTo(recipient, newAppend(1, expected))
	sender.sendTo(recipient, newAppend(2, make([]byte, 1000)))
	actual := receiveFrom(t, recipient.messages).Entries[0].Data
	receiveFrom(t, recipient.messages)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("entry of %d bytes differs from the %d bytes sent", len(actual), len(expected))
	}
}

func TestIdleOutboxIsForgottenWithoutDisconnectReport(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, secure func(*Transport)) {
		sender := startPeer(t, anyAddress, 1, secure, func(transport *Transport) { transport.idleTimeout = 10 * time.Millisecond })
		recipient := startPeer(t, anyAddress, 2, secure)
		for round := range 3 {
			sender.sendTo(recipient, newHeartbeat(round))
			receiveFrom(t, recipient.messages)
			require.WaitUntil(t, testTimeout, "no outbox", func() bool {
				sender.mutex.Lock()
				defer sender.mutex.Unlock()
				return len(sender.outboxes) == 0
			})
		}
		if reportCount := len(sender.disconnects) + len(recipient.disconnects); reportCount != 0 {
			t.Fatalf("%d disconnect reports, expected 0", reportCount)
		}
	})
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, roundCount = 4, 1000
	sender, recipient := startPeer(t, anyAddress, 1), startPeer(t, anyAddress, 2)
	for term := range raft.Term(senderCount) {
		go func() {
			for round := range raft.Round(roundCount) {
				sender.sendTo(recipient, raft.Message{Kind: raft.MessageHeartbeat, Term: term, Round: round})
			}
		}()
	}
	var expected [senderCount]raft.Round
	for range senderCount * roundCount {
		actual := receiveFrom(t, recipient.messages)
		if actual.Round != expected[actual.Term] {
			t.Fatalf("sender %d: round %d, expected %d", actual.Term, actual.Round, expected[actual.Term])
		}
		expected[actual.Term]++
	}
}

// BenchmarkRoundTrip times one heartbeat and its reply.
func BenchmarkRoundTrip(b *testing.B) {
	b.Run("plain", func(b *testing.B) { measureRoundTrips(b, useTLS(nil)) })
	b.Run("TLS", func(b *testing.B) { measureRoundTrips(b, useNewSecret(b)) })
}

func measureRoundTrips(b *testing.B, secure func(*Transport)) {
	leader := startPeer(b, anyAddress, 1, secure)
	follower := startPeer(b, anyAddress, 2, secure, func(transport *Transport) {
		transport.options.OnMessage = func(message raft.Message) {
			transport.Send(message.From.Addresses.Peer, message)
			transport.Flush()
		}
	})
	var durations []time.Duration
	for b.Loop() {
		start := time.Now()
		leader.sendTo(follower, newHeartbeat(1))
		<-leader.messages
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2]), "p50-ns")
}

func TestOutboxesToMembersAreOpenedWithoutMessagesAndAreKept(t *testing.T) {
	sender := startPeer(t, anyAddress, 1, func(transport *Transport) { transport.idleTimeout = time.Millisecond })
	recipient, other := startPeer(t, anyAddress, 2), startPeer(t, anyAddress, 3)
	waitForOpenOutboxes := func(expectedCount int) {
		require.WaitUntil(t, testTimeout, "the expected outboxes", func() bool {
			sender.mutex.Lock()
			defer sender.mutex.Unlock()
			for _, listed := range sender.outboxes {
				if listed.isClaimed || !listed.isConnected() {
					return false
				}
			}
			return len(sender.outboxes) == expectedCount
		})
	}
	sender.SetMembers([]string{recipient.address})
	sender.sendTo(other, newHeartbeat(1))
	waitForOpenOutboxes(2)
	require.NoError(t, recipient.listener.Close())
	sender.sendTo(recipient, newAppend(1, nil))
	receiveFrom(t, recipient.messages)
	sender.SetMembers(nil)
	waitForOpenOutboxes(0)
}
