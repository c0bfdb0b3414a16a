package sqltest

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestFailingWriteOvertakesATableLockThatWaitsForItsTransaction(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE account (id int PRIMARY KEY)", "CREATE TABLE entry (amount int CHECK (amount > 0))", "INSERT INTO account VALUES (1)")
	failing, writing, locking := node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()
	startWait := func(transaction testTransaction, sql string) (finish func() string) {
		isWaiting, finish := node.startCall(func() string { return transaction.runPostgres(d, sql) })
		requireEqual(t, isWaiting, true)
		return finish
	}
	failing.runPostgres(d, "SELECT id FROM account FOR UPDATE")
	writing.runPostgres(d, "INSERT INTO entry VALUES (1)")
	finishQuery, finishLock := startWait(writing, "SELECT id FROM account FOR UPDATE"), startWait(locking, "LOCK TABLE entry IN SHARE MODE")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var collector query.Collector
	require.NoError(t, failing.Run(ctx, d.NewStatement("INSERT INTO entry VALUES (0)"), &collector))
	requireContains(t, collector.Results[0].Error.Error(), "check constraint")
	failing.Rollback()
	requireEqual(t, finishQuery(), "1")
	writing.mustCommit()
	finishLock()
	locking.mustCommit()
}
