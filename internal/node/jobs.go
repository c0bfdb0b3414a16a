package node

import (
	"context"

	"quorate/api"
)

var (
	callListJobs = registerLeaderMethod("list-jobs", idempotent, func(n *Node, _ context.Context, _ none) ([]api.Job, error) {
		return n.machine.Jobs.ListJobs()
	})
	callListEndedJobs = registerLeaderMethod("list-ended-jobs", idempotent, func(n *Node, _ context.Context, _ none) ([]api.EndedJob, error) {
		return n.machine.Jobs.ListEndedJobs(), nil
	})
	callCancelJob = registerLeaderMethod("cancel-job", idempotent, func(n *Node, ctx context.Context, jobID string) (none, error) {
		return none{}, n.machine.Jobs.CancelJob(ctx, jobID)
	})
)

// ListJobs implements service.Jobs.
func (n *Node) ListJobs(ctx context.Context) ([]api.Job, error) {
	return callListJobs(&n.router, ctx, none{})
}

// ListEndedJobs implements service.Jobs.
func (n *Node) ListEndedJobs(ctx context.Context) ([]api.EndedJob, error) {
	if !n.UsesRelease040() {
		return nil, nil
	}
	return callListEndedJobs(&n.router, ctx, none{})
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
