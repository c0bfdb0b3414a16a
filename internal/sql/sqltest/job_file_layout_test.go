package sqltest

import (
	"context"
	"testing"

	"quorate/internal/harness/require"
)

const longUpdateSQL = "UPDATE big SET n = n + 1"

func TestSchemaCheckInLongWriteDoesNotGrowTheFile(t *testing.T) {
	node := newJobNode(t, jobSchema)
	pageCount := node.queryInteger("PRAGMA page_count")
	for _, name := range []string{"sqlite_schema", "SQLITE_MASTER"} {
		requireEqual(t, node.executeAtomic(longUpdateSQL+"; PRAGMA integrity_check("+name+")"), "ok")
	}
	requireEqual(t, node.executeAtomic("CREATE INDEX by_n ON big (n); PRAGMA integrity_check"), "ok")
	if actual := node.queryInteger("PRAGMA page_count"); actual > 2*pageCount {
		t.Errorf("page_count grew from %d to %d", pageCount, actual)
	}
}

func TestIntegrityCheckInWriteReportsNoPagesOfJobs(t *testing.T) {
	const checkSQL, refusal = "INSERT INTO other (body) VALUES (1); PRAGMA integrity_check", "pages of a running job"
	node := newJobNode(t, jobSchema)
	requireEqual(t, node.executeAtomic("CREATE INDEX by_body ON big (body); PRAGMA integrity_check"), "ok")

	_, finish := node.pauseAtPhase("staging", newRequest(true, longUpdateSQL))
	requireContains(t, node.executeAtomic(checkSQL), refusal)
	requireContains(t, node.executeRequest(newRequest(false, "DELETE FROM other", "SELECT * FROM pragma_quick_check")), refusal)
	requireContains(t, finish(), "changed 6000")
	node.waitForCleanup()

	wait, resume := node.pauseCleanup("freeing pages")
	node.mustExecute("DROP TABLE big")
	wait()
	transaction := node.beginTransaction()
	requireContains(t, transaction.runSQL(checkSQL), refusal)
	transaction.Rollback()
	getResult := node.submitCommand(context.Background(), newCommand(newRequest(true, checkSQL)))
	resume()
	requireEqual(t, getResult(), "ok")
}

func TestLongTransactionThatReadsTheFileSizeCommits(t *testing.T) {
	for _, sql := range []string{"PRAGMA page_count", "SELECT * FROM pragma_freelist_count"} {
		node := newJobNode(t, "CREATE TABLE t (n)")
		transaction := node.beginTransaction()
		transaction.runSQL("INSERT INTO t SELECT value FROM generate_series(1, 20000)", sql)
		require.NoError(t, transaction.commitToNode())
	}
}
