package node

import (
	"sync/atomic"
	"time"

	"quorate/internal/query"
)

var errLeaderUnreachable = query.NewError(query.ClassUnavailable, "not executed: this node cannot reach the leader; use another node")

// linkHealth detects forwarding connections that fail while the leader's heartbeats still arrive.
type linkHealth struct {
	isFailed atomic.Bool
	// failingSince is the start of the first report that failed after the last success, or zero. Only
	// exchangeReports uses it.
	failingSince time.Time
}

// observeReport takes the result of a report that started at requestedAt. One failure proves nothing,
// because this process may have been paused.
func (h *linkHealth) observeReport(requestedAt time.Time, hasFailed bool) {
	switch {
	case !hasFailed:
		h.failingSince = time.Time{}
		h.isFailed.Store(false)
	case h.failingSince.IsZero():
		h.failingSince = requestedAt
	default:
		h.isFailed.Store(time.Since(h.failingSince) >= reportLifetime)
	}
}

// isForwardingFailed reports whether no report has reached the current leader for reportLifetime.
func (n *Node) isForwardingFailed() bool {
	link := n.leaderLink.Load()
	return link != nil && link.health.isFailed.Load()
}
