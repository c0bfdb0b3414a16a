package memory

import (
	"context"
	"runtime/metrics"
	"time"

	"quorate/internal/platform/timeutil"
)

// These values populate up to 128 MiB in a second.
const (
	heapPopulationStepBytes = 256 << 10
	heapPopulationInterval  = 2 * time.Millisecond
)

var discardedAllocation []byte

// PopulateHeap allocates and touches garbage until the next collection, or until ctx ends. The heap then has the
// size that it would reach under load, and later allocations take no page fault.
func PopulateHeap(ctx context.Context) {
	cycles := []metrics.Sample{{Name: "/gc/cycles/automatic:gc-cycles"}}
	metrics.Read(cycles)
	for initialCount := cycles[0].Value.Uint64(); cycles[0].Value.Uint64() == initialCount && timeutil.Sleep(ctx, heapPopulationInterval); metrics.Read(cycles) {
		discardedAllocation = make([]byte, heapPopulationStepBytes)
		PopulatePages(discardedAllocation)
	}
}
