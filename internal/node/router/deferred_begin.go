package router

import (
	"cmp"
	"context"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/storage/changeset"
)

// beginLocked opens a deferred transaction. After a failure nothing has run, and the next call tries again.
func (t *resumingTransaction) beginLocked(ctx context.Context) error {
	opened, term, err := t.router.openTransaction(ctx, t.options)
	if err == nil {
		t.current, t.term, t.options.IsDeferred = opened, term, false
	}
	return err
}

// beginAndRunLocked opens a deferred transaction on a remote leader with its first statement, in one call. If isSent
// is false, this node leads or the leader cannot do that.
func (t *resumingTransaction) beginAndRunLocked(ctx context.Context, statement *query.Statement) (isSent bool, _ error) {
	r := t.router
	if t.options.ReadOnly || r.Replicator.State().IsLeader || r.Machine.GetClusterVersion() < changeset.Format060 {
		return false, nil
	}
	var statementErr error
	err := r.route(ctx, func(state *replicator.State, leader *forward.Client) (bool, error) {
		if isSent = leader != nil; !isSent {
			return true, nil
		}
		defer latency.TransactionForwarding.RecordSince(timeutil.ReadMonotonicClock())
		t.results.startAttempt(true)
		opened, err := leader.BeginAndRun(ctx, t.options, statement, &t.results)
		switch err = t.results.finishAttempt(err); {
		case opened == nil:
			t.results.recordCount = 0
		case isUnavailable(err):
			opened.Rollback()
		default:
			t.current, t.term, t.options.IsDeferred, statementErr = opened, state.Term, false, err
			return true, nil
		}
		return true, err
	})
	return isSent || err != nil, cmp.Or(err, statementErr)
}
