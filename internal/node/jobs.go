package node

import (
	"context"

	"quorate/api"
)

// ListJobs implements service.Jobs.
func (n *Node) ListJobs(ctx context.Context) ([]api.Job, error) {
	return n.methods.listJobs(ctx, none{})
}

// ListEndedJobs implements service.Jobs.
func (n *Node) ListEndedJobs(ctx context.Context) ([]api.EndedJob, error) {
	return n.methods.listEndedJobs(ctx, none{})
}

// CancelJob implements service.Jobs.
func (n *Node) CancelJob(ctx context.Context, jobID string) error {
	_, err := n.methods.cancelJob(ctx, jobID)
	return err
}

// ListLocalJobs returns the jobs that this node runs as the leader. It needs no quorum.
func (n *Node) ListLocalJobs() ([]api.Job, error) {
	if !n.IsLeader() {
		return nil, nil
	}
	return n.machine.Jobs.ListJobs()
}
