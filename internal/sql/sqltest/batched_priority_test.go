package sqltest

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/sql/rowlock"
)

func TestBatchedStatementGetsNoPriorityFromWaitsForOneHolder(t *testing.T) {
	node := newJobNode(t, movedRowSchema)
	node.StopWriter()
	locks := rowlock.NewTable(10*time.Millisecond, memory.Requests)
	node.Database.RowLocks = locks
	node.StartWriter()
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE id = 1000 FOR UPDATE")
	getResult := node.submitCommand(t.Context(), newCommand(newBatchedRequest("UPDATE t SET n = n + 1")))
	const tableKeyStep = rowlock.TableMask &^ (rowlock.TableMask - 1)
	keys := []rowlock.Key{0} // One unused key for each table.
	for key := tableKeyStep; key != 0; key += tableKeyStep {
		keys = append(keys, key)
	}
	// With canceledContext, Acquire fails only if it has to wait.
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.WaitUntil(t, time.Minute, "30 lock timeouts", func() bool {
		var owner rowlock.Owner
		_, err := locks.Acquire(canceledContext, &owner, keys, rowlock.ModeExclusive)
		require.NoError(t, err)
		locks.Release(&owner, 0)
		return node.countPhase("waiting for a row lock") > 30
	})
	holder.Rollback()
	requireContains(t, getResult(), "changed 600,")
}
