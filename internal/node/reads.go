package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

// Query implements service.Database.
func (r *router) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	ctx, cancel := r.applyStatementTimeout(ctx, request)
	defer cancel()
	n, startTime := r.node, time.Now()
	request, results = requoteNames(request, results)
	// An integrity check may have to wait for a job, which only the leader runs.
	needsLeader := slices.ContainsFunc(request.Statements, checksIntegrity)
	tracked := trackedResultsPool.Get().(*trackedResults)
	tracked.ResultWriter = results
	err := r.retryAttempt(ctx, func(_ *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := n.chooseReadNode(ctx, leader, needsLeader)
		if isLocal && needsLeader {
			err = n.checkIntegrityLocally(ctx, request, tracked)
		} else if isLocal {
			err = n.queryLocally(ctx, request, tracked)
		} else if err == nil {
			n.traffic.forwardedReadCount.Add(1)
			err = leader.Query(ctx, request, tracked)
		}
		if isLocal && leader != nil && err == nil {
			n.traffic.followerReadCount.Add(1)
		}
		return !tracked.hasStarted, err
	})
	*tracked = trackedResults{}
	trackedResultsPool.Put(tracked)
	n.traffic.reads.record(time.Since(startTime), err)
	return err
}

// Describe implements service.Database.
func (r *router) Describe(ctx context.Context, sql string) (description *query.Description, err error) {
	err = r.retryAttempt(ctx, func(_ *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := r.node.chooseReadNode(ctx, leader, false)
		if isLocal {
			description, err = r.node.machine.Readers.Describe(ctx, sql)
			err = r.node.classifyReadError(err)
		} else if err == nil {
			description, err = leader.Describe(ctx, sql)
		}
		return true, err
	})
	return description, err
}

// chooseReadNode reports whether a read is confirmed for the local database. If it is not and err is nil,
// the caller forwards it. leader is nil if this node leads.
func (n *Node) chooseReadNode(ctx context.Context, leader *forward.Client, needsLeader bool) (isLocal bool, err error) {
	if leader != nil && needsLeader {
		return false, nil
	}
	err = n.confirmRead(ctx)
	if leader != nil && errors.Is(err, replicator.ErrNotServing) {
		return false, nil
	}
	return err == nil, err
}

func (n *Node) queryLocally(ctx context.Context, request *query.Request, results *trackedResults) error {
	err := n.machine.Readers.Query(ctx, request, results)
	if results.hasWriterFailed {
		return err
	}
	return n.classifyReadError(err)
}

// confirmRead returns nil once the latest version of the local database is linearizable for a read
// that arrived before the call.
func (n *Node) confirmRead(ctx context.Context) error {
	if n.machine.GetDamage() != nil {
		return replicator.ErrNotServing
	}
	return n.replicator.ConfirmRead(ctx)
}

// confirmLeadership is confirmRead for a request that only the leader of state.Term may execute.
func (n *Node) confirmLeadership(ctx context.Context, state *replicator.State) error {
	if !state.IsLeader {
		return replicator.ErrNotServing
	}
	if err := n.confirmRead(ctx); err != nil {
		return err
	}
	return n.checkTerm(state.Term)
}

// classifyReadError turns a local failure, such as a corrupt page, into a refusal.
func (n *Node) classifyReadError(err error) error {
	if _, isClassified := errors.AsType[*query.Error](err); err == nil || isClassified {
		return err
	}
	n.machine.ReportFailure(err)
	return query.NewError(query.ClassUnavailable, "not executed: %v", err)
}
