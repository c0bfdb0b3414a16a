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
		{"silent", time.Second, (*host).cutPower},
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
