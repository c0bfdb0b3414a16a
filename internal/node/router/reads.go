package router

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

// Query implements service.Database.
func (r *Router) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	ctx, cancel := r.applyStatementTimeout(ctx, request)
	defer cancel()
	request, results = requoteNames(request, results)
	// An integrity check may have to wait for a job, which only the leader runs.
	needsLeader := slices.ContainsFunc(request.Statements, checksIntegrity)
	tracked := trackedResultsPool.Get().(*trackedResults)
	tracked.ResultWriter = results
	err := r.retryAttempt(ctx, func(_ *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := r.chooseReadNode(ctx, leader, needsLeader)
		if isLocal && needsLeader {
			err = r.checkIntegrityLocally(ctx, request, tracked)
		} else if isLocal {
			err = r.queryLocally(ctx, request, tracked)
		} else if err == nil && r.requestExceedsClusterVersion(request) {
			err = replicator.ErrNotServing
		} else if err == nil {
			r.Traffic.ForwardedReadCount.Add(1)
			defer latency.ReadForwarding.RecordSince(timeutil.ReadMonotonicClock())
			err = leader.Query(ctx, request, tracked)
		}
		if isLocal && leader != nil && err == nil {
			r.Traffic.FollowerReadCount.Add(1)
		}
		return !tracked.hasStarted, err
	})
	*tracked = trackedResults{}
	trackedResultsPool.Put(tracked)
	return err
}

// Describe implements service.Database.
func (r *Router) Describe(ctx context.Context, statement *query.Statement) (description *query.Description, err error) {
	err = r.retryAttempt(ctx, func(_ *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := r.chooseReadNode(ctx, leader, false)
		if isLocal {
			description, err = r.Machine.Readers.Describe(ctx, statement)
			err = r.ClassifyReadError(err)
		} else if err == nil && r.exceedsClusterVersion(statement) {
			err = replicator.ErrNotServing
		} else if err == nil {
			description, err = leader.Describe(ctx, statement)
		}
		return true, err
	})
	return description, err
}

// chooseReadNode reports whether a read is confirmed for the local database. If it is not and err is nil,
// the caller forwards it. leader is nil if this node leads.
func (r *Router) chooseReadNode(ctx context.Context, leader *forward.Client, needsLeader bool) (isLocal bool, err error) {
	if leader != nil && needsLeader {
		return false, nil
	}
	err = r.confirmRead(ctx)
	if leader != nil && errors.Is(err, replicator.ErrNotServing) {
		return false, nil
	}
	return err == nil, err
}

func (r *Router) queryLocally(ctx context.Context, request *query.Request, results *trackedResults) error {
	defer latency.ReadExecution.RecordSince(timeutil.ReadMonotonicClock())
	err := r.Machine.Readers.Query(ctx, request, results)
	if results.hasWriterFailed {
		return err
	}
	return r.ClassifyReadError(err)
}

// confirmRead returns nil once the latest version of the local database is linearizable for a read
// that arrived before the call, and its users admit the client of ctx.
func (r *Router) confirmRead(ctx context.Context) error {
	if r.Machine.GetDamage() != nil {
		return replicator.ErrNotServing
	}
	err := r.Replicator.ConfirmRead(ctx)
	if err == nil && !r.isLoginCurrent(ctx) {
		return ErrNeedsLogin
	}
	return err
}

// ConfirmLeadership is confirmRead for a request that only the leader of state.Term may execute.
func (r *Router) ConfirmLeadership(ctx context.Context, state *replicator.State) error {
	if !state.IsLeader {
		return replicator.ErrNotServing
	}
	if err := r.confirmRead(ctx); err != nil {
		return err
	}
	return r.checkTerm(state.Term)
}

// ClassifyReadError turns a local failure, such as a corrupt page, into a refusal.
func (r *Router) ClassifyReadError(err error) error {
	if _, isClassified := errors.AsType[*query.Error](err); err == nil || isClassified {
		return err
	}
	r.Machine.ReportFailure(err)
	return query.NewError(query.ClassUnavailable, "not executed: %v", err)
}
