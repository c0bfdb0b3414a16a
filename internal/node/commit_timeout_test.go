package node

import (
	"context"
	"testing"

	"quorate/internal/query"
	"quorate/internal/service"
)

// commitObserver calls beforeCommit when the commit of a transaction has reached the leader.
type commitObserver struct {
	service.Database
	beforeCommit func()
}

type observedTransaction struct {
	service.LoggedTransaction
	beforeCommit func()
}

func (o commitObserver) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	opened, err := o.Database.Begin(ctx, options)
	if err != nil {
		return nil, err
	}
	return observedTransaction{opened.(service.LoggedTransaction), o.beforeCommit}, nil
}

func (t observedTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	t.beforeCommit()
	<-ctx.Done()
	return t.LoggedTransaction.Commit(ctx, idempotencyKey)
}

func TestForwardedCommitThatIsCanceledHasAKnownOutcome(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	leader.executeSQL("INSERT INTO items VALUES (1, 1)")
	holder := leader.beginTransaction(service.TransactionOptions{})
	defer holder.Rollback()
	holder.runSQL("SELECT content FROM items FOR UPDATE")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	followers[0].interceptForwarding(leader, commitObserver{leader.router.ForPeer(followers[0].self), cancel})
	waiting := followers[0].beginTransaction(service.TransactionOptions{})
	waiting.runSQL("DELETE FROM items")
	requireClass(t, waiting.Commit(ctx, ""), query.ClassCanceled)
	leader.expectItemCount(1)
}
