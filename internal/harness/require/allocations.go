package require

import (
	"runtime/debug"
	"slices"
	"testing"
)

// CountAllocations returns the allocations of one call of run. testing.AllocsPerRun also counts those of other goroutines, so this
// takes the median of many short batches.
//
// Under the race detector, sync.Pool drops a quarter of its items at random, and their replacements would count. The result
// is then that of the cheapest single call.
func CountAllocations(run func()) float64 {
	batchCount, runsPerBatch, rank := 101, 10, 50
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		batchCount, runsPerBatch, rank = 500, 1, 0
	}
	counts := make([]float64, batchCount)
	for index := range counts {
		counts[index] = testing.AllocsPerRun(runsPerBatch, run)
	}
	slices.Sort(counts)
	return counts[rank]
}
