package sqltest

import (
	"fmt"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestBatchedStatementRefusesTriggerThatChangesTheKey(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n, note); INSERT INTO t SELECT value * 2, 0, '' FROM generate_series(1, 200);
		CREATE TRIGGER move AFTER UPDATE OF n ON t WHEN new.id = 2 BEGIN UPDATE t SET id = 399 WHERE id = 2; END`)
	requireContains(t, node.executeRequest(newBatchedRequest("UPDATE t SET n = n + 1")), `changes column "id"`)
	requireContains(t, node.executeRequest(newBatchedRequest("UPDATE t SET note = 'x'")), "changed 200")
}

func TestBatchedStatementChangesARowOnceWhoseKeyAnotherWriteChanges(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t SELECT value * 2, 0 FROM generate_series(1, 200)")
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE id = 300 FOR UPDATE")
	node.runAtPhase("waiting for a row lock", func(api.Job) {
		node.executeAtomic("UPDATE t SET id = 399 WHERE id = 2")
		holder.Rollback()
	})
	requireContains(t, node.executeRequest(newBatchedRequest("UPDATE t SET n = n + 1")), "changed")
	var violation error
	if changeCount := node.queryInteger("SELECT n FROM t WHERE id = 399"); changeCount != 1 {
		violation = fmt.Errorf("the moved row was changed %d times", changeCount)
	}
	require.KnownBug(t, "query-17", violation)
}
