package sqltest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
)

func TestFailedRequestDisturbsNoOtherInItsBatch(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY);
		CREATE TRIGGER refuse AFTER INSERT ON t WHEN new.id < 0 BEGIN SELECT raise(ROLLBACK, 'negative'); END;`
	for _, test := range []struct{ schema, sql string }{
		{schema, "INSERT INTO t VALUES (5), (1)"},
		{schema, "INSERT OR FAIL INTO t VALUES (5), (1)"},
		{schema, "INSERT OR ROLLBACK INTO t VALUES (5), (1)"},
		{schema, "INSERT INTO t VALUES (5), (-1)"},
		{schema, "INSERT INTO t VALUES (5); CREATE TABLE t (a)"},
		{schema, "DELETE FROM t; DROP TABLE t; SELECT * FROM t"},
		{schema + "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)", "INSERT INTO child VALUES (2)"},
	} {
		node := newTestNode(t, test.schema)
		node.restartWriter()
		results := node.executeBatch(
			newCommand(newRequest(true, "INSERT INTO t VALUES (1)")),
			newCommand(newRequest(true, "INSERT INTO t VALUES (6)", test.sql, "INSERT INTO t VALUES (7)")),
			newCommand(newRequest(false, "INSERT INTO t VALUES (3)", test.sql, "INSERT INTO t VALUES (2)")))
		requireEqual(t, results[0], "changed 1, id 1")
		requireContains(t, results[1], "error: ")
		requireContains(t, results[2], "changed 1, id 3 | error: ")
		requireEqual(t, node.querySQL("SELECT * FROM t"), "1; 2; 3")
	}
}

const unknownRowidResult = "error: last_insert_rowid() is not known, because no earlier INSERT of this request or transaction " +
	"has stored a rowid\nHint: Use INSERT ... RETURNING."

func TestCountersBelongToOneRequest(t *testing.T) {
	const counters = "SELECT last_insert_rowid(), changes(), total_changes()"
	node := newTestNode(t, "CREATE TABLE t (a)")
	request := newRequest(false, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2), (3)", "CREATE TABLE u (a)", counters)
	requireEqual(t, node.executeRequest(request), "changed 1, id 1 | changed 2, id 3 | changed 2, id 3 | 3,2,3")
	requireEqual(t, node.executeAtomic("SELECT last_insert_rowid()"), unknownRowidResult)
	requireEqual(t, node.executeAtomic("SELECT changes()"), "error: changes() is not known, because no INSERT, UPDATE or DELETE of this "+
		"request or transaction has ended\nHint: Use the row count in the result of the write.")
	requireEqual(t, node.executeAtomic("SELECT total_changes()"), "0")
}

func TestRandomValuesDifferBetweenCallsStatementsAndRequests(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a UNIQUE, b UNIQUE DEFAULT (randomblob(16)))")
	for range 2 {
		node.mustExecute("INSERT INTO t (a) VALUES (random()), (random())", "INSERT INTO t (a) VALUES (random())")
	}
	if first := node.querySQL("SELECT random()"); first == node.querySQL("SELECT random()") {
		t.Fatalf("two reads returned the same random value %s", first)
	}
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	const insert = "INSERT INTO t SELECT randomblob(3000) FROM generate_series(1, 50)"
	var budget diskspace.GrowthBudget
	node := openTestNode(t, Options{Writer: writer.Options{GrowthBudget: &budget}})
	node.mustExecute("CREATE TABLE t (a)", insert)
	node.restartWriter()
	budget.Reset("n1", 0, 1<<30, 0)
	results := node.executeBatch(newCommand(newRequest(true, "UPDATE t SET a = zeroblob(3000)")), newCommand(newRequest(true, insert)))
	requireContains(t, results, "[changed 50, id 0 refused: disk is full")
	requireEqual(t, node.executeAtomic("DELETE FROM t"), "changed 50, id 0")
	requireContains(t, node.executeAtomic(insert), "refused: disk is full")
	budget.Reset("n1", 1<<20, 1<<30, 0)
	requireEqual(t, node.executeAtomic(insert, "PRAGMA integrity_check"), "changed 50, id 50 | ok")
}

func TestSettingsEndWithTheirTransaction(t *testing.T) {
	node := newTestNode(t, "PRAGMA foreign_keys = OFF", "PRAGMA legacy_alter_table = ON", "PRAGMA defer_foreign_keys = ON", "CREATE TABLE t (a)")
	requireEqual(t, node.executeAtomic("PRAGMA foreign_keys", "PRAGMA legacy_alter_table", "PRAGMA defer_foreign_keys"), "1 | 0 | 0")
}

func TestOversizedResultOrSchemaIsRolledBack(t *testing.T) {
	require.LongRun(t)
	node := openTestNode(t, Options{})
	requireContains(t, node.executeAtomic("CREATE TABLE t (a)", "SELECT zeroblob(60000000), zeroblob(60000000)"), "results of a write exceed")
	requireContains(t, node.executeAtomic("CREATE VIEW v AS SELECT 1 IN (1"+strings.Repeat(",1", 1_200_000)+")"), "the schema needs")
	requireEqual(t, node.querySQL("SELECT count(*) FROM sqlite_schema"), "0")
}

func TestDeepNestingFailsWithoutHarm(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)", "INSERT INTO t VALUES (1)")
	requireEqual(t, node.executeAtomic("SELECT a"+strings.Repeat(" + a", 989)+" FROM t"), "990")
	chain := "WITH c0 AS (SELECT a FROM t)"
	for index := range 2000 {
		chain += fmt.Sprintf(", c%d AS (SELECT DISTINCT a FROM c%d)", index+1, index)
	}
	for _, sql := range []string{
		chain + " SELECT * FROM c2000", "SELECT " + strings.Repeat("abs(", 2000) + "1" + strings.Repeat(")", 2000),
	} {
		requireContains(t, node.executeAtomic("DELETE FROM t", sql), "error: ")
		requireContains(t, node.querySQL(sql, "SELECT * FROM t"), " | 1")
	}
}

func TestFailureAfterPagesWereSpilledIsRolledBack(t *testing.T) {
	node := openTestNodeWithCache(t, 16<<20, Options{
		Database: database.Options{BaseGrowthBytes: 80 << 20}, Writer: writer.Options{LongWriteThreshold: query.NoTimeout},
	})
	node.mustExecute("CREATE TABLE t (a)", "INSERT INTO t SELECT randomblob(500) FROM generate_series(1, 100)")
	expected := hashPages(t, node.Store)
	result := node.executeAtomic("CREATE TABLE u (a)", "UPDATE t SET a = 0",
		withEndlessSeries("INSERT INTO u SELECT zeroblob(1000000) FROM series"))
	requireContains(t, result, "error: new and temporary data exceed the limit of 80 MiB")
	requireEqual(t, hashPages(t, node.Store), expected)
}

func TestIdempotencyKeyReturnsTheFirstResult(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	const insert, insertLarge = "INSERT INTO t VALUES (random()) RETURNING a", "INSERT INTO t VALUES (1) RETURNING zeroblob(300000)"
	first := node.executeWithKey("key", insert)
	requireEqual(t, node.executeWithKey("key", insert), first)
	node.restartWriter()
	requireEqual(t, node.executeWithKey("key", insert), first)
	requireEqual(t, node.executeWithKey("key", "DELETE FROM t"), `refused: idempotency key "key" was already used by a different request`)
	node.executeWithKey("large", insertLarge)
	requireContains(t, node.executeWithKey("large", insertLarge), "has already run")

	const selectMedium = "SELECT randomblob(5000)"
	for index := range 130 { // These results evict one another, but no key.
		expected := node.executeWithKey(fmt.Sprint(index), selectMedium)
		require.NoError(t, node.putRecord("user/a", []byte{1}))
		node.restartWriter()
		requireEqual(t, node.executeWithKey(fmt.Sprint(index), selectMedium), expected)
	}
	requireContains(t, node.executeWithKey("0", selectMedium), "has already run")
	requireEqual(t, node.executeWithKey("key", insert), first)
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "2")
}

func TestOversizedInputIsRefusedBeforeItIsLogged(t *testing.T) {
	for _, request := range []*query.Request{
		{IdempotencyKey: strings.Repeat("k", query.MaxIdempotencyKeyBytes+1)},
		{Statements: []query.Statement{{Parameters: []query.Value{query.NewBlob(make([]byte, 2*query.MaxRequestBytes))}}}},
	} {
		command := newCommand(request)
		_, err := newTestNode(t).Jobs.Execute(t.Context(), &command)
		requireEqual(t, query.GetClass(err), query.ClassLimit)
	}
}

func TestRecordsAreBoundedAndSorted(t *testing.T) {
	node := newTestNode(t)
	requireEqual(t, query.GetClass(node.putRecord("large", make([]byte, database.MaxRecordBytes))), query.ClassLimit)
	require.NoError(t, errors.Join(
		node.putRecord("history/2", []byte("b")), node.putRecord("history/1", make([]byte, 9000)), node.putRecord("history/3", []byte("c")),
		node.putRecord("user/a", []byte("old")), node.putRecord("user/a", []byte("new")), node.putRecord("user/b", []byte{}),
		node.putRecord("user/b", nil), node.putRecord("absent", nil)))
	records := node.Database.Catalog().Records
	requireEqual(t, fmt.Sprintf("%s", records.WithNewest("history/", 2)), "[{history/2 b} {history/3 c} {user/a new}]")
	requireEqual(t, len(records.SelectPrefix("history/")), 3)
}
