package generator

import (
	"runtime"
	"runtime/debug"
)

// heapHeadroomBytes holds the garbage of several thousand handshakes.
const heapHeadroomBytes = 512 << 20

// postponeCollections keeps the handshakes after a fault from starting a garbage collection. That would delay every
// connection, which it does not if the clients are separate processes.
func postponeCollections() (previousPercent int) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return debug.SetGCPercent(max(int(100*heapHeadroomBytes/statistics.HeapAlloc), 100))
}
