package simulator

import (
	"testing"
	"time"
)

// The second fault hits the voter that campaigns first. Each limit is the stall without that fault, and one write interval.
func TestFaultyVoterDoesNotDelayAFailover(t *testing.T) {
	type fault struct {
		name       string
		inject     func(*host, time.Duration)
		stallLimit time.Duration
	}
	var scenarios []scenario
	for _, first := range []fault{
		{"killed leader", func(leader *host, _ time.Duration) { leader.killProcess() }, 75 * time.Millisecond},
		{"silent leader", func(leader *host, _ time.Duration) { leader.cutPower() }, 100 * time.Millisecond},
		{"leader without appends", (*host).dropAppends, 700 * time.Millisecond},
	} {
		for _, second := range []fault{
			{name: "appends", inject: (*host).dropAppends}, {name: "control messages", inject: (*host).dropControlMessages},
			{name: "replies", inject: (*host).dropReplies}, {name: "disk", inject: (*host).hangDisk},
		} {
			scenarios = append(scenarios, scenario{first.name + ", successor without " + second.name, 5, func(s *script, a, b, _ *host) {
				s.useLocalNetwork()
				s.measureWriteStall(1200 * time.Millisecond) // The followers measure the leader's delays.
				before := s.statistics.ElectionCount
				first.inject(a, faultDuration)
				second.inject(b, faultDuration)
				stall := s.measureWriteStall(first.stallLimit + 100*time.Millisecond)
				s.expectTrue(stall <= first.stallLimit, "a write stall of at most %s, not %s", first.stallLimit, stall)
				electionCount := s.statistics.ElectionCount - before
				s.expectTrue(electionCount == 1, "one election, not %d", electionCount)
			}})
		}
	}
	runScenarios(t, scenarios)
}
