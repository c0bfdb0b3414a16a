package simulator

import (
	"slices"
	"testing"
	"time"
)

// runBusyLoad proposes a write every millisecond, so that the logs differ at any instant.
func (s *script) runBusyLoad(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(s.drawDuration(2 * time.Millisecond)) {
		s.waitForLeader().submitWrites(1)
	}
}

// The limits are in simulated time, so they do not depend on the speed of the machine.
func TestFailoverMeetsStallTargetsWithoutSplitVotes(t *testing.T) {
	for _, test := range []struct {
		name       string
		limit      time.Duration
		stopLeader func(*host)
	}{
		{"killed", 150 * time.Millisecond, (*host).killProcess},
		{"silent", 150 * time.Millisecond, (*host).cutPower},
		{"transferred", 50 * time.Millisecond, func(leader *host) {
			if err := leader.process.replica.TransferLeadership(""); err != nil {
				t.Error(err)
			}
			leader.process.collectOutputs()
		}},
	} {
		var stalls []time.Duration
		splitCount := 0
		measureStall := func(s *script, a, _, _ *host) {
			s.networkJitter, s.diskDelay = time.Millisecond, 10*time.Millisecond
			s.runFor(time.Second)
			s.runBusyLoad(30 * time.Millisecond)
			term := a.process.state.Term
			test.stopLeader(a)
			stalls = append(stalls, s.waitUntil("a new leader", func() bool { return s.findLeader() != nil }))
			splitCount += int(s.findLeader().state.Term - term - 1)
		}
		for seed := range uint64(200) {
			if violation := runScenario(scenario{test.name, 5, measureStall}, seed); violation != nil {
				t.Fatalf("%s leader, seed %d: %s", test.name, seed, violation)
			}
		}
		slices.Sort(stalls)
		median, worst := stalls[len(stalls)/2], stalls[len(stalls)-1]
		t.Logf("%s leader: median %s, worst %s, %d extra terms", test.name, median, worst, splitCount)
		if worst > test.limit || splitCount > 0 {
			t.Errorf("%s leader: expected at most %s and no extra term", test.name, test.limit)
		}
	}
}

func TestDisturbancesCauseNoElection(t *testing.T) {
	newScenario := func(name string, disturbCluster func(s *script, leader, follower *host)) scenario {
		return scenario{name, 5, func(s *script, a, b, _ *host) {
			before := a.process.state
			disturbCluster(s, a, b)
			s.runFor(4 * time.Second)
			s.restoreFullStrength()
			s.expectTrue(a.process.state.Term == before.Term && a.process.state.LatestView == before.LatestView, "the same term and view")
		}}
	}
	runScenarios(t, []scenario{
		newScenario("one reset", func(_ *script, leader, follower *host) {
			follower.process.replica.ReportDisconnect(leader.process.self)
		}),
		newScenario("reset of every connection", func(s *script, leader, _ *host) { s.resetConnections(leader.process) }),
		newScenario("isolated follower", func(_ *script, _, follower *host) { follower.links = links{} }),
		newScenario("follower that cannot receive", func(_ *script, _, follower *host) { follower.links.receive = 0 }),
		newScenario("paused follower", func(s *script, _, follower *host) { follower.process.pausedUntil = s.now + 3*time.Second }),
		newScenario("pause of every process", func(s *script, _, _ *host) {
			for _, member := range s.members {
				member.process.pausedUntil = s.now + 3*time.Second + s.drawDuration(100*time.Millisecond)
			}
		}),
	})
}

// stealProcessors pauses a random process, for up to maxPause, at intervals of about meanInterval.
func (s *script) stealProcessors(meanInterval, maxPause time.Duration) {
	s.scheduleEvent(maxPause+s.drawDuration(2*meanInterval), nil, func() {
		drawElement(s.simulation, s.members...).process.pausedUntil = s.now + s.drawDuration(maxPause)
		s.stealProcessors(meanInterval, maxPause)
	})
}

// pauseLeaders models a delay that follows the load, and therefore the leadership.
func (s *script) pauseLeaders() {
	s.scheduleEvent(15*time.Second, nil, func() {
		s.findLeader().pausedUntil = s.now + 200*time.Millisecond
		s.pauseLeaders()
	})
}

func TestSilentLeaderCostsOneElectionWithLongRoundTrip(t *testing.T) {
	runScenarios(t, []scenario{{"80ms round trip", 5, func(s *script, a, _, _ *host) {
		s.networkDelay, s.networkJitter = 40*time.Millisecond, 10*time.Millisecond
		s.runBusyLoad(time.Second)
		before := s.statistics.ElectionCount
		a.cutPower()
		s.expectWriteStall(time.Second)
		s.expectTrue(s.statistics.ElectionCount == before+1, "one election")
	}}})
}

var delayPatterns = []struct {
	name             string
	maxElectionCount int
	delayCluster     func(*script)
}{
	{"80ms round trip", 0, func(s *script) { s.networkDelay, s.networkJitter = 40*time.Millisecond, 10*time.Millisecond }},
	{"queues of up to 200ms", 1, func(s *script) { s.networkJitter = 200 * time.Millisecond }},
	{"frequent pauses of up to 50ms", 0, func(s *script) { s.stealProcessors(20*time.Millisecond, 50*time.Millisecond) }},
	{"frequent pauses of up to 300ms", 2, func(s *script) { s.stealProcessors(100*time.Millisecond, 300*time.Millisecond) }},
	{"rare pauses of up to 300ms", 2, func(s *script) { s.stealProcessors(3*time.Second, 300*time.Millisecond) }},
	{"a pause of each leader after 15s", 1, (*script).pauseLeaders},
}

func TestDelaysCauseNoRepeatedElections(t *testing.T) {
	const duration, seedCount = 2 * time.Minute, 5
	for _, test := range delayPatterns {
		totalCount := 0
		countElections := func(s *script, _, _, _ *host) {
			s.runFor(time.Second)
			before := s.statistics.ElectionCount
			test.delayCluster(s)
			s.runFor(duration)
			electionCount := s.statistics.ElectionCount - before
			totalCount += electionCount
			s.expectTrue(electionCount <= test.maxElectionCount, "at most %d elections, not %d", test.maxElectionCount, electionCount)
		}
		for seed := range uint64(seedCount) {
			if violation := runScenario(scenario{test.name, 5, countElections}, seed); violation != nil {
				t.Fatalf("%s, seed %d: %s", test.name, seed, violation)
			}
		}
		t.Logf("%s: %d elections in %d runs of %s", test.name, totalCount, seedCount, duration)
	}
}

func TestSuspicionKeepsLeaderAndReadiness(t *testing.T) {
	runScenarios(t, []scenario{{"follower receives nothing for 300ms", 5, func(s *script, a, b, _ *host) {
		s.runFor(time.Second)
		s.expectTrue(b.process.replica.Statistics().SuspicionTimeout < 100*time.Millisecond, "a suspicion timeout below 100ms")
		s.failConnection(connection{source: a, destination: b}, 300*time.Millisecond)
		s.expectTrue(!s.runUntil(time.Second, func() bool { return !b.process.state.IsReady }), "n2 to stay ready")
		s.expectTrue(b.process.replica.Statistics().SuspicionTimeout > 300*time.Millisecond, "a suspicion timeout above the silence")
		s.waitUntil("the former timeout", func() bool { return b.process.replica.Statistics().SuspicionTimeout < 100*time.Millisecond })
	}}})
}

func TestFollowerWithoutContactToLiveLeaderIsNotReady(t *testing.T) {
	newScenario := func(name string, isFailed func(link connection, follower *host) bool) scenario {
		return scenario{name, 5, func(s *script, a, b, _ *host) {
			s.runFor(time.Second)
			for _, link := range []connection{{a, b, false}, {a, b, true}, {b, a, false}, {b, a, true}} {
				if isFailed(link, b) {
					s.failConnection(link, time.Minute)
				}
			}
			s.expectTrue(!s.runUntil(2*time.Second, func() bool {
				target := b.process.state.ForwardingTarget
				return target == nil || target.Incarnation() != a.process.self.Incarnation()
			}), "n2 to keep n1 as its forwarding target")
			s.expectTrue(!b.process.submitRead(), "n2 to leave reads to the leader")
			s.expectTrue(!s.runUntil(3*time.Second, func() bool { return !b.process.state.IsLeaderUnreachable }), "an unreachable leader")
			s.expectNotReady(b, "cannot exchange messages")
			s.healNetwork()
			s.expectTrue(s.waitUntilReady(b) < 100*time.Millisecond, "readiness within 100ms of the repair")
		}}
	}
	runScenarios(t, []scenario{
		newScenario("both directions", func(connection, *host) bool { return true }),
		newScenario("follower to leader", func(link connection, follower *host) bool { return link.source == follower }),
		newScenario("leader to follower", func(link connection, follower *host) bool { return link.destination == follower }),
	})
}

func TestLateSuspicionDoesNotSplitTheVote(t *testing.T) {
	runScenarios(t, []scenario{{"two voters have been probing when the third loses the leader", 5, func(s *script, a, b, c *host) {
		s.runFor(time.Second)
		s.members[4].cutPower()
		s.failConnection(connection{source: a, destination: b}, time.Minute)
		s.failConnection(connection{source: a, destination: c}, time.Minute)
		s.runFor(400 * time.Millisecond)
		term := a.process.state.Term
		a.killProcess()
		s.expectTrue(s.waitForLeader().state.Term == term+1, "no extra term")
	}}})
}
