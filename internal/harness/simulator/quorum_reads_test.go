package simulator

import (
	"flag"
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

var isMeasuring = flag.Bool("measure", false, "run the longer measurements of simulated latencies and elections")

var quorumReadScenarios = withQuorumReads([]scenario{
	{"two messages with three voters", 3, func(s *script, _, b, _ *host) { s.expectReadCost(b, 2) }},
	{"four messages with five voters", 5, func(s *script, _, b, _ *host) { s.expectReadCost(b, 4) }},
	{"six messages with seven voters", 7, func(s *script, _, b, _ *host) { s.expectReadCost(b, 6) }},
	{"two silent voters delay one read", 5, runReadsBesideSilentVoters},
	{"follower reaches only the leader", 5, runReadsWithoutOtherVoters},
	{"deposed leader answers at once", 5, func(s *script, a, b, _ *host) {
		s.deposeLeaderUnnoticed(a, b)
		s.expectNoReadWith(b, nil, a)
	}},
	{"voters answer with a later term", 5, func(s *script, a, b, _ *host) {
		s.deposeLeaderUnnoticed(a, b)
		s.expectNoReadWith(b, nil, s.members...)
	}},
	{"wiped voter forgets the later term", 5, func(s *script, a, b, c *host) {
		s.deposeLeaderUnnoticed(a, b)
		c.wipeDisk()
		s.expectNoReadWith(b, nil, a, c)
	}},
	{"delayed terms", 5, func(s *script, a, b, _ *host) { s.replayTerms(a, b, func() {}) }},
	{"terms delayed across a restart", 5, func(s *script, a, b, _ *host) {
		s.replayTerms(a, b, func() {
			b.killProcess()
			b.startProcess()
			s.waitUntilReady(b)
		})
	}},
	{"follower misses a resize", 3, runReadInOutdatedView},
})

func TestQuorumReads(t *testing.T) {
	runScenarios(t, slices.Concat(quorumReadScenarios, withQuorumReads(readScenarios)))
}

func withQuorumReads(scenarios []scenario) (enabled []scenario) {
	for _, scripted := range scenarios {
		enabled = append(enabled, scenario{scripted.name, scripted.voterCount, func(s *script, a, b, c *host) {
			s.enableQuorumReads()
			scripted.run(s, a, b, c)
		}})
	}
	return enabled
}

func (s *script) enableQuorumReads() {
	s.quorumReadRate = 1
	for _, member := range s.members {
		member.process.replica.EnableQuorumReads()
	}
}

// expectReadCost requires a read to take one round trip and expectedCount messages.
func (s *script) expectReadCost(reader *host, expectedCount int) {
	messageCount := 0
	s.interceptPacket = func(sent *packet) bool {
		if sent.Message.ReadNumber != 0 {
			messageCount++
		}
		return false
	}
	s.expectReadWithin(reader, 2*s.networkDelay)
	s.expectTrue(messageCount == expectedCount, "%d messages, not %d", expectedCount, messageCount)
}

func (s *script) expectReadWithin(reader *host, limit time.Duration) {
	s.startRead(reader)
	isExecuted, elapsed := s.finishReads(reader)
	s.expectTrue(isExecuted && elapsed <= limit, "a read within %s; executed %t after %s", limit, isExecuted, elapsed)
}

func runReadsBesideSilentVoters(s *script, _, b, c *host) {
	c.cutPower()
	s.members[3].cutPower()
	s.expectReadWithin(b, s.tickInterval+4*s.networkDelay)
	for range 5 {
		s.expectReadCost(b, 4)
	}
}

func runReadsWithoutOtherVoters(s *script, _, b, _ *host) {
	for _, other := range s.members[2:] {
		s.failConnection(connection{source: b, destination: other}, time.Minute)
	}
	s.expectReadWithin(b, 3*s.tickInterval)
	s.expectReadWithin(b, 4*s.networkDelay)
	s.healNetwork()
	s.expectRead(b)
	s.expectReadCost(b, 4)
}

// deposeLeaderUnnoticed pauses leader and follower for good, while the others acknowledge a write.
func (s *script) deposeLeaderUnnoticed(leader, follower *host) {
	s.connectOnly(s.members[2:]...)
	leader.process.pausedUntil, follower.process.pausedUntil = s.now+time.Hour, s.now+time.Hour
	s.runFor(2 * time.Second)
	s.acknowledgeWrite(s.waitForLeader().host)
}

// expectNoReadWith starts a read and gives it the answers of peers and then the replayed packets.
func (s *script) expectNoReadWith(reader *host, replayed []packet, peers ...*host) {
	readCount := s.statistics.ReadCount
	held := s.holdPackets(func(*packet) bool { return true })
	s.startRead(reader)
	requests := *held
	for _, peer := range peers {
		s.deliverPackets(requests, peer)
	}
	s.runFor(2 * s.diskDelay) // An answer waits until its term is durable.
	answers := slices.DeleteFunc(slices.Clone(*held), func(sent packet) bool { return sent.Message.ReadNumber == 0 })
	s.deliverPackets(slices.Concat(answers, replayed), reader)
	reader.process.pausedUntil = 0
	s.runFor(2 * s.applyDelay)
	s.expectTrue(s.statistics.ReadCount == readCount, "%s to execute no read", reader)
}

// replayTerms answers a read with the terms that the voters had before interruptReader.
func (s *script) replayTerms(leader, reader *host, interruptReader func()) {
	replies := s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageTermReply })
	s.startRead(reader)
	s.waitUntil("a term", func() bool { return len(*replies) > 0 })
	s.deliverPackets(*replies, reader)
	s.finishReads(reader)
	interruptReader()
	s.runFor(100 * time.Millisecond)
	s.deposeLeaderUnnoticed(leader, reader)
	s.expectNoReadWith(reader, *replies, leader)
}

// runReadInOutdatedView leaves b with a view in which it and the deposed leader are a quorum.
func runReadInOutdatedView(s *script, a, b, _ *host) {
	b.process.pausedUntil = s.now + time.Hour
	missed := s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, b) })
	s.startNode()
	s.waitUntilAdmitted(s.startNode())
	s.waitUntilAdmitted(s.members[3])
	s.completeRequest(requestResize(5))
	s.runFor(100 * time.Millisecond)
	s.interceptPacket = nil
	s.deposeLeaderUnnoticed(a, b)
	s.expectNoReadWith(b, *missed, a)
}

// measureReads offers reader 5,000 reads/s for duration, in batches as the replicator does.
func (s *script) measureReads(reader *process, duration time.Duration) (latencies []time.Duration, batchCount, messageCount int) {
	s.interceptPacket = func(*packet) bool {
		messageCount++
		return false
	}
	var waiting []time.Duration
	var batches [][]time.Duration
	var offerRead func()
	offerRead = func() {
		waiting = append(waiting, s.now)
		s.scheduleEvent(s.drawDuration(400*time.Microsecond), nil, offerRead)
	}
	offerRead()
	s.runUntil(duration, func() bool {
		for ; len(batches) > len(reader.reads); batches = batches[1:] {
			for _, arrivedAt := range batches[0] {
				latencies = append(latencies, s.now-arrivedAt)
			}
		}
		if len(waiting) > 0 && !reader.replica.IsReadWindowFull() && reader.submitRead() {
			batches, waiting = append(batches, waiting), nil
			batchCount++
		}
		return false
	})
	slices.Sort(latencies)
	return latencies, batchCount, messageCount
}

// pauseRepeatedly pauses target for up to 4 ms at a time, and a tenth of the time in all.
func (s *script) pauseRepeatedly(target *host) {
	s.scheduleEvent(s.drawDuration(40*time.Millisecond), nil, func() {
		target.process.pausedUntil = s.now + s.drawDuration(4*time.Millisecond)
		s.pauseRepeatedly(target)
	})
}

func TestMeasureReadConfirmation(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	for _, variant := range []struct {
		name            string
		readerOffset    int
		usesQuorumReads bool
	}{
		{"leader", 0, false},
		{"follower, confirmed by the leader", 1, false},
		{"follower, quorum read", 1, true},
	} {
		for _, pausedCount := range []int{0, 1, 3} {
			measure := func(s *script, _, _, _ *host) {
				s.tickInterval, s.networkDelay, s.networkJitter = 5*time.Millisecond, 50*time.Microsecond, 100*time.Microsecond
				if variant.usesQuorumReads {
					s.enableQuorumReads()
				}
				for _, paused := range s.members[2 : 2+pausedCount] {
					s.pauseRepeatedly(paused)
				}
				latencies, batchCount, messageCount := s.measureReads(s.members[variant.readerOffset].process, 10*time.Second)
				t.Logf("%s, %d pausing voters: p50 %s, p99 %s, p99.9 %s, %.1f messages per batch", variant.name, pausedCount,
					latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)*999/1000],
					float64(messageCount)/float64(batchCount))
			}
			if violation := runScenario(scenario{variant.name, 5, measure}, 1); violation != nil {
				t.Fatal(violation)
			}
		}
	}
}
