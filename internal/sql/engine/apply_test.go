package engine

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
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
		results := node.applyBatch(
			encodeTestRequest(t, newRequest(true, "INSERT INTO t VALUES (1)")),
			encodeTestRequest(t, newRequest(true, "INSERT INTO t VALUES (6)", test.sql, "INSERT INTO t VALUES (7)")),
			encodeTestRequest(t, newRequest(false, "INSERT INTO t VALUES (3)", test.sql, "INSERT INTO t VALUES (2)")))
		requireEqual(t, formatResult(t, results[0]), "changed 1, id 1")
		requireContains(t, formatResult(t, results[1]), "error: ")
		requireContains(t, formatResult(t, results[2]), "changed 1, id 3 | error: ")
		requireEqual(t, node.querySQL("SELECT * FROM t"), "1; 2; 3")
	}
}

func TestCountersBelongToOneRequest(t *testing.T) {
	const counters = "SELECT last_insert_rowid(), changes(), total_changes()"
	node := newTestNode(t, "CREATE TABLE t (a)")
	request := newRequest(false, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2), (3)", "CREATE TABLE u (a)", counters)
	requireEqual(t, node.executeRequest(request), "changed 1, id 1 | changed 2, id 3 | changed 2, id 3 | 3,2,3")
	requireEqual(t, node.executeAtomic(counters), "0,0,0")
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

func TestRunawayWritesFailAndChangeNothing(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)", "INSERT INTO t VALUES (1)")
	for _, sql := range []string{
		withEndlessSeries("SELECT count(*) FROM series"),
		withEndlessSeries("INSERT INTO t SELECT zeroblob(100000) FROM series"),
		withEndlessSeries("SELECT sum(length(hex(randomblob(1000000)))) FROM series"),
		"WITH RECURSIVE path(text) AS (SELECT 'a' UNION ALL SELECT text || 'a' FROM path) SELECT count(*) FROM path",
		"SELECT instr(hex(zeroblob(2000000)), hex(zeroblob(1000000)) || '1')",
		"SELECT count(*) FROM generate_series(1, 1e18)",
	} {
		result := node.executeRequest(newRequest(false, "DELETE FROM t; "+sql, "DELETE FROM t"))
		requireEqual(t, strings.Count(result, "limit of"), 2)
	}
	requireEqual(t, node.executeAtomic("INSERT INTO t VALUES (zeroblob(70000000))"), "error: string or blob too big")
	requireEqual(t, node.querySQL("SELECT * FROM t", "PRAGMA integrity_check"), "1 | ok")
}

func TestOversizedResultOrSchemaIsRolledBack(t *testing.T) {
	node := openTestNode(t, pagestoretest.OpenStore(t, pagestore.Options{}), Options{}, defaultLimits)
	requireContains(t, node.executeAtomic("CREATE TABLE t (a)", "SELECT zeroblob(60000000), zeroblob(60000000)"), errResultLimit.Message)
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
	limits := defaultLimits
	limits.base.GrowthBytes = 80 << 20
	node := openTestNode(t, pagestoretest.OpenStore(t, pagestore.Options{}), Options{}, limits)
	node.mustExecute("CREATE TABLE t (a)", "INSERT INTO t SELECT randomblob(500) FROM generate_series(1, 100)")
	expected := hashPages(t, node.store)
	result := node.executeAtomic("CREATE TABLE u (a)", "UPDATE t SET a = 0",
		withEndlessSeries("INSERT INTO u SELECT zeroblob(1000000) FROM series"))
	requireContains(t, result, "error: new and temporary data exceed the limit of 80 MiB")
	requireEqual(t, hashPages(t, node.store), expected)
}

func TestIdempotencyKeyReturnsTheFirstResult(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	executeWithKey := func(key, sql string) string {
		request := newRequest(true, sql)
		request.IdempotencyKey = key
		return node.executeRequest(request)
	}
	const insert, insertLarge = "INSERT INTO t VALUES (random()) RETURNING a", "INSERT INTO t VALUES (1) RETURNING zeroblob(300000)"
	first := executeWithKey("key", insert)
	requireEqual(t, executeWithKey("key", insert), first)
	require.NoError(t, node.Reload())
	requireEqual(t, executeWithKey("key", insert), first)
	requireEqual(t, executeWithKey("key", "DELETE FROM t"), `refused: idempotency key "key" was already used by a different request`)
	executeWithKey("large", insertLarge)
	requireContains(t, executeWithKey("large", insertLarge), "has already run")

	const selectMedium = "SELECT randomblob(5000)"
	for index := range 20 { // These results evict one another, but no key.
		expected := executeWithKey(fmt.Sprint(index), selectMedium)
		require.NoError(t, node.propose(EncodePutRecord("user/a", nil)))
		require.NoError(t, node.Reload())
		requireEqual(t, executeWithKey(fmt.Sprint(index), selectMedium), expected)
	}
	requireContains(t, executeWithKey("0", selectMedium), "has already run")
	requireEqual(t, executeWithKey("key", insert), first)
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "2")
}

func TestOversizedInputIsRefusedBeforeItIsLogged(t *testing.T) {
	for _, request := range []*query.Request{
		{IdempotencyKey: strings.Repeat("k", query.MaxIdempotencyKeyBytes+1)},
		{Statements: []query.Statement{{Parameters: []query.Value{query.NewBlob(make([]byte, query.MaxRequestBytes))}}}},
	} {
		_, err := EncodeRequest(request, testTime)
		requireEqual(t, query.GetClass(err), query.ClassLimit)
	}
}

func TestRecordsSurviveReload(t *testing.T) {
	node := newTestNode(t)
	results := node.applyBatch(
		EncodePutRecord("large", make([]byte, maxRecordBytes)),
		EncodePutRecord("history/2", []byte("b")), EncodePutRecord("history/1", make([]byte, 9000)),
		EncodePutRecord("history/3", []byte("c")),
		EncodePutRecord("user/a", []byte("old")), EncodePutRecord("user/a", []byte("new")), EncodePutRecord("user/b", nil),
		EncodeDeleteRecord("user/b"), EncodeDeleteRecord("absent"), EncodeTrimRecords("history/", 2))
	requireEqual(t, results[0].Error.Class, query.ClassLimit)
	for range 2 {
		requireEqual(t, fmt.Sprintf("%s", node.ListRecords("history/")), "[{history/2 b} {history/3 c}]")
		requireEqual(t, len(node.ListRecords("")), 3)
		value, _ := node.GetRecord("user/a")
		requireEqual(t, string(value), "new")
		require.NoError(t, node.Reload())
	}
}

func TestUnknownCommandVersionPublishesNothing(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	insert := encodeTestRequest(t, newRequest(true, "INSERT INTO t VALUES (1)"))
	_, err := node.Apply([]Entry{{Command: insert}, {Command: []byte{commandFormatVersion + 1, 1}}}, 3, nil)
	requireContains(t, err, "format version 2")
	require.NoError(t, node.Reload())
	node.applyBatch(insert)
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "1")
}
