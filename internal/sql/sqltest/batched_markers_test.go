package sqltest

import (
	"context"
	"testing"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
)

func newTypedBatchedRequest(sql string) *query.Request {
	request := newBatchedRequest(sql)
	request.Statements[0].EnforcesTypes = true
	return request
}

func TestBatchedUpdateChecksRanges(t *testing.T) {
	node := newJobNode(t, `CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY, micros BIGINT, small SMALLINT, square BIGINT);
		INSERT INTO t VALUES (1, 12345678901234567, 20000, 0);
		CREATE TRIGGER r AFTER UPDATE OF square ON t BEGIN UPDATE t SET micros = micros * micros; END`)
	for _, request := range []*query.Request{
		newTypedBatchedRequest("UPDATE t SET micros = micros * 1000000"),
		newTypedBatchedRequest("; /* comment */ UPDATE t SET small = small * 2;"),
		newBatchedRequest(translate.ChecksRangesMarker + "UPDATE t SET square = 1"),
	} {
		requireContains(t, node.executeRequest(request), "out of range")
		requireEqual(t, node.querySQL("SELECT * FROM t"), "1,12345678901234567,20000,0")
	}
}

func TestBatchedDeleteRetiresKeysOfUntypedTable(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t (/* quorate_untyped */ id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
	requireContains(t, node.executeRequest(newBatchedRequest(translate.RetiresKeysMarker+"DELETE FROM t WHERE id > 1")), "changed 2")
	requireEqual(t, node.executeAtomic("INSERT INTO t DEFAULT VALUES RETURNING id"), "4")
}

func TestKeyOfRunningBatchedStatementStopsUnbatchedRequests(t *testing.T) {
	const sql = "UPDATE t SET n = n + 1"
	node := newJobNode(t, "CREATE TABLE t (n); INSERT INTO t SELECT 0 FROM generate_series(1, 20)")
	batched, retry := newBatchedRequest(sql), newRequest(false, sql)
	batched.IdempotencyKey, retry.IdempotencyKey = "key", "key"
	_, finish := node.pauseAtPhase("changing rows", batched)
	requireContains(t, node.executeWithKey("key", "DELETE FROM t WHERE rowid = 1"), query.NewKeyReuseError("key").Message)
	getRetryResult := node.submitCommand(context.Background(), newCommand(retry))
	result := finish()
	requireContains(t, result, "changed 20")
	requireEqual(t, getRetryResult(), result)
	requireEqual(t, node.querySQL("SELECT count(*), max(n) FROM t"), "20,1")
}

func TestBatchedStatementKeepsNumericParameterNames(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t (n); INSERT INTO t SELECT 0 FROM generate_series(1, 100)")
	request := newBatchedRequest("UPDATE t SET n = n + :2")
	request.Statements[0].Parameters, request.Statements[0].Names = []query.Value{query.NewInteger(1000)}, []string{"2"}
	requireContains(t, node.executeRequest(request), "changed 100")
	requireEqual(t, node.querySQL("SELECT min(n), max(n) FROM t"), "1000,1000")
}
