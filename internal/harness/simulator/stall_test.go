package simulator

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

const faultDuration = 4 * time.Second

func hangApply(target *host, duration time.Duration) {
	target.entryApplyDelay = duration
	target.cluster.scheduleEvent(duration, nil, func() { target.entryApplyDelay = 0 })
}

func (s *script) expectWriteStall(limit time.Duration) {
	stall := s.measureWriteStall(3 * time.Second)
	s.expectTrue(stall <= limit, "a write stall of at most %s, not %s", limit, stall)
}

func (s *script) expectNotReady(subject *host, expectedCause string) {
	status := subject.process.replica.Status()
	s.expectTrue(!status.IsReady && strings.Contains(status.Explanation, expectedCause),
		"%s not to be ready and to report %q", subject, expectedCause)
}

func TestStalledLeaderResigns(t *testing.T) {
	var scenarios []scenario
	for _, test := range []struct {
		name, expectedCause string
		injectFault         func(*host, time.Duration)
	}{
		{"hung disk", "write to its log", (*host).hangDisk},
		{"hung apply", "apply committed entries", hangApply},
		{"dropped appends", "do not reach", (*host).dropAppends},
	} {
		runOneFault := func(s *script, a, _, _ *host) {
			term := a.process.state.Term
			test.injectFault(a, faultDuration)
			stall := s.measureWriteStall(time.Second)
			s.expectTrue(stall < time.Second && !a.process.state.IsLeader, "a resignation and a write within 1s")
			s.expectNotReady(a, test.expectedCause)
			s.expectWriteStall(50 * time.Millisecond)
			s.restoreFullStrength()
			s.expectTrue(a.process.state.Term == term+1, "one election")
		}
		runTwoFaults := func(s *script, a, b, _ *host) {
			test.injectFault(a, faultDuration)
			test.injectFault(b, faultDuration)
			s.expectWriteStall(maxWriteStall)
			s.restoreFullStrength()
		}
		scenarios = append(scenarios, scenario{test.name + " of three", 3, runOneFault}, scenario{test.name + " of five", 5, runOneFault},
			scenario{test.name + " on the successor too", 5, runTwoFaults})
	}
	runScenarios(t, scenarios)
}

func TestLeaderWithoutSuccessorReportsStallAndServesReads(t *testing.T) {
	runScenarios(t, []scenario{{"hung disk and a dead follower", 3, func(s *script, a, b, _ *host) {
		b.cutPower()
		a.hangDisk(faultDuration)
		s.measureWriteStall(time.Second)
		s.expectNotReady(a, "write to its log")
		s.expectTrue(a.process.submitRead(), "the leader to accept a read")
		s.restoreFullStrength()
	}}, {"hung disks of all followers", 3, func(s *script, a, b, c *host) {
		b.hangDisk(faultDuration)
		c.hangDisk(faultDuration)
		s.measureWriteStall(time.Second)
		s.expectNotReady(a, "no quorum stores")
		s.expectTrue(a.process.submitRead(), "the leader to accept a read")
		s.restoreFullStrength()
	}}})
}

func TestUniformSlownessCausesNoRepeatedElections(t *testing.T) {
	newScenario := func(name string, maxElectionCount int, slowCluster func(*script)) scenario {
		return scenario{name, 5, func(s *script, _, _, _ *host) {
			before := s.statistics.ElectionCount
			slowCluster(s)
			for range 20 {
				s.commitWrites(1)
				s.runFor(time.Second)
			}
			electionCount := s.statistics.ElectionCount - before
			s.expectTrue(electionCount <= maxElectionCount, "at most %d elections, not %d", maxElectionCount, electionCount)
		}}
	}
	runScenarios(t, []scenario{
		newScenario("disks take up to 600ms", 0, func(s *script) { s.diskDelay = 600 * time.Millisecond }),
		newScenario("disks take up to 3s", 3, func(s *script) { s.diskDelay = 3 * time.Second }),
		newScenario("each entry takes 3s to apply", 0, func(s *script) {
			for _, member := range s.members {
				member.entryApplyDelay = 3 * time.Second
			}
		}),
		newScenario("appends take 1s", 2, func(s *script) {
			s.interceptPacket = func(sent *packet) bool {
				if sent.Message.IsBulk() {
					s.schedulePacket(time.Second, sent.source, &sent.Envelope)
				}
				return sent.Message.IsBulk()
			}
		}),
	})
}

func TestResolvedStallsDoNotDelayTheNextResignation(t *testing.T) {
	runScenarios(t, []scenario{{"leader and successor drop appends twice", 5, func(s *script, a, b, _ *host) {
		for range 2 {
			a.dropAppends(faultDuration)
			b.dropAppends(faultDuration)
			s.expectWriteStall(1500 * time.Millisecond)
			s.restoreFullStrength()
			s.makeLeader(a)
		}
	}}})
}

func TestRecurringAppendDelayStillBacksOff(t *testing.T) {
	runScenarios(t, []scenario{{"appends stop for 1s of every 3s", 5, func(s *script, _, _, _ *host) {
		before := s.statistics.ElectionCount
		for range 12 {
			s.waitForLeader().host.dropAppends(time.Second)
			s.measureWriteStall(3 * time.Second)
		}
		electionCount := s.statistics.ElectionCount - before
		s.expectTrue(electionCount <= 5, "at most 5 elections, not %d", electionCount)
	}}})
}

func TestNewLeaderStaysWhileItsQuorumCatchesUp(t *testing.T) {
	runScenarios(t, []scenario{{"one voter is dead and one is behind", 3, func(s *script, a, b, c *host) {
		s.config.MaxAppendBytes, s.config.MaxInflightBytes = 1, 1
		b.killProcess()
		s.restoreFullStrength()
		s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
		s.commitWrites(60)
		a.killProcess()
		s.interceptPacket, s.networkDelay = nil, 10*time.Millisecond
		hasResigned := false
		elapsed := s.waitUntil("n2 to serve", func() bool {
			hasResigned = hasResigned || b.process.state.ResignedFor != raft.StallNone
			return b.process.state.IsServing
		})
		s.expectTrue(elapsed > time.Second && !hasResigned, "a catch-up of over 1s (took %s) without a resignation", elapsed)
	}}})
}

// The first leader never hears its successor, so it is already probing when that one resigns.
func TestResignedLeaderIsNotElectedAgain(t *testing.T) {
	runScenarios(t, []scenario{{"two leaders drop appends and are partitioned", 5, func(s *script, a, b, _ *host) {
		before := s.statistics.ElectionCount
		a.dropAppends(faultDuration)
		b.dropAppends(faultDuration)
		s.failConnection(connection{source: a, destination: b}, faultDuration)
		s.failConnection(connection{source: b, destination: a}, faultDuration)
		s.expectWriteStall(1600 * time.Millisecond)
		electionCount := s.statistics.ElectionCount - before
		s.expectTrue(electionCount <= 2, "at most 2 elections, not %d", electionCount)
	}}})
}

// The first leader has the longest log and keeps probing, but receives no answer.
func TestVotersDoNotYieldToResignedLeader(t *testing.T) {
	scripted := scenario{"leader receives no reply and its successor drops appends", 5, func(s *script, a, b, _ *host) {
		s.tickInterval = 50 * time.Millisecond
		s.runFor(time.Second + s.drawDuration(time.Second))
		a.dropReplies(faultDuration)
		b.dropAppends(faultDuration)
		s.expectWriteStall(maxWriteStall)
	}}
	for seed := range uint64(100) {
		if violation := runScenario(scripted, seed); violation != nil {
			t.Fatalf("seed %d: %s", seed, violation)
		}
	}
}
