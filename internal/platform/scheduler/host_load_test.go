package scheduler

import "testing"

func TestPollingStopsOnAFullHostUntilItHasRoomForPolling(t *testing.T) {
	var policy pollingPolicy
	policy.shortSleepCount.Store(minShortSleepCount)
	for _, step := range []struct {
		idleShare float64
		expected  bool
	}{{0.15, true}, {0.05, false}, {0.15, false}, {0.28, true}} {
		if policy.observeHostLoad(hostTimes{5, 9}, hostTimes{5 + step.idleShare, 10}); policy.isPolling() != step.expected {
			t.Fatalf("polling = %t at an idle share of %g, expected %t", !step.expected, step.idleShare, step.expected)
		}
	}
	if times := readHostTimes(); times.total <= 0 || times.idle > times.total {
		t.Errorf("times = %+v, expected a positive total that includes the idle time", times)
	}
}
