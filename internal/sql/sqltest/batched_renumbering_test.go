package sqltest

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/storage/diskspace"
)

func TestBatchedStatementFailsOnlyIfItsTableHasBeenRenamed(t *testing.T) {
	const renames = "ALTER TABLE T RENAME TO u; UPDATE u SET id = -id WHERE id > 500000; ALTER TABLE u RENAME TO t"
	for sql, expected := range map[string]string{
		renames: "renamed",
		renames + "; SELECT count(*) FROM generate_series(1, 20000)": "renamed",
		"ALTER TABLE t RENAME TO other":                              "changed 600,", // The name is in use.
		"ALTER TABLE other RENAME TO u":                              "changed 600,",
		"ALTER TABLE t ADD COLUMN a; ALTER TABLE t RENAME a TO b":    "changed 600,",
	} {
		node := newJobNode(t, movedRowSchema, "CREATE TABLE other (id)")
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE id = 400000 FOR UPDATE")
		_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
		t.Log(sql, node.executeAtomic(sql))
		holder.Rollback()
		requireContains(t, finish(), expected)
	}
}

func TestBackfillThroughATriggerMissesNoRowBeyondTheLimitOfMovedKeys(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (id PRIMARY KEY, n, number UNIQUE) WITHOUT ROWID; CREATE TABLE visits (number PRIMARY KEY);
		INSERT INTO t SELECT printf('%0900d', value), 0, value FROM generate_series(1, 1000);
		CREATE TRIGGER fill AFTER UPDATE ON t BEGIN INSERT INTO visits SELECT new.number WHERE old.id = new.id; END`)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE number = 1 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n"))
	t.Log(node.executeAtomic(strings.Repeat("UPDATE t SET id = 'x' || id WHERE number > 1;", 10)))
	holder.Rollback()
	requireContains(t, finish(), "changed 1000,")
	requireEqual(t, node.querySQL("SELECT count(*) FROM visits"), "1000")
}

func TestLongWriteWithoutDiskSpaceForItsMovedKeysChangesNoSequence(t *testing.T) {
	const reserveBytes = 64 << 20
	node, budget := newUnopenedJobNode(), new(diskspace.GrowthBudget)
	options := node.getOptions()
	options.Writer.GrowthBudget = budget
	node.testNode = openTestNodeWithCache(t, 16<<20, options)
	node.mustExecute(movedRowSchema, "CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO orders VALUES (7); DELETE FROM orders")
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE id = 400000 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	const sql = "UPDATE t SET id = 600001 WHERE id = 600000; ALTER TABLE orders RENAME TO sales; SELECT count(*) FROM generate_series(1, 20000)"
	const sequenceSQL = "SELECT name FROM sqlite_sequence WHERE seq = 7"
	node.runAtPhase("executing", func(api.Job) { budget.Reset("n1", -reserveBytes/4, reserveBytes, 0) })
	requireContains(t, node.executeAtomic(sql), "disk")
	requireEqual(t, node.querySQL(sequenceSQL), "orders")
	budget.Reset("n1", reserveBytes, reserveBytes, 0)
	requireContains(t, node.executeAtomic(sql), "20000")
	requireEqual(t, node.querySQL(sequenceSQL), "sales")
	holder.Rollback()
	requireContains(t, finish(), "changed 600,")
	node.requireIntegrity()
}

func TestBatchedStatementReportsReplacedRowsBeyondTheLimit(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (name INT PRIMARY KEY, n);
		INSERT INTO t (rowid, name, n) SELECT value + (1 << 62), value, 0 FROM generate_series(1, 3)`)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE name = 1 FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	node.mustExecute("REPLACE INTO t (rowid, name, n) SELECT value + (1 << 62), 2, 0 FROM generate_series(4, 450000)")
	holder.Rollback()
	requireContains(t, finish(), "may not have been visited exactly once")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE name <> 2 AND n = 1"), "2")
}
