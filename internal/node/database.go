package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/eventloop"
	"quorate/internal/sql/engine"
	"quorate/internal/sql/query"
)

// Query implements service.Database.
func (r *router) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	n, startTime := r.node, time.Now()
	request, results = requoteNames(request, results)
	guarded := guardedResultsPool.Get().(*guardedResults)
	*guarded = guardedResults{ResultWriter: results, node: n}
	err := r.route(ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
		if guarded.term = 0; leader != nil {
			err = leader.Query(ctx, request, guarded)
		} else if err = n.confirmRead(ctx, state); err == nil {
			guarded.term = state.Term
			if err = n.machine.Engine.Query(ctx, request, guarded); err != nil && !guarded.hasWriterFailed {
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
			description, err = r.node.machine.Engine.Describe(ctx, sql)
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
	err = r.routeIdempotent(ctx, func(_ *replicator.State, leader *forward.Client) (isRetryable bool, err error) {
		sinceIndex := n.getMinNextIndex()
		if leader == nil {
			var records []byte
			if index, records, err = n.proposeRequest(ctx, request, startTime); err == nil {
				return false, query.Replay(records, results)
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

func (n *Node) proposeRequest(ctx context.Context, request *query.Request, now time.Time) (uint64, []byte, error) {
	command, err := engine.EncodeRequest(request, now)
	if err != nil {
		return 0, nil, err
	}
	if !n.machine.Engine.TryAdmitWrite() {
		if err := n.machine.Engine.AdmitWrite(eventloop.Detach(ctx)); err != nil {
			return 0, nil, err
		}
	}
	defer n.machine.Engine.FinishWrite()
	index, records, err := n.proposeAttempt(ctx, command, request.RetrySinceIndex)
	return uint64(index), records, err
}

func (n *Node) proposeCommand(ctx context.Context, command []byte) error {
	_, _, err := n.replicator.Propose(ctx, command)
	return err
}
