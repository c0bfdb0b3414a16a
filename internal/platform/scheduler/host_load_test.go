package scheduler

import (
	"testing"

	"quorate/internal/platform/timeutil"
)

func TestPoolKeepsItsSpareWorkerOnlyOnAHostWithRoom(t *testing.T) {
	const workerCount, busyShare = 4, fullShare * 65 / 100
	for _, isHostFull := range []bool{false, true} {
		p := &pool{poller: newPoller(), maxWorkerCount: workerCount}
		p.workerCount.Store(workerCount)
		p.busyShare.Store(busyShare)
		p.isHostFull.Store(isHostFull)
		w := &worker{pool: p, windowStartTime: timeutil.ReadMonotonicClock(), idleTime: sizingWindow * (fullShare - busyShare) / fullShare}
		if hasRetired := w.resizePool(w.windowStartTime + sizingWindow); hasRetired != isHostFull {
			t.Errorf("hasRetired = %t with isHostFull = %t, expected them to be equal", hasRetired, isHostFull)
		}
	}
}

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

func TestPollingContinuesIfOnlyItFillsTheHost(t *testing.T) {
	for fullSampleCount, expectedCount := range map[int]int{maxBriefSampleCount - 1: exemptSampleCount, maxBriefSampleCount: 0} {
		var policy pollingPolicy
		isFullAfter := func(idleShare float64) bool {
			policy.observeHostLoad(hostTimes{}, hostTimes{idleShare, 1})
			return policy.isHostFull.Load()
		}
		for range 1 + fullSampleCount {
			isFullAfter(0.05)
		}
		isFullAfter(0.25)
		actualCount := 0
		for !isFullAfter(0.05) && actualCount <= exemptSampleCount {
			actualCount++
		}
		if actualCount != expectedCount {
			t.Errorf("polling continued for %d samples after a stop of %d, expected %d", actualCount, fullSampleCount, expectedCount)
		}
	}
}
