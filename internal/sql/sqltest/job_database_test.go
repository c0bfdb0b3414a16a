package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/database"
)

func (n *jobNode) hasJobDatabase() bool {
	version := n.Database.Store.Acquire()
	defer version.Release()
	return version.PageCount(database.SystemSpace) > database.JobDatabasePage
}

func TestMovedKeysSurviveALeaderChangeAndEndWithTheirJob(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (status, id, n, number UNIQUE, PRIMARY KEY (status, id DESC)) WITHOUT ROWID;
		INSERT INTO t SELECT iif(value <= 15000, 1, 3), printf('%036d', 20000 - value), 0, value FROM generate_series(1, 20000)`)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE number = 15000 FOR UPDATE")
	request := newBatchedRequest("UPDATE t SET n = n + 1")
	request.IdempotencyKey = "key"
	_, finish := node.pauseAtPhase("waiting for a row lock", request)
	requireEqual(t, node.hasJobDatabase(), false)
	node.mustExecute("UPDATE t SET status = 2 WHERE number <= 5000", "UPDATE t SET status = 0 WHERE number > 15000")
	requireEqual(t, node.hasJobDatabase(), true)
	node.restartWriter()
	holder.Rollback()
	finish()
	requireContains(t, node.executeRequest(request), "changed 20000,")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n = 1"), "20000")
	requireEqual(t, node.hasJobDatabase(), false)
}

func TestMovedKeysOfARevertedWriteAreDiscarded(t *testing.T) {
	node := newJobNode(t, movedRowSchema, "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1000)")
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE id = 400000 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	for _, committed := range []string{"UPDATE t SET id = -1 WHERE id = 600000", "UPDATE t SET id = -2 WHERE id = 599000"} {
		requireContains(t, node.executeAtomic("UPDATE OR REPLACE t SET id = 500000 WHERE id = 1000"), "FOREIGN KEY")
		request := newRequest(false, "UPDATE OR REPLACE t SET id = 501000 WHERE id = 2000", "DELETE FROM t WHERE id = 400000")
		request.Statements[1].LockTimeout = 1
		requireContains(t, node.executeRequest(request), "lock")
		node.mustExecute(committed)
	}
	holder.Rollback()
	requireContains(t, finish(), "changed 600,")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n = 1"), "600")
}

func TestOneWriteOfAnySizeMovesRowsDuringABatchedStatement(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (id PRIMARY KEY, n, number UNIQUE) WITHOUT ROWID;
		INSERT INTO t SELECT printf('%0900d', value), 0, value FROM generate_series(1, 1000)`)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE number = 1 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	var violation error
	if result := node.executeAtomic(strings.Repeat("UPDATE t SET id = 'x' || id WHERE number > 1;", 10)); !strings.Contains(result, "changed 999,") {
		requireContains(t, result, "cannot follow so many changed keys")
		violation = fmt.Errorf("the write gave %s", result)
	}
	holder.Rollback()
	requireContains(t, finish(), "changed 1000,")
	require.KnownBug(t, "jobs7-3", violation)
}
