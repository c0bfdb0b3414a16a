package generator

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/memory"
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

// prepareReconnections gives the process the memory and the descriptor table for replacing connectionCount connections at
// once. Separate clients need little of either, whereas growing them here stops every thread that dials.
func prepareReconnections(connectionCount int) {
	const bytesPerDial, dialsPerConnection = 32 << 10, 3
	memory.PopulatePages(make([]byte, min(connectionCount*dialsPerConnection*bytesPerDial, heapHeadroomBytes/2)))
	// If the limit on open files is lower, the table only grows later.
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, connectionCount*dialsPerConnection); err == nil {
		unix.Close(duplicate)
	}
}
