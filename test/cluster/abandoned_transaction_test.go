package cluster_test

import (
	"context"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// The statement gets its lock before the periodic check for closed connections could cancel it.
func TestStatementOfADisconnectedClientKeepsNoRowLock(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	f.insertRows(1)
	lockRow := client.NewStatement("SELECT id FROM writes WHERE id = 1 FOR UPDATE")
	holder, err := f.client.Begin(f.ctx, client.TransactionOptions{})
	require.NoError(t, err)
	waiter, err := f.client.Begin(f.ctx, client.TransactionOptions{})
	require.NoError(t, err)
	_, err = holder.Run(f.ctx, lockRow)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	_, err = waiter.Run(ctx, lockRow)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	holder.Rollback()
	time.Sleep(50 * time.Millisecond) // The waiter's statement ends.

	_, err = f.client.Execute(f.ctx, "DELETE FROM writes WHERE id = 1")
	require.NoError(t, err)
}
