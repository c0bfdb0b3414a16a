package writer

import (
	"testing"
	"time"
)

// countExposedWrites simulates 8,000 writes/s for five minutes, of which one in writesPerRead needs the
// device, and returns those that are not pre-executed.
func countExposedWrites(writesPerRead int64) (exposedCount, totalCount int64) {
	var policy preexecutionPolicy
	for now := time.Hour; now < time.Hour+5*time.Minute; now += time.Second / ratedWritesPerSecond {
		totalCount++
		if !policy.isActive(now) {
			exposedCount++
		}
		policy.recordWrite(now, exposedCount/writesPerRead)
	}
	return exposedCount, totalCount
}

func TestPreexecutionRunsOnlyWhileDeviceReadsAreFrequent(t *testing.T) {
	if exposedCount, totalCount := countExposedWrites(1); exposedCount > totalCount/1000 {
		t.Errorf("%d of %d uncached writes were not pre-executed, expected at most 0.1%%", exposedCount, totalCount)
	}
	if exposedCount, totalCount := countExposedWrites(20); exposedCount != totalCount {
		t.Errorf("%d mostly cached writes were pre-executed, expected none", totalCount-exposedCount)
	}
}
