package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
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
	const rowCount = 600
	// In a key, V stands for an integer. Different integers give different keys.
	for name, test := range map[string]struct{ definition, key string }{
		"rowid":          {"a INTEGER PRIMARY KEY, b)", "V, 0"},
		"two directions": {"a INT, b INT, PRIMARY KEY (a, b DESC)) WITHOUT ROWID", "V % 3, V"},
		"descending":     {"a INT, b INT, PRIMARY KEY (b DESC, a)) WITHOUT ROWID", "V, V % 3"},
		"collations": {"a TEXT COLLATE NOCASE, b TEXT, PRIMARY KEY (a, b COLLATE RTRIM)) WITHOUT ROWID",
			"substr('aB_', abs(V) % 3 + 1, 1), V || iif(V % 2, ' ', char(9))"},
		"storage classes": {"a PRIMARY KEY, b) WITHOUT ROWID",
			"CASE abs(V) % 7 WHEN 0 THEN V + 0.5 WHEN 1 THEN V || '' WHEN 2 THEN CAST(V AS BLOB) ELSE V END, 0"},
	} {
		t.Run(name, func(t *testing.T) {
			formatKey := func(value string) string { return strings.ReplaceAll(test.key, "V", "("+value+")") }
			node := newJobNode(t, "CREATE TABLE t (number INT UNIQUE, n, "+test.definition,
				fmt.Sprintf("INSERT INTO t SELECT value, 0, %s FROM generate_series(1, %d)", formatKey("value * 1000"), rowCount))
			random, moveCount := rand.New(rand.NewPCG(17, 0)), 0
			newMove := func(movedCount int) string {
				moveCount++
				first := random.IntN(rowCount - movedCount)
				key := formatKey(fmt.Sprintf("((number * 7 + %d) %% 1000 - 200) * 1000 + %d", random.IntN(1000), moveCount))
				return fmt.Sprintf("UPDATE t SET (a, b) = (%s) WHERE number > %d AND number <= %d AND number <> 301", key, first, first+movedCount)
			}
			holder := node.beginTransaction()
			holder.runSQL("SELECT n FROM t WHERE number = 301 FOR UPDATE")
			request := newBatchedRequest("UPDATE t SET n = n + 1")
			request.IdempotencyKey = "key"
			_, finish := node.pauseAtPhase("waiting for a row lock", request)
			for range 8 {
				node.mustExecute(newMove(1), newMove(3))
				requireContains(t, node.executeAtomic(newMove(200), "SELECT count(*) FROM generate_series(1, 20000)"), "20000")
				mover := node.beginTransaction()
				mover.runSQL(newMove(4), "SAVEPOINT outer_one", newMove(4), "SAVEPOINT inner_one", newMove(4), "RELEASE inner_one", "ROLLBACK TO OUTER_ONE")
				requireContains(t, mover.runSQL(strings.Replace(newMove(4), "UPDATE t SET", "UPDATE OR FAIL t SET number = 0,", 1)), "UNIQUE")
				mover.runSQL(newMove(4))
				require.NoError(t, mover.commitToNode())
			}
			node.restartWriter()
			holder.Rollback()
			finish()
			for range 100 {
				node.mustExecute(newMove(2))
			}
			requireContains(t, node.executeRequest(request), fmt.Sprintf("changed %d,", rowCount))
			requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n <> 1"), "0")
			requireEqual(t, node.countPhase("executing") > 0, true)
		})
	}
}

const movedRowSchema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t SELECT value * 1000, 0 FROM generate_series(1, 600)"

func TestBatchedStatementFollowsManyAdjacentMovedRows(t *testing.T) {
	for sql, expected := range map[string]string{"UPDATE t SET n = n + 1": "600,0", "DELETE FROM t": "0,0"} {
		node := newJobNode(t, movedRowSchema)
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE id = 400000 FOR UPDATE")
		node.runAtPhase("waiting for a row lock", func(api.Job) {
			node.mustExecute("UPDATE t SET id = -id WHERE id > 400000", "UPDATE t SET id = 500000 + id / 1000 WHERE id BETWEEN 0 AND 399999")
			holder.Rollback()
		})
		requireContains(t, node.executeRequest(newBatchedRequest(sql)), "changed 600,")
		requireEqual(t, node.querySQL("SELECT count(*), count(nullif(n, 1)) FROM t"), expected)
	}
}

func TestWritesThatMoveManyPendingRowsContinueDuringABatchedStatement(t *testing.T) {
	for sql, expected := range map[string]string{"UPDATE t SET n = n + 1": "1", "UPDATE t SET n = n": "0"} {
		node := newJobNode(t, `CREATE TABLE t (id PRIMARY KEY, n, number) WITHOUT ROWID;
			INSERT INTO t SELECT printf('%01000d', value), 0, value FROM generate_series(1, 200);
			CREATE TRIGGER copy AFTER UPDATE ON t BEGIN SELECT 1; END`)
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE number = 1 FOR UPDATE")
		_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest(sql))
		requireContains(t, node.executeAtomic("UPDATE t SET id = id || '.' WHERE number BETWEEN 2 AND 199"), "changed 198,")
		requireContains(t, node.executeAtomic("UPDATE t SET id = 'x' || id WHERE number > 1"), "changed 199,")
		holder.Rollback()
		requireContains(t, finish(), "changed 200,")
		requireEqual(t, node.querySQL("SELECT DISTINCT n FROM t"), expected)
	}
}

func TestWritesThatMoveManyVisitedRowsContinueDuringABatchedStatement(t *testing.T) {
	for _, sql := range []string{"UPDATE t SET n = 1 WHERE n = 0", "UPDATE t SET n = n + 1"} {
		node := newJobNode(t, `CREATE TABLE t (status, id, n, number, PRIMARY KEY (status, id)) WITHOUT ROWID;
			INSERT INTO t SELECT iif(value < 600, 1, 3), printf('%0900d', value), 0, value FROM generate_series(1, 600)`)
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE number = 599 FOR UPDATE")
		_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest(sql))
		requireContains(t, node.executeAtomic("UPDATE t SET status = 2 WHERE number <= 200"), "changed 200,")
		holder.Rollback()
		requireContains(t, finish(), "changed")
		requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n <> 1"), "0")
	}
}

func TestBatchedStatementVisitsEachRowOnceAtTheLimitOfMovedKeys(t *testing.T) {
	for name, test := range map[string]struct{ triggers, batched, move, expected string }{
		"conditional trigger": {"CREATE TRIGGER audit AFTER UPDATE ON t BEGIN SELECT 1; END; CREATE TRIGGER fill AFTER UPDATE OF n ON t BEGIN INSERT INTO visits VALUES (new.number); END",
			"UPDATE t SET n = n", "UPDATE t SET status = 0 WHERE number > 600", "0,800"},
		"constant value": {"", "UPDATE t SET n = 1", "UPDATE t SET status = 2, n = 2 WHERE number <= 200", "1000,0"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newJobNode(t, `CREATE TABLE t (status, id, n, number, PRIMARY KEY (status, id)) WITHOUT ROWID;
				INSERT INTO t SELECT iif(value < 600, 1, 3), printf('%0900d', value), 0, value FROM generate_series(1, 800);
				CREATE TABLE visits (number PRIMARY KEY);`+test.triggers)
			holder := node.beginTransaction()
			holder.runSQL("SELECT n FROM t WHERE number = 599 FOR UPDATE")
			_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest(test.batched))
			requireContains(t, node.executeAtomic(test.move), "changed 200,")
			holder.Rollback()
			requireContains(t, finish(), "changed 800,")
			requireEqual(t, node.querySQL("SELECT sum(n), (SELECT count(*) FROM visits) FROM t"), test.expected)
		})
	}
}

const replacedRowSchema = `CREATE TABLE t (name TEXT PRIMARY KEY, n, number); INSERT INTO t SELECT value, 0, value FROM generate_series(1, 30000);
	CREATE TABLE events (name TEXT); CREATE TRIGGER rewrite AFTER INSERT ON events BEGIN REPLACE INTO t SELECT * FROM t WHERE name = new.name; END;
	INSERT INTO events VALUES ('first')`

func TestBatchedStatementVisitsAReplacedRow(t *testing.T) {
	for sql, expected := range map[string]string{
		"UPDATE t SET n = n + 1": "30000,1",
		"DELETE FROM t":          "1,1",
		"UPDATE t AS a SET n = n + 1 FROM events e WHERE e.name = 'first'": "30000,1",
	} {
		node := newJobNode(t, replacedRowSchema)
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE name = '9000' FOR UPDATE")
		request := newBatchedRequest(sql)
		request.IdempotencyKey = "key"
		_, finish := node.pauseAtPhase("waiting for a row lock", request)
		node.mustExecute("DELETE FROM t WHERE name = '20000'; INSERT INTO t VALUES ('new', 0, 0)", "INSERT INTO events VALUES ('1'), ('20001'), ('30000')")
		mover := node.beginTransaction()
		mover.runSQL("REPLACE INTO t VALUES ('20002', 0, 20002)", "SAVEPOINT s", "REPLACE INTO t VALUES ('20002', 0, 20002)", "ROLLBACK TO s")
		require.NoError(t, mover.commitToNode())
		node.mustExecute("REPLACE INTO t SELECT * FROM t WHERE number <> 9000 ORDER BY number * 7919 % 30011",
			"UPDATE t SET rowid = -number WHERE name IN ('2', '20003')", "REPLACE INTO t (rowid, name, n) VALUES (-70, '20004', 0)")
		node.restartWriter()
		holder.Rollback()
		finish()
		requireContains(t, node.executeRequest(request), "changed 29999,")
		requireEqual(t, node.querySQL("SELECT count(*), count(nullif(n, 1)) FROM t"), expected)
		requireEqual(t, node.querySQL("SELECT n FROM t WHERE name = 'new'"), "0")
	}
}

func TestBatchedStatementVisitsReplacedRowsWithScatteredRowids(t *testing.T) {
	node := newJobNode(t, replacedRowSchema)
	holder := node.beginTransaction()
	holder.runSQL("SELECT n FROM t WHERE name = '1' FOR UPDATE")
	_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
	node.mustExecute("REPLACE INTO t (rowid, name, n) SELECT number * 64, name, n FROM t WHERE number > 25000")
	holder.Rollback()
	requireContains(t, finish(), "changed 30000,")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n = 1"), "30000")
}
