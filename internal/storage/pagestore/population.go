package pagestore

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"quorate/internal/platform/memory"
)

// The arena is populated in steps, ahead of its use.
const (
	populateStepFrames = memory.HugePageBytes / PageSize
	populateLeadSteps  = 8
	bucketBytes        = 4
	// Readers cache no page while maxPendingStepCount steps are unfinished, which leaves the rest of the lead to the writer.
	maxPendingStepCount = populateLeadSteps / 2
)

// arenaPopulation counts steps from the start of the arena. One goroutine runs while pendingCount is positive.
type arenaPopulation struct {
	requestedCount      int // Guarded by Store.mutex.
	pendingCount        atomic.Int32
	hasPopulatedBuckets atomic.Bool
}

func (c *cache) isPopulationBehindLocked() bool {
	return len(c.freeFrames) == 0 && c.population.requestedCount > populateLeadSteps && c.population.pendingCount.Load() >= maxPendingStepCount
}

// populateAheadLocked precedes the first use of each frame.
func (c *cache) populateAheadLocked() {
	p := &c.population
	for limit := min(int(c.touchedCount.Load())+(populateLeadSteps-1)*populateStepFrames, c.capacity); p.requestedCount*populateStepFrames < limit; p.requestedCount++ {
		if p.pendingCount.Add(1) == 1 {
			go c.populateSteps(p.requestedCount)
		}
	}
}

func (c *cache) populateSteps(step int) {
	// A lookup maps the shared zero page to a new bucket. Replacing that, under Store.mutex, interrupts every processor
	// of the process and waits for the slowest. A small database does not get this far, and keeps the memory.
	defer func() {
		if step*memory.HugePageBytes >= 2*bucketBytes*len(c.buckets) && !c.population.hasPopulatedBuckets.Swap(true) {
			memory.PopulatePages(unsafe.Slice((*byte)(unsafe.Pointer(&c.buckets[0])), bucketBytes*len(c.buckets)))
		}
	}()
	for isPending := true; isPending; step++ {
		end := min((step+1)*populateStepFrames, c.capacity) * PageSize
		memory.PopulatePages(c.arena[step*memory.HugePageBytes : end])
		isPending = c.population.pendingCount.Add(-1) > 0
	}
	runtime.KeepAlive(c)
}
