package client

import (
	"context"
	"net/http"
	"time"

	"quorate/api"
)

// commitLifetime is how long an observed commit index is reused. An older index is as safe, but
// shortens the period in which a retry can resolve an unknown outcome.
const commitLifetime = 5 * time.Second

// observedCommit is a log index that had committed at observedAt.
type observedCommit struct {
	index      uint64
	observedAt time.Time
}

func (c *Client) recordCommit(index uint64) {
	c.lastCommit.Store(&observedCommit{index: index, observedAt: time.Now()})
}

// sendTrackedAttempt is sendAttempt, and sets call.retrySinceIndex at the first unknown outcome of
// a write with an idempotency key.
func (c *Client) sendTrackedAttempt(ctx context.Context, nodeURL string, call *call) *Error {
	if call.idempotencyKey == "" || !call.changesState || call.retrySinceIndex > 0 {
		return c.sendAttempt(ctx, nodeURL, call)
	}
	if failure := c.refreshCommit(ctx, nodeURL); failure != nil {
		return failure
	}
	sinceIndex := max(c.lastCommit.Load().index, 1)
	failure := c.sendAttempt(ctx, nodeURL, call)
	if failure != nil && failure.Class == ClassOutcomeUnknown {
		call.retrySinceIndex = sinceIndex
	}
	return failure
}

// refreshCommit reads the commit index from the node at nodeURL unless a recent one is known. It
// ignores a permanent failure, such as that of a proxy that does not expose /status.
func (c *Client) refreshCommit(ctx context.Context, nodeURL string) *Error {
	if c.options.DisableRetries || time.Since(c.lastCommit.Load().observedAt) < commitLifetime {
		return nil
	}
	var status api.Status
	failure := c.sendAttempt(ctx, nodeURL, &call{method: http.MethodGet, path: "/status", readResponse: newDocumentReader(&status)})
	switch {
	case failure == nil && status.Ready:
		c.recordCommit(status.CommitIndex)
	case failure == nil: // The node may be far behind, so the next attempt asks again.
		c.lastCommit.Store(&observedCommit{index: status.CommitIndex})
	case failure.isTransient():
		return failure
	}
	return nil
}
