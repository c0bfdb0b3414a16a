package router

import (
	"context"
	"crypto/rand"
	"time"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/writer"
)

// Execute implements service.Database.
func (r *Router) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (index uint64, err error) {
	ctx, cancel := r.applyStatementTimeout(ctx, request)
	defer cancel()
	if r.requestExceedsClusterVersion(request) {
		if err := r.checkClusterVersion(ctx, &request.Statements[0]); err != nil {
			return 0, err
		}
	}
	startTime := time.Now()
	request, results = requoteNames(request, results)
	if request.Batched { // The key finds the job again on the next leader.
		request = ensureIdempotencyKey(request)
	}
	err = r.routeIdempotent(ctx, func(state *replicator.State, leader *forward.Client) (isRetryable bool, err error) {
		if leader == nil && !state.CanExecute { // The login was compared with users that may be outdated.
			return true, replicator.ErrNotServing
		}
		sinceIndex := r.getMinNextIndex()
		if leader == nil {
			endWrite, refusal := r.checkAdvisoryLocks(ctx)
			if refusal != nil {
				return true, refusal
			}
			var result writer.Result
			result, err = r.executeLocally(ctx, request, startTime)
			if endWrite(); err == nil {
				index = result.Index
				return false, query.Replay(result.Records, results)
			}
		} else {
			request = ensureIdempotencyKey(request)
			defer latency.WriteForwarding.RecordSince(timeutil.ReadMonotonicClock())
			tracked := &trackedResults{ResultWriter: results}
			if index, err = leader.Execute(ctx, request, tracked); err == nil || tracked.hasStarted {
				return false, err
			}
		}
		if query.GetClass(err) != query.ClassOutcomeUnknown {
			return true, err
		}
		request = markAsRetry(request, sinceIndex)
		return request.IdempotencyKey != "", err
	})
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

func (r *Router) executeLocally(ctx context.Context, request *query.Request, now time.Time) (writer.Result, error) {
	if err := r.checkRetryIndex(ctx, request.RetrySinceIndex); err != nil {
		return writer.Result{}, err
	}
	if r.requestExceedsClusterVersion(request) {
		return writer.Result{}, errNeedsRelease060
	}
	command := writer.NewCommand(request, now)
	return r.Machine.Jobs.Execute(ctx, &command)
}

// checkAdvisoryLocks fails if the client of ctx has lost its advisory locks, and otherwise keeps them until endWrite.
func (r *Router) checkAdvisoryLocks(ctx context.Context) (endWrite func(), err error) {
	if holderID := service.GetClient(ctx).LockHolderID; holderID != 0 {
		return r.BeginLockedWrite(holderID)
	}
	return func() {}, nil
}
