package service

import (
	"context"

	"quorate/api"
)

// Jobs reports and cancels the long operations of the leader.
type Jobs interface {
	// ListJobs returns the jobs, oldest first.
	ListJobs(ctx context.Context) ([]api.Job, error)
	// ListEndedJobs returns the latest jobs that ended on the leader, newest first.
	ListEndedJobs(ctx context.Context) ([]api.EndedJob, error)
	// CancelJob returns once the job has ended. A job that was about to commit may still do so.
	CancelJob(ctx context.Context, jobID string) error
	// ResumeJob continues a paused batched statement, and does not wait for its end.
	ResumeJob(ctx context.Context, jobID string) error
	// ListRetentions returns the state of each table whose rows expire.
	ListRetentions(ctx context.Context) ([]api.Retention, error)
}
