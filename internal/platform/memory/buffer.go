package memory

import (
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"
)

const (
	// minTrackedBytes is the size below which the connection limit bounds the buffers.
	minTrackedBytes = 64 << 10
	// minCollectionInterval keeps a stream of refused requests from running the collector constantly.
	minCollectionInterval = 20 * time.Millisecond
)

type trackedBuffer struct {
	array     weak.Pointer[byte]
	sizeBytes int64
}

var buffers struct {
	sync.Mutex
	tracked     []trackedBuffer
	collectedAt time.Time
}

// GrowBuffer is like slices.Grow. It reserves the capacity of a large result in Requests for as long as
// the result is reachable, which suits a buffer that has no single owner. After ErrExhausted, buffer
// is unchanged.
func GrowBuffer(buffer []byte, length int) ([]byte, error) {
	if len(buffer)+length <= max(cap(buffer), minTrackedBytes) {
		return slices.Grow(buffer, length), nil
	}
	capacity := len(buffer) + max(length, len(buffer)/2)
	if !Requests.TryAcquire(int64(capacity)) {
		return buffer, ErrExhausted
	}
	array := make([]byte, capacity)
	runtime.AddCleanup(&array[0], func(struct{}) { releaseUnreachableBuffers() }, struct{}{})
	buffers.Lock()
	defer buffers.Unlock()
	buffers.tracked = append(buffers.tracked, trackedBuffer{weak.Make(&array[0]), int64(capacity)})
	return append(array[:0], buffer...), nil
}

func releaseUnreachableBuffers() {
	buffers.Lock()
	defer buffers.Unlock()
	buffers.tracked = slices.DeleteFunc(buffers.tracked, func(buffer trackedBuffer) bool {
		isUnreachable := buffer.array.Value() == nil
		if isUnreachable {
			Requests.Release(buffer.sizeBytes)
		}
		return isUnreachable
	})
}

// collectBuffers releases the buffers that are garbage, and reports whether there may have been any.
func collectBuffers() bool {
	defer releaseUnreachableBuffers()
	buffers.Lock()
	defer buffers.Unlock()
	if len(buffers.tracked) > 0 && time.Since(buffers.collectedAt) > minCollectionInterval {
		runtime.GC()
		buffers.collectedAt = time.Now()
	}
	return !buffers.collectedAt.IsZero()
}
