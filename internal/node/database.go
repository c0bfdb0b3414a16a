package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/sql/query"
	"quorate/internal/sql/writer"
)

// Query implements service.Database.
func (r *router) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	n, startTime := r.node, time.Now()
	request, results = requoteNames(request, results)
	ctx = n.waitBeforeIntegrityCheck(ctx, request)
	guarded := guardedResultsPool.Get().(*guardedResults)
	*guarded = guardedResults{ResultWriter: results, node: n}
	err := r.route(ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
		if guarded.term = 0; leader != nil {
			err = leader.Query(ctx, request, guarded)
		} else if err = n.confirmRead(ctx, state); err == nil {
			guarded.term = state.Term
			if err = n.machine.Readers.Query(ctx, request, guarded); err != nil && !guarded.hasWriterFailed {
				err = n.classifyReadError(err)
			}
		}
		return !guarded.hasStarted, err
	})
	*guarded = guardedResults{}
	guardedResultsPool.Put(guarded)
	n.traffic.reads.record(time.Since(startTime), err)
	return err
}

// Describe implements service.Database.
func (r *router) Describe(ctx context.Context, sql string) (description *query.Description, err error) {
	err = r.route(ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
		if leader != nil {
			description, err = leader.Describe(ctx, sql)
		} else if err = r.node.confirmRead(ctx, state); err == nil {
			description, err = r.node.machine.Readers.Describe(ctx, sql)
			err = cmp.Or(r.node.checkTerm(state.Term), r.node.classifyReadError(err))
		}
		return true, err
	})
	return description, err
}

// Execute implements service.Database.
func (r *router) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (index uint64, err error) {
	n, startTime := r.node, time.Now()
	request, results = requoteNames(request, results)
	if request.Batched { // The key finds the job again on the next leader.
		request = ensureIdempotencyKey(request)
	}
	err = r.routeIdempotent(ctx, func(_ *replicator.State, leader *forward.Client) (isRetryable bool, err error) {
		sinceIndex := n.getMinNextIndex()
		if leader == nil {
			var result writer.Result
			if result, err = n.executeLocally(ctx, request, startTime); err == nil {
				index = result.Index
				return false, query.Replay(result.Records, results)
			}
		} else {
			request = ensureIdempotencyKey(request)
			guarded := &guardedResults{ResultWriter: results}
			if index, err = leader.Execute(ctx, request, guarded); err == nil || guarded.hasStarted {
				return false, err
			}
		}
		if query.GetClass(err) != query.ClassOutcomeUnknown {
			return true, err
		}
		request = markAsRetry(request, sinceIndex)
		return request.IdempotencyKey != "", err
	})
	n.traffic.writes.record(time.Since(startTime), err)
	return index, err
}

// ensureIdempotencyKey lets a member resend a forwarded write when the leader dies before it answers.
func ensureIdempotencyKey(request *query.Request) *query.Request {
	if request.IdempotencyKey != "" {
		return request
	}
	keyed := *request
	keyed.IdempotencyKey = rand.Text()
	return &keyed
}

func (n *Node) executeLocally(ctx context.Context, request *query.Request, now time.Time) (writer.Result, error) {
	if err := n.checkRetryIndex(request.RetrySinceIndex); err != nil {
		return writer.Result{}, err
	}
	command := writer.NewCommand(request, now)
	return n.machine.Writer.Execute(ctx, &command)
}
