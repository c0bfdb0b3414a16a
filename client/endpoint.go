package client

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// initialResponseBound stands in for the response time of a node that has not answered yet.
const initialResponseBound = 100 * time.Millisecond

const (
	// A node is slow if its typical response takes slowRatio times that of the fastest, plus slowMargin.
	slowRatio  = 2
	slowMargin = 5 * time.Millisecond
	// It also is for avoidanceTime after it has closed a connection, which exceeds the time between a slow node's requests to leave.
	avoidanceTime = 20 * time.Second
	// A slow node gets one in slowTurnCount of its turns, so that the client notices its recovery.
	slowTurnCount = 100
)

// endpoint is one node URL and what the client has observed there.
type endpoint struct {
	url string
	// isListed marks an element of Options.URLs, as opposed to an address that a node has named.
	isListed bool
	// isSuspect is set from a failure until a readiness check succeeds.
	isSuspect atomic.Bool
	// responseCount counts all responses, so that a waiting request can tell that the node is running.
	responseCount  atomic.Uint64
	readinessCheck backgroundTask
	// typicalResponseTime approaches the median, which a long statement hardly moves. It is 0 before the first response.
	typicalResponseTime atomic.Int64
	// avoidedUntil is nil unless the node has asked the client to leave.
	avoidedUntil atomic.Pointer[time.Time]
	// skippedTurnCount is guarded by router.mutex.
	skippedTurnCount int

	mutex sync.Mutex
	// The moving averages of the response time and of its deviation, as in RFC 6298.
	meanResponseTime, responseTimeDeviation time.Duration
}

func (e *endpoint) recordResponseTime(sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	typical := cmp.Or(e.typicalResponseTime.Load(), int64(sample))
	e.typicalResponseTime.Store(min(max(int64(sample), typical*2/3), typical*3/2))
	if e.meanResponseTime == 0 {
		e.meanResponseTime, e.responseTimeDeviation = sample, sample/2
		return
	}
	e.responseTimeDeviation += ((sample - e.meanResponseTime).Abs() - e.responseTimeDeviation) / 4
	e.meanResponseTime += (sample - e.meanResponseTime) / 8
}

func (e *endpoint) recordRequestToLeave() { e.avoidedUntil.Store(new(time.Now().Add(avoidanceTime))) }

func (e *endpoint) isAvoided() bool {
	until := e.avoidedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// getResponseBound returns a time within which the node answers almost every short request.
func (e *endpoint) getResponseBound() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.meanResponseTime == 0 {
		return initialResponseBound
	}
	return e.meanResponseTime + 4*e.responseTimeDeviation
}

// backgroundTask limits the rate of work that requests trigger, so that an idle Client has no goroutine.
type backgroundTask struct {
	lastStart atomic.Pointer[time.Time]
}

// claimIfDue reports whether the caller should start the task. It does so at most once in each interval.
func (t *backgroundTask) claimIfDue(interval time.Duration) bool {
	lastStart := t.lastStart.Load()
	return (lastStart == nil || time.Since(*lastStart) >= interval) && t.lastStart.CompareAndSwap(lastStart, new(time.Now()))
}
