package router

import (
	"context"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
	"quorate/internal/sql/transaction"
	"quorate/internal/storage/changeset"
)

// Begin implements service.Database.
func (r *Router) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if r.origin == nil {
		options.IsResumable, options.ResumedLog = !r.IsStandalone, ""
		if r.Machine.GetClusterVersion() < changeset.Format060 { // The stronger level is always a correct substitute.
			options.Isolation = service.IsolationSerializable
		}
	}
	if options.IsDeferred {
		return newResumingTransaction(r, options, nil), nil
	}
	opened, term, err := r.openTransaction(ctx, options)
	if err != nil {
		return nil, err
	}
	if r.origin != nil && options.IsResumable { // The origin resumes it.
		return opened, nil
	}
	resuming := newResumingTransaction(r, options, opened)
	resuming.term = term
	return resuming, nil
}

// openTransaction begins a transaction on the leader, or a read-only one wherever a read would run.
func (r *Router) openTransaction(ctx context.Context, options service.TransactionOptions) (opened service.ResumableTransaction, term raft.Term, err error) {
	route := r.route
	if options.ReadOnly {
		route = r.retryAttempt
	}
	err = route(ctx, func(state *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := r.chooseReadNode(ctx, leader, !options.ReadOnly)
		if isLocal {
			localOptions := options
			if options.ReadOnly && r.origin == nil { // It never needs a leader again.
				localOptions.IsResumable = false
			}
			opened, err = r.beginLocally(ctx, state.Term, localOptions)
		} else if err == nil {
			opened, err = leader.BeginResumable(ctx, options)
		}
		term = state.Term
		return true, err
	})
	return opened, term, err
}

// localTransaction is an interactive transaction on this node, which led term unless it is read-only.
type localTransaction struct {
	*transaction.Transaction
	router *Router
	term   raft.Term
	// results belongs to the running statement.
	results trackedResults
}

// beginLocally follows confirmRead.
func (r *Router) beginLocally(ctx context.Context, term raft.Term, options service.TransactionOptions) (service.ResumableTransaction, error) {
	if options.Origin = r.Self.String(); r.origin != nil {
		options.Origin = r.origin.Incarnation().String()
	}
	defer latency.TransactionBegin.RecordSince(timeutil.ReadMonotonicClock())
	local, err := r.Machine.Transactions.Begin(ctx, options)
	if err != nil {
		return nil, r.ClassifyReadError(err)
	}
	if err := r.checkTerm(term); err != nil && !options.ReadOnly {
		local.Suspend()
		return nil, err
	}
	if options.Isolation == service.IsolationReadCommitted {
		local.SetReadConfirmation(r.confirmStatement)
	}
	return &localTransaction{Transaction: local, router: r, term: term}, nil
}

// suspendIfOutdated makes later calls fail as not executed once the term, the membership of the client's node or
// the client's login has ended. A transaction that has only read keeps its version after the term.
func (t *localTransaction) suspendIfOutdated(ctx context.Context) {
	r := t.router
	if r.checkTerm(t.term) != nil && hasWritesOrLocks(t) || r.isOriginExcluded(r.Replicator.State()) || !r.isLoginCurrent(ctx) {
		t.Suspend()
	}
}

// confirmLogin checks an authenticated client against the current users, which only an executing leader has.
func (t *localTransaction) confirmLogin(ctx context.Context) error {
	digest := service.GetClient(ctx).VerifierDigest
	if digest == 0 || digest == service.AnonymousDigest || t.router.Replicator.State().CanExecute || hasWritesOrLocks(t) {
		return nil
	}
	_, err := t.router.Describe(ctx, &query.Statement{SQL: "SELECT 1"}) // Like any read, it waits for an election and may be forwarded.
	if err != nil && ctx.Err() != nil {
		return database.NewCanceledError(ctx.Err())
	}
	return err
}

func (t *localTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if err := t.confirmLogin(ctx); err != nil {
		return err
	}
	t.suspendIfOutdated(ctx)
	defer latency.TransactionStatement.RecordSince(timeutil.ReadMonotonicClock())
	t.results = trackedResults{ResultWriter: results}
	err := t.Transaction.Run(ctx, statement, &t.results)
	if t.results.ResultWriter = nil; t.results.hasWriterFailed {
		return err
	}
	return t.router.ClassifyReadError(err)
}

// Describe also keeps a transaction alive, which only the current leader can do.
func (t *localTransaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	t.suspendIfOutdated(ctx)
	return t.Transaction.Describe(ctx, statement)
}

func (t *localTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	t.suspendIfOutdated(ctx)
	if t.HasWritten() {
		endWrite, err := t.router.checkAdvisoryLocks(ctx)
		if isUnavailable(err) {
			t.Suspend()
		} else if err != nil {
			t.Rollback()
		}
		if err != nil {
			return err
		}
		defer endWrite()
	}
	return t.Transaction.Commit(ctx, idempotencyKey)
}
