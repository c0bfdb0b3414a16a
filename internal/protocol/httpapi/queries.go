package httpapi

import (
	"net/http"

	"quorate/api"
	"quorate/internal/service"
)

func buildQueryRoutes(queries service.Queries) []route {
	return []route{
		{http.MethodGet, "/cluster/queries", api.RoleMonitor, newReportHandler(queries.ListRunningQueries)},
		{http.MethodDelete, "/cluster/queries", api.RoleAdmin, newCancelHandler(queries.CancelQuery)},
		{http.MethodGet, "/cluster/queries/slow", api.RoleMonitor, newReportHandler(queries.ListSlowQueries)},
		{http.MethodGet, "/cluster/queries/stats", api.RoleMonitor, newReportHandler(queries.ListQueryStatistics)},
	}
}
