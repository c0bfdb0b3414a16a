package cpucache

import "unsafe"

//go:noescape
func prefetchRange(address unsafe.Pointer, length uintptr)

//go:noescape
func prefetchRangeForWriting(address unsafe.Pointer, length uintptr)
