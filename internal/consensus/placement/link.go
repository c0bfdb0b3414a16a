package placement

import (
	"math"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// silenceTimeout is the age at which a reply or a report no longer describes its sender.
const silenceTimeout = time.Second

// retransmissionTimeout is the least that Linux waits before it repeats a lone segment.
const retransmissionTimeout = 200 * time.Millisecond

// Link summarizes the round trips to one peer over the last two seconds.
type Link struct {
	Peer membership.Incarnation
	// Minimum is the delay of the path alone. Median includes lasting queues.
	Minimum, Median time.Duration
	// Jitter is the root mean square of the excess over Median. Retransmissions and pauses raise it.
	Jitter time.Duration
}

type probe struct {
	round             raft.Round
	sentAt, roundTrip time.Duration
	isSent, hasReply  bool
}

// linkMeter times the last health messages to one peer.
type linkMeter struct {
	probes    [windowLength]probe
	sentCount int
	repliedAt time.Duration
	hasReply  bool
}

func (m *linkMeter) recordProbe(now time.Duration, round raft.Round) {
	m.probes[m.sentCount%windowLength] = probe{round: round, sentAt: now, isSent: true}
	m.sentCount++
}

func (m *linkMeter) recordReply(now time.Duration, round raft.Round) {
	offset := slices.IndexFunc(m.probes[:], func(sent probe) bool { return sent.isSent && !sent.hasReply && sent.round == round })
	if offset < 0 {
		return
	}
	answered := &m.probes[offset]
	answered.roundTrip, answered.hasReply = now-answered.sentAt, true
	if !m.isConnected(now) {
		// An outage is for the failure detector. It says nothing about the speed of the link after it.
		for offset := range m.probes {
			if m.probes[offset].sentAt < now-MaxSample || m.probes[offset].sentAt < answered.sentAt {
				m.probes[offset] = probe{}
			}
		}
		if !answered.isSent {
			return
		}
	}
	m.repliedAt, m.hasReply = now, true
}

func (m *linkMeter) isConnected(now time.Duration) bool {
	return m.hasReply && now-m.repliedAt < silenceTimeout
}

// summarize counts a message without a reply once it is MaxSample old. The meter must be connected.
func (m *linkMeter) summarize(now time.Duration, peer membership.Incarnation, lossRate float64) Link {
	samples := make([]time.Duration, 0, windowLength)
	for _, sent := range m.probes {
		if sent.hasReply {
			samples = append(samples, min(sent.roundTrip, MaxSample))
		} else if sent.isSent && now-sent.sentAt >= MaxSample {
			samples = append(samples, MaxSample)
		}
	}
	if len(samples) == 0 { // Only replies of almost the window's age are left.
		samples = append(samples, MaxSample)
	}
	link, squareSum := Link{Peer: peer, Median: findLowerMedian(samples), Minimum: slices.Min(samples)}, 0.0
	for _, sample := range samples {
		squareSum += computeSquare(max(sample-link.Median, 0))
	}
	// A busy peer connection repairs a loss within a round trip, but a client's connection waits for a timeout.
	link.Jitter = time.Duration(math.Sqrt(max(squareSum/float64(len(samples)), lossRate*computeSquare(retransmissionTimeout))))
	return link
}

func computeSquare(value time.Duration) float64 { return float64(value) * float64(value) }

// findLowerMedian sorts values. It returns 0 if there are none.
func findLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
