package httpapi

import (
	"context"
	"net/http"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/node/service"
)

func buildQueryRoutes(queries service.Queries) []route {
	cancelQuery := func(ctx context.Context, request *fasthttp.RequestCtx, _ *urlParameters) (any, error) {
		return struct{}{}, queries.CancelQuery(ctx, string(request.QueryArgs().Peek("id")))
	}
	return []route{
		{http.MethodGet, "/cluster/queries", api.RoleMonitor, newReportHandler(queries.ListRunningQueries)},
		{http.MethodDelete, "/cluster/queries", api.RoleAdmin, newDocumentHandler(cancelQuery)},
		{http.MethodGet, "/cluster/queries/slow", api.RoleMonitor, newReportHandler(queries.ListSlowQueries)},
		{http.MethodGet, "/cluster/queries/stats", api.RoleMonitor, newReportHandler(queries.ListQueryStatistics)},
	}
}
