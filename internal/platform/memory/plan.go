package memory

import "fmt"

const (
	// programBytes covers the executable and what else neither the Go runtime nor a budget counts.
	programBytes = 48 << 20
	// baseHeapBytes covers the log's tail, peer queues and caches. Connections get an eighth of the total.
	baseHeapBytes, connectionShare = 80 << 20, 8
	// connectionBytes is the memory of one connection of each protocol.
	connectionBytes    = 32 << 10
	writerReserveBytes = 32 << 20
	minRequestBytes    = 2 * writerReserveBytes
	// By default, requests get two thirds of the remaining memory up to this size, and a tenth of the rest.
	ampleRequestBytes = 1 << 30
	// The Go runtime's limit is soft: large allocations pass it until a collection has ended. It is therefore
	// lower than the plan by a tenth of the total, up to maxOvershootBytes.
	overshootShare, maxOvershootBytes = 10, 1 << 30
)

// Plan divides the memory of a node.
type Plan struct {
	TotalBytes, CacheBytes, RequestBytes int64
	// ConnectionCount limits the client connections of each protocol.
	ConnectionCount int
	heapBytes       int64
}

// NewPlan divides totalBytes, of which fixedBytes are already spoken for. A cacheBytes of 0 selects the default.
func NewPlan(totalBytes, fixedBytes, cacheBytes int64) (Plan, error) {
	plan := Plan{
		TotalBytes: totalBytes, CacheBytes: cacheBytes, ConnectionCount: int(totalBytes / connectionShare / connectionBytes),
		heapBytes: baseHeapBytes + totalBytes/connectionShare,
	}
	remainingBytes := totalBytes - fixedBytes - programBytes - plan.heapBytes
	if cacheBytes == 0 {
		plan.CacheBytes = remainingBytes - min(remainingBytes*2/3, ampleRequestBytes+remainingBytes/10)
	}
	plan.RequestBytes = remainingBytes - plan.CacheBytes
	if plan.RequestBytes < minRequestBytes {
		return plan, fmt.Errorf("%d MiB of memory leave %d MiB for requests, expected at least %d", totalBytes>>20, plan.RequestBytes>>20, minRequestBytes>>20)
	}
	return plan, nil
}

// Apply sets the budgets and the Go runtime's memory limit. It must precede every reservation.
func (p Plan) Apply() {
	Requests.limitBytes, Writer.limitBytes = p.RequestBytes-writerReserveBytes, p.RequestBytes
	mapped.sharedBytes = p.RequestBytes + p.heapBytes - min(p.TotalBytes/overshootShare, maxOvershootBytes)
	mapped.allowedBytes.Store(-1)
	RecordMapping(0)
}
