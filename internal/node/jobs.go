package node

import (
	"context"

	"quorate/api"
)

var (
	callListJobs = registerLeaderMethod("list-jobs", idempotent, func(n *Node, _ context.Context, _ none) ([]api.Job, error) {
		return n.machine.Jobs.ListJobs()
	})
	callCancelJob = registerLeaderMethod("cancel-job", idempotent, func(n *Node, ctx context.Context, jobID string) (none, error) {
		return none{}, n.machine.Jobs.CancelJob(ctx, jobID)
	})
)

// ListJobs implements service.Jobs.
func (n *Node) ListJobs(ctx context.Context) ([]api.Job, error) {
	return callListJobs(&n.router, ctx, none{})
}

// CancelJob implements service.Jobs.
func (n *Node) CancelJob(ctx context.Context, jobID string) error {
	_, err := callCancelJob(&n.router, ctx, jobID)
	return err
}

// ListLocalJobs returns the jobs that this node runs as the leader. It needs no quorum.
func (n *Node) ListLocalJobs() ([]api.Job, error) {
	if !n.IsLeader() {
		return nil, nil
	}
	return n.machine.Jobs.ListJobs()
}
