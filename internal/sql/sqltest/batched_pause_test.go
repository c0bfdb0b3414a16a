package sqltest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	pausingSchema = `CREATE TABLE t (id INTEGER PRIMARY KEY, n INT CHECK (n < 10));
		INSERT INTO t SELECT value, iif(value = 2000, 9, 0) FROM generate_series(1, 3000)`
	incrementSQL = "UPDATE t SET n = n + 1"
	repairSQL    = "UPDATE t SET n = 0 WHERE id = 2000"
)

func newKeyedBatchedRequest(key, sql string) *query.Request {
	request := newBatchedRequest(sql)
	request.IdempotencyKey = key
	return request
}

// executeFailing returns the error of the only statement of request.
func (n *testNode) executeFailing(request *query.Request) *query.Error {
	result, err := n.Jobs.Execute(n.t.Context(), new(newCommand(request)))
	var collector query.Collector
	require.NoError(n.t, err)
	require.NoError(n.t, query.Replay(result.Records, &collector))
	if collector.Results[0].Error == nil {
		n.t.Fatalf("%s has succeeded", request.Statements[0].SQL)
	}
	return collector.Results[0].Error
}

func (n *testNode) waitForJobs() {
	require.WaitUntil(n.t, time.Minute, "the end of the jobs", func() bool { return len(n.listJobs()) == 0 })
}

func TestFailedBatchedStatementIsFinishedExactlyOnce(t *testing.T) {
	for name, finish := range map[string]func(*jobNode, *query.Request){
		"resume": func(node *jobNode, request *query.Request) {
			require.NoError(t, node.Jobs.ResumeJob(api.GetJobID(request.IdempotencyKey)))
			node.waitForJobs()
		},
		"retry": func(node *jobNode, request *query.Request) {
			requireEqual(t, node.executeRequest(request), "changed 3000, id 0")
		},
		"retry that is not batched": func(node *jobNode, request *query.Request) {
			plain := *request
			plain.Batched = false
			requireEqual(t, node.executeRequest(&plain), "changed 3000, id 0")
		},
	} {
		for _, sql := range []string{incrementSQL, incrementSQL + " WHERE n >= 0"} {
			t.Run(name+" of "+sql, func(t *testing.T) {
				node, request := newJobNode(t, pausingSchema), newKeyedBatchedRequest("key", sql)
				id, failure := api.GetJobID("key"), node.executeFailing(request)
				requireEqual(t, sqlstate.ConvertError(failure).Code, sqlstate.PartiallyExecuted)
				requireContains(t, failure.Message, "CHECK constraint failed")
				requireContains(t, failure.Message, "quorate job resume "+id)
				requireContains(t, node.executeFailing(request).Message, "is paused") // The cause remains.
				requireContains(t, node.executeRequest(newKeyedBatchedRequest("other", sql)), "half done as job "+id)
				requireContains(t, node.executeRequest(newKeyedBatchedRequest("corrected", "UPDATE T SET n = min(n + 1, 9)")), "half done as job "+id)
				requireContains(t, node.executeRequest(newKeyedBatchedRequest("key", "DELETE FROM t")), "already used")
				node.restartWriter()
				requireEqual(t, node.listJobs()[0].Phase, "paused after error 23514")
				requireEqual(t, node.listJobs()[0].RowsAffected, int64(node.queryInteger("SELECT count(*) FROM t WHERE n = 1")))
				// A visited and a pending row change sides of the cursor during the pause.
				node.mustExecute(repairSQL, "UPDATE t SET id = -1 WHERE id = 2999", "UPDATE t SET id = 2999 WHERE id = 1")
				finish(node, request)
				requireEqual(t, node.querySQL("SELECT count(*), min(n), max(n) FROM t"), "3000,1,1")
				requireEqual(t, node.executeRequest(request), "changed 3000, id 0")
				node.waitForJobs()
			})
		}
	}
}

func TestCanceledPausedStatementKeepsItsErrorAndMayStartAgain(t *testing.T) {
	node, request := newJobNode(t, pausingSchema), newKeyedBatchedRequest("key", incrementSQL)
	requireContains(t, node.executeFailing(request).Message, "is paused")
	require.NoError(t, node.Jobs.CancelJob(t.Context(), api.GetJobID("key")))
	node.restartWriter()
	requireEqual(t, len(node.listJobs()), 0)
	requireEqual(t, node.executeFailing(request).Reason, query.ReasonPartiallyExecuted)
	requireContains(t, node.Jobs.ResumeJob(api.GetJobID("key")).Error(), "no paused job")
	node.mustExecute(repairSQL)
	requireEqual(t, node.executeRequest(newBatchedRequest(incrementSQL)), "changed 3000, id 0")
}

func TestBatchedStatementThatHasChangedNothingFailsLikeAnyOther(t *testing.T) {
	node := newJobNode(t, pausingSchema)
	failure := node.executeFailing(newBatchedRequest(incrementSQL + " WHERE id = 2000"))
	requireEqual(t, sqlstate.ConvertError(failure).Code, sqlstate.CheckViolation)
	node.waitForJobs()
}

func TestBatchedDeleteReplacesAPausedOne(t *testing.T) {
	node := newJobNode(t, pausingSchema, "CREATE TABLE child (id REFERENCES t); INSERT INTO child VALUES (2000)")
	requireContains(t, node.executeFailing(newKeyedBatchedRequest("first", "DELETE FROM t")).Message, "is paused")
	node.mustExecute("DELETE FROM child")
	requireContains(t, node.executeRequest(newKeyedBatchedRequest("second", "DELETE FROM t")), "changed")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "0")
	node.waitForJobs()
}

func TestLeaderChangesDuringAWaitForALockDoNotStopABatchedStatement(t *testing.T) {
	node, request := newJobNode(t, pausingSchema, repairSQL), newKeyedBatchedRequest("key", incrementSQL)
	resume := func() { node.submitCommand(t.Context(), newCommand(request)) }
	for range 5 {
		holder := node.beginTransaction()
		holder.runSQL("SELECT n FROM t WHERE id = 2000 FOR UPDATE")
		waitCount := node.countPhase("waiting for a row lock")
		resume()
		require.WaitUntil(t, time.Minute, "the wait", func() bool { return node.countPhase("waiting for a row lock") > waitCount })
		node.StopWriter()
		holder.Rollback()
		var wait func()
		wait, resume = node.pauseCleanup("changing rows") // The next holder must get its lock first.
		node.StartWriter()
		wait()
	}
	resume()
	requireEqual(t, node.executeRequest(request), "changed 3000, id 0")
}

func TestBatchedStatementReadsOnlyTheRowsThatItsIndexFinds(t *testing.T) {
	node := newTestNode(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, time INT, body); CREATE INDEX t_time ON t (time);
		INSERT INTO t SELECT value, value * 7919 % 100003, 0 FROM generate_series(1, 100000)`)
	for sql, expected := range map[string]string{"DELETE FROM t WHERE time < 0": "changed 0,", "UPDATE t SET body = body + 1 WHERE time BETWEEN 1 AND 10": "changed 10,"} {
		firstIndex := node.LastIndex
		requireContains(t, node.executeRequest(newBatchedRequest(sql)), expected)
		if stepCount := node.LastIndex - firstIndex; stepCount > 8 {
			t.Errorf("%s took %d steps, expected one batch", sql, stepCount)
		}
	}
}

func TestBatchedStatementWithManyMatchesVisitsEachRowOnce(t *testing.T) {
	require.LongRun(t)
	node := newTestNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t SELECT value, 0 FROM generate_series(1, 400000)")
	requireEqual(t, node.executeRequest(newBatchedRequest("UPDATE t SET n = n + 1 WHERE id NOT BETWEEN 20001 AND 60000")), "changed 360000, id 0")
	requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n <> (id NOT BETWEEN 20001 AND 60000)"), "0")
}

func TestBatchedStatementReadsWindowsAfterItsSearchTimesOut(t *testing.T) {
	for _, sql := range []string{
		"UPDATE t SET n = n + 1 WHERE id % 10 = 0", "UPDATE t AS a SET n = n + 1 FROM divisor d WHERE a.id % d.value = 0",
	} {
		node := newTestNode(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t SELECT value, 0 FROM generate_series(1, 20000);
			CREATE TABLE divisor AS SELECT 10 AS value`)
		node.Jobs.MaxSearchTime = time.Nanosecond
		requireEqual(t, node.executeRequest(newBatchedRequest(sql)), "changed 2000, id 0")
		requireEqual(t, node.querySQL("SELECT count(*) FROM t WHERE n <> (id % 10 = 0)"), "0")
	}
}

func TestBatchedStatementFindsRowsThatMoveAfterItsSearch(t *testing.T) {
	for _, movedCount := range []int{10, 6000} {
		node := newJobNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t SELECT 2 * value, 0 FROM generate_series(1, 9000)",
			"CREATE TABLE cost AS SELECT 5000 AS iterations")
		getResult := node.submitCommand(t.Context(), newCommand(newBatchedRequest(
			"UPDATE t SET n = n + (SELECT count(*) > 0 FROM cost, generate_series(id, id + iterations)) WHERE n >= 0")))
		node.waitForChangedRows(1)
		node.mustExecute(fmt.Sprintf("UPDATE t SET id = id - 1 WHERE id > 18000 - 2 * %d; UPDATE cost SET iterations = 0", movedCount))
		requireEqual(t, getResult(), "changed 9000, id 0")
		requireEqual(t, node.querySQL("SELECT min(n), max(n) FROM t"), "1,1")
	}
}

func (d PostgresDatabase) runBatched(sql string, parameters ...string) string {
	node := testNode{d.Leader}
	result, _, _ := strings.Cut(node.executeRequest(&query.Request{Statements: []query.Statement{*d.NewStatement(sql, parameters...)}, Batched: true}), ", id")
	return result
}

func TestBatchedStatementInAPostgresDatabaseHasTheEffectOfTheAtomicOne(t *testing.T) {
	setup := []string{
		`CREATE TABLE "where" (id bigint PRIMARY KEY, n int, "from" text, time timestamptz)`,
		`INSERT INTO "where" SELECT n * 3000 - 900000, n, 'c' || n % 7, '2020-01-01'::timestamptz + n * interval '1 day' FROM generate_series(1, 1500) n`,
		`CREATE INDEX ON "where" (time)`,
		"CREATE TABLE code (code text PRIMARY KEY, n int)", "INSERT INTO code SELECT 'c' || n, n FROM generate_series(0, 500) n",
		"CREATE TABLE audit (id bigint)", "CREATE VIEW codes AS SELECT * FROM code",
		"CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (old.id); RETURN old; END'",
		`CREATE TRIGGER log_row AFTER DELETE ON "where" FOR EACH ROW EXECUTE FUNCTION log_row()`,
	}
	node := newTestNode(t)
	batched, atomic := node.CreateDatabase("batched", setup...), node.CreateDatabase("atomic", setup...)
	const contentSQL = `SELECT (SELECT md5(string_agg(w::text, '' ORDER BY id)) FROM "where" w), (SELECT sum(n) FROM code), (SELECT sum(id) FROM audit)`
	for _, statement := range [][]string{
		{`UPDATE "where" SET n = n + 1 -- comment`},
		{`UPDATE ONLY public."where" AS w SET n = w.n + $2, "from" = (w.from IS DISTINCT FROM 'c1')::text WHERE n % $1 = 0 OR id < 0;`, "3", "5"},
		{`WITH c AS (SELECT * FROM codes WHERE n > 1) UPDATE "where" w SET n = w.n + c.n FROM c WHERE c.code = w.from`},
		{`UPDATE "where" SET n = n + 1 WHERE random() < 2`},
		{`UPDATE code SET n = n + 1, code = code || 'x' WHERE n > $1`, "6"},
		{`DELETE FROM "where" USING code WHERE code = "from" AND code.n = 3`},
		{`DELETE FROM "where" WHERE time < $1`, "2022-01-01"},
		{`DELETE FROM "where"`},
	} {
		expected, _, _ := strings.Cut(node.executeRequest(&query.Request{Statements: []query.Statement{*atomic.NewStatement(statement[0], statement[1:]...)}}), ", id")
		requireContains(t, expected, "changed")
		requireEqual(t, batched.runBatched(statement[0], statement[1:]...), expected)
		requireEqual(t, batched.MustRun(contentSQL), atomic.MustRun(contentSQL))
	}
	for sql, expected := range map[string]string{
		"INSERT INTO audit VALUES (1)":                                "must be UPDATE or DELETE",
		"DELETE FROM code RETURNING n":                                "RETURNING",
		"DELETE FROM codes":                                           "not an ordinary table",
		`UPDATE "where" SET id = 1`:                                   `changes column "id"`,
		"DELETE FROM code WHERE n IN (SELECT n FROM codes LIMIT 5)":   `reads table "code"`,
		`DELETE FROM "where" WHERE id NOT IN (SELECT id FROM audit)`:  `reads table "audit"`,
		"WITH d AS (DELETE FROM audit) DELETE FROM code WHERE n = -1": "write in WITH",
		"DELETE FROM code WHERE n = $1":                               "parameter",
	} {
		requireContains(t, batched.runBatched(sql), expected)
	}
}
