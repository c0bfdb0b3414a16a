package writer

import (
	"testing"
	"time"

	"quorate/internal/storage/pagestore"
)

const simulatedWriteCount = 300 * ratedWritesPerSecond

// simulatePolicy runs five minutes of writes, of which one in writesPerRead needs the device, and counts
// those that are pre-executed.
func simulatePolicy(writesPerRead int, doesProbeFindRead bool) (probedCount, completeCount int) {
	var policy preexecutionPolicy
	var reads pagestore.DeviceReads
	for index := range simulatedWriteCount {
		now := time.Hour + time.Duration(index)*time.Second/ratedWritesPerSecond
		isProbed, needsRead := policy.probes.isActive(now), index%writesPerRead == 0
		if isProbed {
			probedCount++
		}
		switch {
		case isProbed && policy.completeRuns.isActive(now):
			completeCount++
		case needsRead && isProbed && doesProbeFindRead:
			policy.probeReadCount.Add(1)
		case needsRead:
			reads = pagestore.DeviceReads{Count: reads.Count + 1, Duration: reads.Duration + 100*time.Microsecond}
		}
		policy.recordWrite(now, isProbed, reads)
	}
	return probedCount, completeCount
}

func TestProbesRunWithoutGapsWhileDeviceReadsAreFrequent(t *testing.T) {
	if probedCount, completeCount := simulatePolicy(1, true); simulatedWriteCount-probedCount > 2*triggerReadCount || completeCount > 0 {
		t.Errorf("%d writes had no probe and %d a complete run, expected at most %d and 0", simulatedWriteCount-probedCount, completeCount, 2*triggerReadCount)
	}
	if probedCount, _ := simulatePolicy(20, true); probedCount > 0 {
		t.Errorf("%d mostly cached writes were probed, expected none", probedCount)
	}
}

func TestCompleteRunsStartIfProbesLeaveDeviceReads(t *testing.T) {
	if _, completeCount := simulatePolicy(1, false); completeCount < simulatedWriteCount*98/100 {
		t.Errorf("%d of %d writes had a complete run, expected at least 98%%", completeCount, simulatedWriteCount)
	}
}

func TestReadsOfAFormerFollowerStartNoProbes(t *testing.T) {
	var policy preexecutionPolicy
	policy.recordWrite(time.Minute, false, pagestore.DeviceReads{Count: 1000, Duration: time.Second})
	if policy.probes.isActive(time.Minute) {
		t.Error("1,000 device reads in the minute before the first write started probes, expected none")
	}
}
