package client

import (
	"context"
	"net/http"
	"net/url"

	"quorate/api"
)

// ListJobs returns the long operations that are in progress, oldest first. api.GetJobID gives the ID of
// the job for a Request.IdempotencyKey.
func (c *Client) ListJobs(ctx context.Context) ([]api.Job, error) {
	return fetchDocument[[]api.Job](ctx, c, &call{method: http.MethodGet, path: "/cluster/jobs"})
}

// CancelJob returns once the job with jobID has ended.
func (c *Client) CancelJob(ctx context.Context, jobID string) error {
	return c.sendChange(ctx, http.MethodDelete, "/cluster/jobs?id="+url.QueryEscape(jobID), struct{}{})
}

// ResumeJob continues the paused batched statement with jobID, and does not wait for its end.
func (c *Client) ResumeJob(ctx context.Context, jobID string) error {
	return c.sendChange(ctx, http.MethodPost, "/cluster/jobs/resume?id="+url.QueryEscape(jobID), struct{}{})
}

// ListRetentions returns the state of each table whose rows expire.
func (c *Client) ListRetentions(ctx context.Context) ([]api.Retention, error) {
	return fetchDocument[[]api.Retention](ctx, c, &call{method: http.MethodGet, path: "/cluster/retention"})
}
