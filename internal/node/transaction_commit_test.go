package node

import (
	"context"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// commitInterceptor passes the first commit of each transaction to intercept, and reports an unknown outcome.
type commitInterceptor struct {
	service.Database
	intercept func(commit func() error)
}

type interceptedTransaction struct {
	service.LoggedTransaction
	intercept func(commit func() error)
}

func (c commitInterceptor) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	opened, err := c.Database.Begin(ctx, options)
	if err != nil || options.ResumedLog != "" {
		return opened, err
	}
	return interceptedTransaction{LoggedTransaction: opened.(service.LoggedTransaction), intercept: c.intercept}, nil
}

func (t interceptedTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	// The commit may outlast this call, and the worker reuses its client for the next.
	ctx = service.WithClient(context.WithoutCancel(ctx), new(service.GetClient(ctx)))
	t.intercept(func() error { return t.LoggedTransaction.Commit(ctx, idempotencyKey) })
	return errLostResponse
}

// commitInsertion inserts an item in a transaction whose commit on leader goes through intercept.
func (n *testNode) commitInsertion(leader *testNode, idempotencyKey string, intercept func(commit func() error)) error {
	n.interceptForwarding(leader, commitInterceptor{Database: leader.router.ForPeer(n.self), intercept: intercept})
	opened, err := n.Begin(n.t.Context(), service.TransactionOptions{})
	require.NoError(n.t, err)
	require.NoError(n.t, opened.Run(n.t.Context(), &query.Statement{SQL: "INSERT INTO items DEFAULT VALUES"}, &query.Collector{}))
	return opened.Commit(n.t.Context(), idempotencyKey)
}

func TestUnconfirmedCommitThatTookEffectSucceedsUnderTheNextLeader(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	transferError := make(chan error, 1)
	require.NoError(t, followers[0].commitInsertion(leader, "", func(commit func() error) {
		if err := commit(); err != nil {
			t.Errorf("commit on the leader: %v", err)
		}
		transferError <- leader.TransferLeadership(t.Context(), string(followers[1].settings.NodeID))
	}))
	require.NoError(t, <-transferError)
	followers[0].expectItemCount(1)
}

func TestUnconfirmedCommitThatIsDelayedIsRepeatedAndTakesEffectOnce(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	for index, idempotencyKey := range []string{"", "invoice-7"} {
		delayedCommit := make(chan func() error, 1)
		require.NoError(t, followers[0].commitInsertion(leader, idempotencyKey, func(commit func() error) { delayedCommit <- commit }))
		requireClass(t, (<-delayedCommit)(), query.ClassUnavailable)
		leader.expectItemCount(int64(index + 1))
	}
}

func TestUnconfirmedCommitUnderAClientKeyIsFound(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	require.NoError(t, followers[0].commitInsertion(leader, "invoice-7", func(commit func() error) {
		if err := commit(); err != nil {
			t.Errorf("commit on the leader: %v", err)
		}
	}))
	leader.expectItemCount(1)
}

func TestUnconfirmedCommitOfALockHolderIsAConflictIfItsRowChanged(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	leader.executeSQL("INSERT INTO items VALUES (1, 1)")
	followers[0].interceptForwarding(leader, commitInterceptor{
		Database: leader.router.ForPeer(followers[0].self),
		intercept: func(func() error) {
			leader.machine.Database.RowLocks.Reset()
			leader.executeSQL("UPDATE items SET content = 2")
		},
	})
	holder := followers[0].beginTransaction(service.TransactionOptions{})
	holder.runSQL("SELECT content FROM items FOR UPDATE")
	requireClass(t, holder.commitWithoutKey(), query.ClassConflict)
}

func TestCommitWithoutWritesOrLocksIsNotForwarded(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	followers[0].interceptForwarding(leader, commitInterceptor{
		Database:  leader.router.ForPeer(followers[0].self),
		intercept: func(func() error) { t.Error("the leader received the commit") },
	})
	open := followers[0].beginTransaction(service.TransactionOptions{})
	open.runSQL("SELECT count(*) FROM items")
	require.NoError(t, open.commitWithoutKey())
}
