package sqltest

import (
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestJobsWaitForRowLocks(t *testing.T) {
	const updateSQL = "UPDATE big SET n = n * 2"
	for name, newJobRequest := range map[string]func() *query.Request{
		"batched":    func() *query.Request { return newKeyedBatchedRequest("key", updateSQL+" WHERE id < 100") },
		"long write": func() *query.Request { return newRequest(true, updateSQL) },
		"on writer":  func() *query.Request { return newRequest(true, updateSQL, "PRAGMA page_count") },
		"schema change": func() *query.Request {
			return newRequest(true, "CREATE INDEX big_body ON big (body)", updateSQL+" WHERE id = 50")
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := newJobNode(t, jobSchema, "DELETE FROM big WHERE id > 1000")
			holder := node.beginTransaction()
			requireEqual(t, holder.runSQL("SELECT n FROM big WHERE id = 50 FOR UPDATE"), "50")
			limited := newJobRequest()
			limited.Statements[0].LockTimeout = time.Millisecond
			requireContains(t, node.executeRequest(limited), lockFailure)

			holder.runSQL("UPDATE big SET n = 51 WHERE id = 50")
			node.runAtPhase("waiting for a row lock", func(api.Job) {
				if err := holder.commitToNode(); err != nil {
					t.Error(err)
				}
			})
			node.executeRequest(newJobRequest())
			requireEqual(t, node.querySQL("SELECT n FROM big WHERE id = 50"), "102")
			node.requireIntegrity()
			next := node.beginTransaction()
			requireEqual(t, next.runSQL("SELECT n FROM big WHERE id = 50 FOR UPDATE NOWAIT"), "102")
			require.NoError(t, next.commitToNode())
		})
	}
}

func TestLaterStatementOfARequestThatIsNotAtomicWaitsForRowLocks(t *testing.T) {
	node := newTestNode(t, accountSchema, "CREATE TABLE log (body); INSERT INTO log SELECT zeroblob(9000) FROM generate_series(1, 9)")
	newLockedRequest := func(timeout time.Duration) *query.Request {
		request := newRequest(false, "DELETE FROM log WHERE rowid = 1", "INSERT INTO log VALUES (zeroblob(90000))", "CREATE TABLE added (a)",
			"UPDATE account SET balance = balance * 2")
		request.Statements[0].LockTimeout = timeout
		return request
	}
	const readSQL = "SELECT sum(length(body)), (SELECT count(*) FROM sqlite_schema WHERE name = 'added'), (SELECT sum(balance) FROM account) FROM log"
	holder := node.beginTransaction()
	holder.runSQL("SELECT balance FROM account WHERE id = 1 FOR UPDATE", "UPDATE account SET balance = 11 WHERE id = 1")
	requireContains(t, node.executeRequest(newLockedRequest(time.Millisecond)), lockFailure)
	node.mustExecute("UPDATE account SET balance = 20 WHERE id = 2")
	requireEqual(t, node.querySQL(readSQL), "81000,0,30")
	node.requireIntegrity()

	getResult := node.submitCommand(t.Context(), newCommand(newLockedRequest(0)))
	require.NoError(t, holder.commitToNode())
	requireContains(t, getResult(), "changed 2")
	requireEqual(t, node.querySQL(readSQL), "162000,1,62")
	node.requireIntegrity()
}
