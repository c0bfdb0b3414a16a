package memory

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestPopulatedPagesReturnToTheHeapWithoutACollection(t *testing.T) {
	const sizeBytes = 32 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	debug.FreeOSMemory()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	initialAllocatedBytes := samples[1].Value.Uint64()
	populateFreePages(sizeBytes)
	// The last goroutines may still be exiting.
	for deadline := time.Now().Add(time.Minute); samples[0].Value.Uint64() < sizeBytes*3/4; metrics.Read(samples) {
		if time.Now().After(deadline) {
			t.Fatalf("the heap has %d free resident bytes, expected about %d", samples[0].Value.Uint64(), sizeBytes)
		}
	}
	if allocatedBytes := samples[1].Value.Uint64() - initialAllocatedBytes; allocatedBytes > sizeBytes/8 {
		t.Errorf("the population allocated %d bytes of objects, expected its frames on the stack", allocatedBytes)
	}
}
