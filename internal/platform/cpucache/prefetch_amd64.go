package cpucache

import "unsafe"

//go:noescape
func prefetchRange(address unsafe.Pointer, length uintptr)
