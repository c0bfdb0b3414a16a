package sqltest

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
)

func TestBatchedStatementVisitsARowThatATriggerReplacesAfterManyDeletions(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (name TEXT PRIMARY KEY, n); INSERT INTO t SELECT 'k' || value, 0 FROM generate_series(1, 30);
		CREATE TABLE events (name);
		CREATE TRIGGER rewrite AFTER INSERT ON events BEGIN DELETE FROM t WHERE rowid BETWEEN 5 AND 25; REPLACE INTO t VALUES (new.name, 0); END`)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE name = 'k1' FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	node.mustExecute("INSERT INTO events VALUES ('k2')")
	holder.Rollback()
	requireContains(t, finish(), "changed ")
	var violation error
	if actual := node.querySQL("SELECT n FROM t WHERE name = 'k2'"); actual != "1" {
		violation = fmt.Errorf("the replaced row has n = %s, expected 1", actual)
	}
	require.KnownBug(t, "final9-3", violation)
}
