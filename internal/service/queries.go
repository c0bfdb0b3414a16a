package service

import (
	"context"
	"encoding/json"

	"quorate/api"
)

// Queries reports and cancels the statements of the whole cluster.
type Queries interface {
	// ListRunningQueries sorts the oldest first.
	ListRunningQueries(ctx context.Context) (api.QueryReport[api.Query], error)
	// ListSlowQueries sorts the most recently started first.
	ListSlowQueries(ctx context.Context) (api.QueryReport[api.Query], error)
	// ListQueryStatistics sorts the largest total time first.
	ListQueryStatistics(ctx context.Context) (api.QueryReport[api.QueryStatistics], error)
	// CancelQuery does not wait for the query to end. A write that has already run still commits.
	CancelQuery(ctx context.Context, queryID string) error
}

// MemberReply is the answer of one member to a broadcast.
type MemberReply struct {
	NodeID string
	Body   json.RawMessage
	Err    error
}

// Broadcaster sends a request to every member of the node's latest view, and to the node itself.
type Broadcaster interface {
	// SetBroadcastHandler must be called before the node runs.
	SetBroadcastHandler(handler RelayHandler)
	Broadcast(ctx context.Context, request json.RawMessage) []MemberReply
}
