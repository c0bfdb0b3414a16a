package memory

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

var mapped struct {
	sizeBytes atomic.Int64
	// sharedBytes is the limit of the mapped memory and the Go runtime's together, or 0 before Plan.Apply.
	sharedBytes int64

	mutex sync.Mutex
	// allowedBytes is the part of sharedBytes that the Go runtime leaves free.
	allowedBytes atomic.Int64
}

// RecordMapping must precede the use of sizeBytes of variable memory outside the Go heap, and follow
// their release with a negative value. The heap makes room for them.
func RecordMapping(sizeBytes int64) {
	// Changing the runtime's limit stops the world, so the limit moves in large steps.
	totalBytes, stepBytes := mapped.sizeBytes.Add(sizeBytes), mapped.sharedBytes/16
	if allowedBytes := mapped.allowedBytes.Load(); stepBytes == 0 || totalBytes <= allowedBytes && totalBytes > allowedBytes-2*stepBytes {
		return
	}
	mapped.mutex.Lock()
	defer mapped.mutex.Unlock()
	allowedBytes := mapped.sizeBytes.Load() + stepBytes
	limitBytes := max(mapped.sharedBytes-allowedBytes, stepBytes)
	debug.SetMemoryLimit(limitBytes)
	if measureRuntimeBytes() > limitBytes {
		debug.FreeOSMemory()
	}
	mapped.allowedBytes.Store(allowedBytes)
}

func measureRuntimeBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
