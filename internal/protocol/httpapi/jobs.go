package httpapi

import (
	"context"
	"net/http"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/service"
)

func buildJobRoutes(jobs service.Jobs) []route {
	return []route{
		{http.MethodGet, "/cluster/jobs", api.RoleMonitor, newListHandler(jobs.ListJobs)},
		{http.MethodGet, "/cluster/jobs/ended", api.RoleMonitor, newListHandler(jobs.ListEndedJobs)},
		{http.MethodDelete, "/cluster/jobs", api.RoleAdmin, newCancelHandler(jobs.CancelJob)},
		{http.MethodPost, "/cluster/jobs/resume", api.RoleAdmin, newCancelHandler(jobs.ResumeJob)},
		{http.MethodGet, "/cluster/retention", api.RoleMonitor, newListHandler(jobs.ListRetentions)},
	}
}

// newCancelHandler passes the URL parameter id to cancel and answers {}.
func newCancelHandler(cancel func(ctx context.Context, id string) error) handler {
	return newDocumentHandler(func(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
		return struct{}{}, cancel(ctx, string(request.QueryArgs().Peek("id")))
	})
}
