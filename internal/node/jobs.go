package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/api"
	"quorate/internal/node/router"
)

// jobAdministration implements service.Jobs.
type jobAdministration struct {
	*subsystems
	calls struct {
		listJobs       router.LeaderCall[none, []api.Job]
		listEndedJobs  router.LeaderCall[none, []api.EndedJob]
		cancelJob      router.LeaderCall[string, none]
		resumeJob      router.LeaderCall[string, none]
		listRetentions router.LeaderCall[none, []api.Retention]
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
	j.calls.resumeJob = router.RegisterLeaderMethod(j.router, "resume-job", router.Idempotent, func(_ context.Context, jobID string) (none, error) {
		return none{}, j.machine.Jobs.ResumeJob(jobID)
	})
	j.calls.listRetentions = router.RegisterLeaderMethod(j.router, "list-retentions", router.Idempotent, func(context.Context, none) ([]api.Retention, error) {
		return j.machine.Jobs.ListRetentions()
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

// ResumeJob implements service.Jobs.
func (j *jobAdministration) ResumeJob(ctx context.Context, jobID string) error {
	_, err := j.calls.resumeJob(ctx, jobID)
	return err
}

// ListRetentions implements service.Jobs.
func (j *jobAdministration) ListRetentions(ctx context.Context) ([]api.Retention, error) {
	return j.calls.listRetentions(ctx, none{})
}

// collectJobMetrics sends nothing unless the node leads.
func (j *jobAdministration) collectJobMetrics(metrics chan<- prometheus.Metric) {
	retentions, err := j.machine.Jobs.ListRetentions()
	if err != nil {
		return
	}
	var backlogCount, deletedCount, errorCount float64
	for _, retention := range retentions {
		if backlogCount, deletedCount = backlogCount+float64(retention.BacklogRows), deletedCount+float64(retention.DeletedRows); retention.Error != "" {
			errorCount++
		}
	}
	send := func(name string, kind prometheus.ValueType, value float64, help string) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, value)
	}
	send("expiry_backlog_rows", prometheus.GaugeValue, backlogCount, "Expired rows that are not deleted yet.")
	send("expired_rows_total", prometheus.CounterValue, deletedCount, "Expired rows that this leader has deleted.")
	send("expiry_errors", prometheus.GaugeValue, errorCount, "Tables in which expired rows cannot be deleted.")
	send("paused_jobs", prometheus.GaugeValue, float64(j.machine.Jobs.CountPausedJobs()), "Batched statements that are half done and paused.")
}

// ListLocalJobs returns the jobs that this node runs as the leader. It needs no quorum.
func (j *jobAdministration) ListLocalJobs() ([]api.Job, error) {
	if !j.IsLeader() {
		return nil, nil
	}
	return j.machine.Jobs.ListJobs()
}
