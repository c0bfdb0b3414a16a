package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	// heapReserveBytes holds the stacks and buffers of about 2,000 new connections. It takes at most
	// one in limitBytesPerReserveByte of the runtime's memory limit.
	heapReserveBytes, limitBytesPerReserveByte = 96 << 20, 16
	heapReserveInterval                        = 250 * time.Millisecond
	// A process that allocates less in one interval is idle, and lets the runtime release its free memory.
	minBusyAllocatedBytes = 512 << 10
	// A frame of stackFrameBytes makes the runtime allocate a stack of stackBytes.
	stackBytes, stackFrameBytes = 64 << 10, 60 << 10
)

// MaintainHeapReserve keeps free, resident pages in the Go heap of a busy process, until ctx ends. The runtime touches
// new pages while it holds its own locks and ours, and on a virtual machine each touch takes about 20 µs.
// journal/decisions/standard-tail.md has the figures.
func MaintainHeapReserve(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for previousBytes := uint64(0); timeutil.Sleep(ctx, heapReserveInterval); previousBytes = samples[0].Value.Uint64() {
		metrics.Read(samples)
		reserveBytes := min(heapReserveBytes, debug.SetMemoryLimit(-1)/limitBytesPerReserveByte)
		isBusy, freeBytes := samples[0].Value.Uint64()-previousBytes >= minBusyAllocatedBytes, int64(samples[1].Value.Uint64())
		if isBusy && freeBytes < reserveBytes*3/4 {
			populateFreePages(reserveBytes)
		}
	}
}

// populateFreePages touches the next sizeBytes that the heap will use. It takes them as stacks, because those
// return to the heap without a garbage collection.
func populateFreePages(sizeBytes int64) {
	if sizeBytes < stackBytes {
		return
	}
	done := make(chan struct{})
	go func() {
		touchStack()
		populateFreePages(sizeBytes - stackBytes)
		close(done)
	}()
	<-done
}

//go:noinline
func touchStack() {
	var frame [stackFrameBytes]byte
	PopulatePages(frame[:])
}
