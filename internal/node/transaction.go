package node

import (
	"context"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/scheduling"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/transaction"
)

// localTransaction is an interactive transaction on the leader of term.
type localTransaction struct {
	*transaction.Transaction
	node *Node
	term raft.Term
}

// Begin implements service.Database.
func (r *router) Begin(ctx context.Context, options service.TransactionOptions) (opened service.Transaction, err error) {
	ctx = scheduling.Detach(ctx)
	err = r.route(ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
		if leader != nil {
			if opened, err = leader.Begin(ctx, options); err == nil {
				opened = &forwardedTransaction{Transaction: opened, router: r}
			}
			return true, err
		}
		if err := r.node.confirmLeadership(ctx, state); err != nil {
			return true, err
		}
		local, err := r.node.machine.Transactions.Begin(ctx, options)
		if err != nil {
			return true, r.node.classifyReadError(err)
		}
		if err := r.node.checkTerm(state.Term); err != nil {
			local.Rollback()
			return true, err
		}
		opened = &localTransaction{Transaction: local, node: r.node, term: state.Term}
		return true, nil
	})
	if err == nil && r.origin == nil {
		opened = requotingTransaction{opened}
	}
	return opened, err
}

func (t *localTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if err := t.node.checkTerm(t.term); err != nil {
		return t.abortIfUnavailable(err)
	}
	tracked := &trackedResults{ResultWriter: results}
	err := t.Transaction.Run(ctx, statement, tracked)
	if tracked.hasWriterFailed {
		return err
	}
	return t.abortIfUnavailable(t.node.classifyReadError(err))
}

func (t *localTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	// Another leader may have generated the rowids that the transaction reserved.
	if err := t.node.checkTerm(t.term); err != nil && t.HasWritten() {
		return t.abortIfUnavailable(err)
	}
	return t.abortIfUnavailable(t.Transaction.Commit(ctx, idempotencyKey))
}

// abortIfUnavailable reports a lost leadership as a conflict: only the client can run the
// transaction again.
func (t *localTransaction) abortIfUnavailable(err error) error {
	if err == nil || query.GetClass(err) != query.ClassUnavailable {
		return err
	}
	t.Rollback()
	return query.NewError(query.ClassConflict, "the transaction was rolled back; run it again (%v)", err)
}
