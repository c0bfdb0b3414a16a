package node

import (
	"context"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/transaction"
)

// Begin implements service.Database.
func (r *router) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if r.origin == nil {
		options.IsResumable, options.ResumedLog = len(r.node.config.Join) > 0 && r.node.UsesRelease040(), ""
	}
	opened, err := r.openTransaction(ctx, options)
	if err != nil {
		return nil, err
	}
	if r.origin != nil && options.IsResumable { // The origin resumes it.
		return opened, nil
	}
	return newResumingTransaction(r, options, opened), nil
}

// openTransaction begins a transaction on the leader, or a read-only one wherever a read would run.
func (r *router) openTransaction(ctx context.Context, options service.TransactionOptions) (opened service.ResumableTransaction, err error) {
	n, route := r.node, r.route
	if options.ReadOnly {
		route = r.retryAttempt
	}
	err = route(ctx, func(state *replicator.State, leader *forward.Client) (bool, error) {
		isLocal, err := n.chooseReadNode(ctx, leader, !options.ReadOnly)
		if isLocal {
			localOptions := options
			if options.ReadOnly && r.origin == nil { // It never needs a leader again.
				localOptions.IsResumable = false
			}
			opened, err = n.beginLocally(ctx, state.Term, localOptions)
		} else if err == nil {
			opened, err = leader.BeginResumable(ctx, options)
		}
		return true, err
	})
	return opened, err
}

// localTransaction is an interactive transaction on this node, which led term unless it is read-only.
type localTransaction struct {
	*transaction.Transaction
	node *Node
	term raft.Term
}

// beginLocally follows confirmRead.
func (n *Node) beginLocally(ctx context.Context, term raft.Term, options service.TransactionOptions) (service.ResumableTransaction, error) {
	local, err := n.machine.Transactions.Begin(ctx, options)
	if err != nil {
		return nil, n.classifyReadError(err)
	}
	if err := n.checkTerm(term); err != nil && !options.ReadOnly {
		local.Suspend()
		return nil, err
	}
	return &localTransaction{Transaction: local, node: n, term: term}, nil
}

// suspendAfterTerm makes later calls fail as not executed. A transaction that has only read keeps its version.
func (t *localTransaction) suspendAfterTerm() {
	if t.node.checkTerm(t.term) != nil && hasWritesOrLocks(t) {
		t.Suspend()
	}
}

func (t *localTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	t.suspendAfterTerm()
	tracked := &trackedResults{ResultWriter: results}
	err := t.Transaction.Run(ctx, statement, tracked)
	if tracked.hasWriterFailed {
		return err
	}
	return t.node.classifyReadError(err)
}

func (t *localTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	t.suspendAfterTerm()
	return t.Transaction.Commit(ctx, idempotencyKey)
}
