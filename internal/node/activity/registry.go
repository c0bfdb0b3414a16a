// Package activity wraps a service.Database and records the statements that pass through it: those
// that are running, the slow ones, and totals for each normalized statement.
//
// A request locks only one randomly chosen shard, and does not allocate if its client has a Cancel function.
package activity

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"quorate/api"
	"quorate/internal/node/traffic"
	"quorate/internal/query"
	"quorate/internal/service"
)

// Options configure a Registry.
type Options struct {
	NodeID string
	// RecordCall, if set, is called at the end of each request and of each call of a transaction.
	RecordCall func(traffic.Call)
	// SlowThreshold is the duration from which a request is logged. 0 logs none.
	SlowThreshold time.Duration
	// LogsLiterals writes SQL to the log as it was received. Parameters are never written.
	LogsLiterals bool
	// GetLongWrite returns the normalized first statement of a long write that occupies this node's writer, or "".
	GetLongWrite func() string
	// ListJobs returns the writes that run beside this node's writer.
	ListJobs func() ([]api.Job, error)
	Logger   *slog.Logger
}

// Registry is a service.Node that also implements service.Queries.
type Registry struct {
	service.Node
	options     Options
	broadcaster service.Broadcaster
	shards      [shardCount]shard
	slowLog     slowLog
}

// NewRegistry wraps node, and answers the broadcasts of the other members' registries.
func NewRegistry(node service.Node, broadcaster service.Broadcaster, options Options) *Registry {
	r := &Registry{Node: node, options: options, broadcaster: broadcaster, slowLog: newSlowLog()}
	// A random start keeps an ID from before a restart from naming another query.
	firstNumber := uint64(rand.Uint32()) * shardCount
	for index := range r.shards {
		r.shards[index].nextNumber = firstNumber + uint64(index)
	}
	broadcaster.SetBroadcastHandler(r.handleBroadcast)
	return r
}

// Query implements service.Database.
func (r *Registry) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	e := r.addEntry()
	ctx = e.beginCall(ctx, api.WaitExecution, request.Statements, results)
	err := r.Node.Query(ctx, request, e)
	e.endCall(err)
	e.remove()
	return err
}

// Execute implements service.Database.
func (r *Registry) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	e := r.addEntry()
	ctx = e.beginCall(ctx, api.WaitCommit, request.Statements, results)
	index, err := r.Node.Execute(ctx, request, e)
	e.endCall(err)
	e.remove()
	return index, err
}
