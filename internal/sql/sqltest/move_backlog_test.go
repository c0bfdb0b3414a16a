package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/database"
)

// hasMoveBacklog reports whether a batched statement has committed moves that it has not applied.
func (n *jobNode) hasMoveBacklog() bool {
	const backlogSuffix = "\x01\x01\x00" // The marker for earlier builds, hasTable, and no untracked rows.
	version := n.Database.Store.Acquire()
	defer version.Release()
	records, err := database.ReadJobRecords(version)
	require.NoError(n.t, err)
	moves := records.SelectPrefix("moves/")
	return len(moves) > 0 && strings.HasSuffix(string(moves[0].Value), backlogSuffix)
}

// backlogSchema takes the type of the key and the options of the table.
const backlogSchema = `CREATE TABLE t (id %s PRIMARY KEY, n, number UNIQUE) %s;
	INSERT INTO t SELECT value, 0, value FROM generate_series(1, 24000)`

func TestRenumberingLeavesItsMovedKeysToTheBatchedStatement(t *testing.T) {
	const negation = "UPDATE t SET id = -id WHERE number <> 12000"
	for name, laterWrites := range map[string][]string{
		"one write":      nil,
		"back and forth": {negation, negation, negation},
		"small writes": {
			"UPDATE t SET id = 23000 WHERE number = 11000", "UPDATE t SET id = 5 WHERE number = 24000",
			"UPDATE t SET id = -24000 WHERE number = 1", "UPDATE t SET id = -1 WHERE number = 23999",
		},
	} {
		for keyType, options := range map[string]string{"INTEGER": "", "REAL": "WITHOUT ROWID"} {
			t.Run(name+" "+keyType, func(t *testing.T) {
				node := newJobNode(t, fmt.Sprintf(backlogSchema, keyType, options))
				holder := node.beginTransaction()
				holder.runSQL("SELECT n FROM t WHERE number = 12000 FOR UPDATE")
				request := newBatchedRequest("UPDATE t SET n = n + 1")
				request.IdempotencyKey = "key"
				_, finish := node.pauseAtPhase("waiting for a row lock", request)
				node.mustExecute(negation)
				requireEqual(t, node.hasMoveBacklog(), true)
				for _, sql := range laterWrites {
					node.mustExecute(sql)
				}
				node.restartWriter()
				holder.Rollback()
				finish()
				requireContains(t, node.executeRequest(request), "changed 24000,")
				requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n = 1"), "24000")
				requireEqual(t, node.hasJobDatabase(), false)
			})
		}
	}
}

func TestRevertedWriteLeavesTheMoveBacklogUnchanged(t *testing.T) {
	node := newJobNode(t, fmt.Sprintf(backlogSchema, "INTEGER", ""),
		"CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1)")
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE id = 100 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	node.mustExecute("UPDATE t SET id = -id WHERE id > 1000")
	requireContains(t, node.executeAtomic("UPDATE t SET id = 0 WHERE id = 1; UPDATE t SET id = 30000 WHERE id = -24000"), "FOREIGN KEY")
	request := newRequest(false, "UPDATE t SET id = 30001 WHERE id = -23999", "DELETE FROM t WHERE id = 100")
	request.Statements[1].LockTimeout = 1
	requireContains(t, node.executeRequest(request), "lock")
	requireEqual(t, node.hasMoveBacklog(), true)
	for range 100 { // Each write applies at least one chunk.
		node.mustExecute("UPDATE t SET id = id - 100000 WHERE number = 23998")
	}
	holder.Rollback()
	requireContains(t, finish(), "changed 24000,")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n = 1"), "24000")
}
