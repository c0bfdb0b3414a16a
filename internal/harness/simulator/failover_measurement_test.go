package simulator

import (
	"slices"
	"testing"
	"time"
)

// useLocalNetwork sets the tick of a real node, and the delays of one data center with local SSDs.
func (s *script) useLocalNetwork() {
	s.tickInterval, s.networkJitter = 5*time.Millisecond, 200*time.Microsecond
}

// measureAcknowledgements offers a write every writeInterval. It returns the longest time without an
// acknowledgement, and the sum of those times that exceed 25 ms.
func (s *script) measureAcknowledgements(duration, writeInterval time.Duration) (longest, total time.Duration) {
	for acknowledgedAt, deadline := s.now, s.now+duration; s.now < deadline; {
		index := s.checker.revealedIndex
		if leader := s.findLeader(); leader != nil && !leader.isPaused() {
			leader.submitWrites(1)
		}
		s.runFor(writeInterval)
		gap := s.now - acknowledgedAt
		longest = max(longest, gap)
		if s.checker.revealedIndex > index {
			acknowledgedAt = s.now
			if gap > 25*time.Millisecond {
				total += gap
			}
		}
	}
	return longest, total
}

// The limits are in simulated time, from the last acknowledged write to the next.
func TestLeaderChangeUnderLoadMeetsStallTargets(t *testing.T) {
	seedCount := uint64(10)
	if *isMeasuring {
		seedCount = 100
	}
	for _, test := range []struct {
		name       string
		limit      time.Duration
		stopLeader func(*host)
	}{
		{"killed", 50 * time.Millisecond, (*host).killProcess},
		{"silent", 50 * time.Millisecond, (*host).cutPower},
		{"transferred", 10 * time.Millisecond, func(leader *host) {
			if err := leader.process.replica.TransferLeadership(""); err != nil {
				t.Error(err)
			}
		}},
	} {
		var stalls []time.Duration
		measureStall := func(s *script, a, _, _ *host) {
			s.useLocalNetwork()
			s.measureAcknowledgements(time.Second, 10*time.Millisecond)
			s.measureAcknowledgements(10*time.Millisecond, 500*time.Microsecond)
			s.scheduleEvent(s.drawDuration(20*time.Millisecond), a.process, func() { test.stopLeader(a) })
			stall, _ := s.measureAcknowledgements(160*time.Millisecond, 500*time.Microsecond)
			stalls = append(stalls, stall)
		}
		for seed := range seedCount {
			if violation := runScenario(scenario{test.name, 5, measureStall}, seed); violation != nil {
				t.Fatalf("%s leader, seed %d: %s", test.name, seed, violation)
			}
		}
		slices.Sort(stalls)
		t.Logf("%s leader: median %s, worst %s", test.name, stalls[len(stalls)/2], slices.Max(stalls))
		if slices.Max(stalls) > test.limit {
			t.Errorf("%s leader: expected a stall of at most %s", test.name, test.limit)
		}
	}
}

func TestOneEarlierDelayDoesNotPostponeTheSuspicionUnderLoad(t *testing.T) {
	runScenarios(t, []scenario{{"silent leader after a pause of the host", 5, func(s *script, _, _, _ *host) {
		s.useLocalNetwork()
		s.measureAcknowledgements(time.Second, 10*time.Millisecond)
		for _, member := range s.members {
			member.process.pausedUntil = s.now + 40*time.Millisecond
		}
		s.measureAcknowledgements(time.Second, 10*time.Millisecond)
		s.findLeader().pausedUntil = s.now + time.Second
		stall, _ := s.measureAcknowledgements(160*time.Millisecond, 500*time.Microsecond)
		s.expectTrue(stall <= 50*time.Millisecond, "a stall of at most 50ms, not %s", stall)
	}}})
}

func TestMeasureNeedlessElectionsUnderLoad(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	const duration, seedCount = 2 * time.Minute, 5
	for _, test := range delayPatterns {
		electionCount, stalledTime := 0, time.Duration(0)
		countElections := func(s *script, _, _, _ *host) {
			s.useLocalNetwork()
			s.checkpointRate = 0.01
			s.measureAcknowledgements(2*time.Second, 10*time.Millisecond)
			before := s.statistics.ElectionCount
			test.delayCluster(s)
			_, total := s.measureAcknowledgements(duration, 10*time.Millisecond)
			electionCount, stalledTime = electionCount+s.statistics.ElectionCount-before, stalledTime+total
		}
		for seed := range uint64(seedCount) {
			if violation := runScenario(scenario{test.name, 5, countElections}, seed); violation != nil {
				t.Fatalf("%s, seed %d: %s", test.name, seed, violation)
			}
		}
		t.Logf("%s: %d elections and %s of stalls in %d runs of %s", test.name, electionCount, stalledTime, seedCount, duration)
	}
}
