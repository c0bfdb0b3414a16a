package eventloop

import (
	"testing"
	"time"
)

func TestLimitEndsAtSaturationAndReturnsWithLowUsage(t *testing.T) {
	const windowSampleCount = int(usageWindow / sampleInterval)
	g, sample := governor{processorCount: 32, isLimited: true}, loadSample{}
	for _, phase := range []struct {
		name          string
		sampleCount   int
		runnableCount uint64
		usage         time.Duration
		expectedLimit bool
	}{
		{"short burst", saturatedSampleCount - 1, 500, 12, true},
		{"empty run queue", 1, 0, 8, true},
		{"second short burst", saturatedSampleCount - 1, 500, 12, true},
		{"saturation with stolen CPU time", 1, 500, 6, false},
		{"high usage with an empty run queue", 2 * windowSampleCount, 0, 15, false},
		{"part of a window of low usage", windowSampleCount - 1, 0, 9, false},
		{"whole window of low usage", 1, 0, 9, true},
		{"second saturation", saturatedSampleCount, 1, 12, false},
	} {
		for range phase.sampleCount {
			sample = loadSample{sample.takenAt.Add(sampleInterval), sample.cpuTime + phase.usage*sampleInterval, phase.runnableCount}
			g.observeLoad(sample)
		}
		if g.isLimited != phase.expectedLimit {
			t.Fatalf("after %s: isLimited = %v, expected %v", phase.name, g.isLimited, phase.expectedLimit)
		}
	}
}
