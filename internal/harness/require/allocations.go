package require

import (
	"slices"
	"testing"
)

// CountAllocations returns the allocations of one call of run. testing.AllocsPerRun also counts those of other goroutines, so this
// takes the median of many short batches.
func CountAllocations(run func()) float64 {
	const batchCount, runsPerBatch = 101, 10
	counts := make([]float64, batchCount)
	for index := range counts {
		counts[index] = testing.AllocsPerRun(runsPerBatch, run)
	}
	slices.Sort(counts)
	return counts[batchCount/2]
}
