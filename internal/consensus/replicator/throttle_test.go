package replicator

import "testing"

func TestThrottleDecaysToItsFloorAndEndsAtOnce(t *testing.T) {
	const offeredCount = 100
	var limiter throttle
	for _, phase := range []struct {
		tickCount          int
		shouldThrottle     bool
		minCount, maxCount int // The admissions in the last tick.
	}{
		{2000, false, 100, 100},
		{1, true, 99, 100},
		{700, true, 45, 55},
		{10000, true, 25, 26},
		{1, false, 100, 100},
	} {
		for range phase.tickCount {
			limiter.tick(phase.shouldThrottle)
			limiter.admittedBytes = min(offeredCount, limiter.getAllowance())
		}
		if actual := limiter.admittedBytes; actual < phase.minCount || actual > phase.maxCount {
			t.Fatalf("phase %+v admitted %d bytes in its last tick", phase, actual)
		}
	}
}

func TestThrottleAdmitsWritesAfterAnIdlePeriod(t *testing.T) {
	var limiter throttle
	if limiter.tick(true); limiter.getAllowance() < 1 {
		t.Fatalf("allowance = %d, expected at least 1", limiter.getAllowance())
	}
}

func TestThrottleKeepsAQuarterOfAPeriodicLoad(t *testing.T) {
	const periodTicks, burstBytes = 800, 8 << 20
	var limiter throttle
	for range 5 {
		limiter.admittedBytes = burstBytes
		for range periodTicks {
			limiter.tick(false)
		}
	}
	for range 10_000 {
		limiter.tick(true)
	}
	if actual, expected := limiter.getAllowance(), burstBytes/1000/4; actual < expected {
		t.Fatalf("allowance = %d bytes per tick, expected at least %d", actual, expected)
	}
}
