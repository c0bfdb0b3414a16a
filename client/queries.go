package client

import (
	"context"
	"net/http"
	"net/url"

	"quorate/api"
)

// ListRunningQueries returns the requests and open transactions of all members, oldest first.
func (c *Client) ListRunningQueries(ctx context.Context) (api.QueryReport[api.Query], error) {
	return fetchDocument[api.QueryReport[api.Query]](ctx, c, &call{method: http.MethodGet, path: "/cluster/queries"})
}

// ListSlowQueries returns the recent slow requests of all members, newest first.
func (c *Client) ListSlowQueries(ctx context.Context) (api.QueryReport[api.Query], error) {
	return fetchDocument[api.QueryReport[api.Query]](ctx, c, &call{method: http.MethodGet, path: "/cluster/queries/slow"})
}

// ListQueryStatistics returns the totals of each normalized statement since the members started.
func (c *Client) ListQueryStatistics(ctx context.Context) (api.QueryReport[api.QueryStatistics], error) {
	return fetchDocument[api.QueryReport[api.QueryStatistics]](ctx, c, &call{method: http.MethodGet, path: "/cluster/queries/stats"})
}

// CancelQuery cancels the request, or rolls back the transaction, that ListRunningQueries calls queryID.
func (c *Client) CancelQuery(ctx context.Context, queryID string) error {
	return c.sendChange(ctx, http.MethodDelete, "/cluster/queries?id="+url.QueryEscape(queryID), struct{}{})
}
