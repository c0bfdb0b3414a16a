package client

import (
	"cmp"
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

// sendTrackedAttempt is sendAttempt, and bounds the log index of a write with an idempotency key. The
// first attempt needs the bound too, because a paused node can run it long after its retry.
func (c *Client) sendTrackedAttempt(ctx context.Context, node *endpoint, call *call) *Error {
	if call.idempotencyKey == "" || !call.changesState || call.isResumed {
		return c.sendAttempt(ctx, node, call)
	}
	if failure := c.refreshCommit(ctx, node); failure != nil {
		return failure
	}
	commit, retrySinceIndex := c.lastCommit.Load(), call.retrySinceIndex
	sinceIndex := max(commit.index, 1)
	if !c.options.DisableRetries && commit.index > 0 {
		// The commit index decreases if the cluster has been created again.
		call.retrySinceIndex = min(cmp.Or(retrySinceIndex, sinceIndex), sinceIndex)
	}
	startTime := time.Now()
	failure := c.sendAttempt(ctx, node, call)
	if failure != nil && retrySinceIndex == 0 && time.Since(startTime) < commitLifetime && c.keys.reviewFirstRefusal(call, failure) {
		c.lastCommit.CompareAndSwap(commit, &observedCommit{})
		if !call.hasRenewedMark {
			failure = newError(ClassUnavailable, "not executed: the cluster refused the idempotency key or its mark, log index %d", sinceIndex)
		}
		call.retrySinceIndex = 0
		return failure
	}
	if failure != nil && failure.Class == ClassOutcomeUnknown {
		retrySinceIndex = cmp.Or(call.retrySinceIndex, sinceIndex)
		call.markedClusterID = cmp.Or(call.markedClusterID, call.sentClusterID)
	}
	call.retrySinceIndex = retrySinceIndex
	return failure
}

// refreshCommit reads the commit index from node unless a recent one is known.
func (c *Client) refreshCommit(ctx context.Context, node *endpoint) *Error {
	if c.options.DisableRetries || time.Since(c.lastCommit.Load().observedAt) < commitLifetime {
		return nil
	}
	var status api.Status
	failure := c.sendAttempt(ctx, node, &call{method: http.MethodGet, path: "/status", readResponse: newDocumentReader(&status)})
	if failure == nil { // The status names the cluster even if a proxy removes the headers.
		if err := c.recordCluster(clusterIdentity{id: status.ClusterID, name: status.ClusterName}); err != nil {
			return newError(ClassUnavailable, "%s: %w", node.url, err)
		}
	}
	switch {
	case failure == nil && status.Ready:
		c.recordCommit(status.CommitIndex)
	case failure == nil: // The node may be far behind, so the next attempt asks again.
		c.lastCommit.Store(&observedCommit{index: status.CommitIndex})
	case failure.isTransient():
		return failure
	default: // A proxy does not expose /status.
		return c.refreshCommitByWrite(ctx, node)
	}
	return nil
}

// refreshCommitByWrite takes the commit index from a write that changes nothing. It ignores a permanent
// failure, which the caller's own write reports.
func (c *Client) refreshCommitByWrite(ctx context.Context, node *endpoint) *Error {
	var response struct {
		Index uint64 `json:"raft_index"`
	}
	failure := c.sendAttempt(ctx, node, &call{
		method: http.MethodPost, path: pathsByMode[ModeWrite] + "?raft_index&errors=v2", body: []byte(`["SELECT 1"]`),
		readResponse: newDocumentReader(&response),
	})
	switch {
	case failure == nil && response.Index > 0:
		c.recordCommit(response.Index)
	case failure != nil && failure.isTransient():
		return newError(ClassUnavailable, "not executed: get the commit index from %s: %v", node.url, failure)
	}
	return nil
}
