// Package cpucache hides the latency of main memory from the serial writer (journal/decisions/processor-cache.md).
package cpucache

import "unsafe"

// PrefetchBytes starts loading content into the processor's cache and does not wait for it.
func PrefetchBytes(content []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(content)), uintptr(len(content)))
}

// PrefetchValue is like PrefetchBytes for the memory of *value. It does not read it, so it cannot race.
func PrefetchValue[Value any](value *Value) {
	prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchBytesForWriting is like PrefetchBytes, and also removes content from other processors' caches.
func PrefetchBytesForWriting(content []byte) {
	prefetchRangeForWriting(unsafe.Pointer(unsafe.SliceData(content)), uintptr(len(content)))
}

// PrefetchValueForWriting is like PrefetchBytesForWriting for the memory of *value.
func PrefetchValueForWriting[Value any](value *Value) {
	prefetchRangeForWriting(unsafe.Pointer(value), unsafe.Sizeof(*value))
}
