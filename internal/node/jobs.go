package node

import (
	"context"

	"quorate/api"
	"quorate/internal/node/router"
)

// jobAdministration implements service.Jobs.
type jobAdministration struct {
	*subsystems
	calls struct {
		listJobs      router.LeaderCall[none, []api.Job]
		listEndedJobs router.LeaderCall[none, []api.EndedJob]
		cancelJob     router.LeaderCall[string, none]
	}
}

func (j *jobAdministration) registerMethods() {
	j.calls.listJobs = router.RegisterLeaderMethod(j.router, "list-jobs", router.Idempotent, func(context.Context, none) ([]api.Job, error) {
		return j.machine.Jobs.ListJobs()
	})
	j.calls.listEndedJobs = router.RegisterLeaderMethod(j.router, "list-ended-jobs", router.Idempotent, func(context.Context, none) ([]api.EndedJob, error) {
		return j.machine.Jobs.ListEndedJobs(), nil
	})
	j.calls.cancelJob = router.RegisterLeaderMethod(j.router, "cancel-job", router.Idempotent, func(ctx context.Context, jobID string) (none, error) {
		return none{}, j.machine.Jobs.CancelJob(ctx, jobID)
	})
}

// ListJobs implements service.Jobs.
func (j *jobAdministration) ListJobs(ctx context.Context) ([]api.Job, error) {
	return j.calls.listJobs(ctx, none{})
}

// ListEndedJobs implements service.Jobs.
func (j *jobAdministration) ListEndedJobs(ctx context.Context) ([]api.EndedJob, error) {
	return j.calls.listEndedJobs(ctx, none{})
}

// CancelJob implements service.Jobs.
func (j *jobAdministration) CancelJob(ctx context.Context, jobID string) error {
	_, err := j.calls.cancelJob(ctx, jobID)
	return err
}

// ListLocalJobs returns the jobs that this node runs as the leader. It needs no quorum.
func (j *jobAdministration) ListLocalJobs() ([]api.Job, error) {
	if !j.IsLeader() {
		return nil, nil
	}
	return j.machine.Jobs.ListJobs()
}
