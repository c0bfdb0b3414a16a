package sqltest

import (
	"testing"

	"quorate/api"
	"quorate/internal/storage/diskspace"
)

func TestJobsThatCopyPagesWaitForDiskSpace(t *testing.T) {
	const reserveBytes, waitingPhase = 64 << 20, "waiting for disk space"
	for phase, sql := range map[string]string{"moving pages": "VACUUM", "staging": "UPDATE t SET id = -id", "merging": "UPDATE t SET id = -id"} {
		t.Run(phase, func(t *testing.T) {
			node, budget := newUnopenedJobNode(), new(diskspace.GrowthBudget)
			options := node.getOptions()
			options.Writer.GrowthBudget = budget
			node.testNode = openTestNodeWithCache(t, 16<<20, options)
			node.mustExecute("CREATE TABLE dropped AS SELECT value AS id, zeroblob(3000) AS body FROM generate_series(1, 400)")
			node.mustExecute("CREATE TABLE t AS SELECT * FROM dropped", "CREATE TABLE other AS SELECT 1 AS id")
			node.mustExecute("DROP TABLE dropped")
			node.waitForCleanup()
			var deleteResult string
			node.runAtPhase(phase, func(api.Job) { budget.Reset("n1", -reserveBytes/4, reserveBytes, 0) })
			node.runAtPhase(waitingPhase, func(api.Job) {
				deleteResult = node.executeAtomic("DELETE FROM other RETURNING 'deleted'")
				budget.Reset("n1", reserveBytes, reserveBytes, 0)
			})
			node.mustExecute(sql)
			node.requireIntegrity()
			requireEqual(t, node.countPhase(waitingPhase), 1)
			requireContains(t, deleteResult, "deleted")
		})
	}
}

func TestWriteThatAFullDiskRefusesDoesNotUndoALaterStepOfAJob(t *testing.T) {
	node, budget := newNodeWithBudget(t, "CREATE TABLE dropped AS SELECT zeroblob(3000) AS body FROM generate_series(1, 1500)", "CREATE TABLE t (body)")
	wait, resume := node.pauseCleanup("freeing pages")
	node.mustExecute("DROP TABLE dropped")
	wait()
	budget.Reset("n1", -testReserveBytes, testReserveBytes, 0)
	// The savepoint gives the writer a journal, whose playback is refused too.
	requireContains(t, node.executeAtomic("SAVEPOINT s", "ROLLBACK TO s", "INSERT INTO t VALUES (zeroblob(9000))"), "disk is full")
	budget.Reset("n1", testReserveBytes, testReserveBytes, 0)
	resume()
	node.waitForCleanup()
	node.mustExecute("INSERT INTO t VALUES (1)")
	node.requireIntegrity()
}

func TestBatchedStatementThatAFullDiskRefusesCanBeRepeatedUnderItsKey(t *testing.T) {
	node, budget := newNodeWithBudget(t, "CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, 100)")
	request := newBatchedRequest("UPDATE t SET n = n + 1")
	request.IdempotencyKey = "increment"
	budget.Reset("n1", -testReserveBytes, testReserveBytes, 0)
	requireContains(t, node.executeRequest(request), "disk is full")
	budget.Reset("n1", testReserveBytes, testReserveBytes, 0)
	requireContains(t, node.executeRequest(request), "changed 100")
	requireEqual(t, node.querySQL("SELECT sum(n) FROM t"), "200")
}
