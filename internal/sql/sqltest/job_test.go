package sqltest

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/job"
	"quorate/internal/sql/writer"
)

const jobSchema = `CREATE TABLE other (id INTEGER PRIMARY KEY, body);
	CREATE TABLE big (id INTEGER PRIMARY KEY, n INT, body TEXT) STRICT;
	CREATE INDEX big_n ON big (n);
	INSERT INTO big SELECT value, value, format('secret%d%.*c', value, iif(value % 100, 200, 9000), 'x') FROM generate_series(1, 6000);
	CREATE TABLE last (id INTEGER PRIMARY KEY, body);
	INSERT INTO last SELECT value, zeroblob(value * 20) FROM generate_series(1, 300)`

// operations lists each kind of job with the phases that precede its effect, and those that follow it.
var operations = []struct {
	setup, sql                  string
	earlyPhases, followedPhases []string
}{
	{"", "UPDATE big SET body = body || 'longer', n = -n", []string{"executing", "staging"}, []string{"merging"}},
	{"", "DELETE FROM big WHERE id > 100", []string{"executing"}, []string{"freeing pages"}},
	{"", "CREATE TABLE copy AS SELECT * FROM big", []string{"executing", "staging"}, nil},
	{"", "CREATE INDEX big_body ON big (body)", []string{"building", "storing", "catching up"}, nil},
	{"", "REINDEX big_n", []string{"building", "storing", "catching up"}, []string{"freeing pages"}},
	{"", "ANALYZE", []string{"analyzing"}, nil},
	{"", "DROP TABLE big", []string{"catching up"}, []string{"freeing pages"}},
	{"DELETE FROM big WHERE id > 100", "VACUUM", []string{"moving pages"}, nil},
}

const unrelatedWriteSQL = "INSERT INTO other (body) VALUES (zeroblob(20000))"

func TestInterruptedJobLeavesNoTraceAndNoLeakedPage(t *testing.T) {
	require.LongRun(t)
	for _, operation := range operations {
		node, serial := newJobNode(t, jobSchema, operation.setup), newSerialNode(t, jobSchema, operation.setup)
		for _, phase := range operation.earlyPhases {
			for _, isCanceled := range []bool{false, true} {
				job, finish := node.pauseAtPhase(phase, newRequest(true, operation.sql))
				requireEqual(t, node.executeAtomic(unrelatedWriteSQL), serial.executeAtomic(unrelatedWriteSQL))
				requireEqual(t, node.querySQL("PRAGMA integrity_check"), "ok")
				if isCanceled {
					ctx, cancel := context.WithCancel(t.Context())
					cancel()
					requireContains(t, node.Jobs.CancelJob(ctx, job.ID), "has not ended yet")
					requireContains(t, finish(), "was canceled")
				} else {
					node.restartWriter()
					requireContains(t, finish(), "refused: not executed")
				}
				node.requireIntegrity()
				requireSameContent(t, node.testNode, serial)
			}
		}
		requireEqual(t, node.executeAtomic(operation.sql), serial.executeAtomic(operation.sql))
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
		requireEqual(t, node.countPhase("executing on the writer"), 0)
	}
}

// pauseCleanup keeps the next job that enters phase waiting until resume, which the test calls after wait.
func (n *jobNode) pauseCleanup(phase string) (wait, resume func()) {
	ctx, resume := context.WithCancel(n.t.Context())
	isPaused := make(chan struct{})
	n.runAtPhase(phase, func(api.Job) {
		close(isPaused)
		<-ctx.Done()
	})
	return func() { <-isPaused }, resume
}

func TestUnfinishedCleanupIsInvisibleAndSurvivesAnEpochOrARestore(t *testing.T) {
	require.LongRun(t)
	const laterWriteSQL = "UPDATE big SET body = 'later' WHERE id IN (1, 50, 3000)"
	for _, operation := range operations {
		for _, phase := range operation.followedPhases {
			for _, interruption := range []string{"epoch", "aborted restore", "restore"} {
				node, serial := newJobNode(t, jobSchema), newSerialNode(t, jobSchema)
				requireSameContent(t, node.testNode, serial) // It fills the cache of a reader.
				wait, resume := node.pauseCleanup(phase)
				requireEqual(t, node.executeAtomic(operation.sql), serial.executeAtomic(operation.sql))
				wait()
				requireEqual(t, node.executeAtomic(laterWriteSQL), serial.executeAtomic(laterWriteSQL))
				requireSameContent(t, node.testNode, serial)
				switch steps := node.listRestoreSteps(node.readBackup(), true); interruption {
				case "epoch":
					node.restartWriter()
				case "restore":
					require.NoError(t, node.runRestoreSteps(steps...))
				default:
					require.NoError(t, node.runRestoreSteps(steps[0], steps[1], job.RestoreStep{Action: job.RestoreAbort, RestoreID: steps[0].RestoreID}))
				}
				resume()
				node.requireIntegrity()
				requireSameContent(t, node.testNode, serial)
			}
		}
	}
}

// startLockedWrite returns once request, a long write to the table big, has had a conflict and holds its lock.
func (n *jobNode) startLockedWrite(request *writer.Command) (finish func() string) {
	_, finishFirst := n.pauseAtPhase("staging", &request.Request)
	n.mustExecute("UPDATE big SET n = 100 WHERE id = 1")
	wait, resume := n.pauseCleanup("staging")
	result := make(chan string, 1)
	go func() { result <- finishFirst() }()
	wait()
	return func() string {
		resume()
		return <-result
	}
}

func TestWritesWaitForALongWriteOnlyAfterAConflictAndWithinItsBlockingTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration][2]string{
		time.Hour:       {"changed 6000", "201"},
		time.Nanosecond: {"blocking timeout of 1ns", "101"},
	} {
		// A single statement would be repeated for the changed row, without a lock.
		node, command := newJobNode(t, jobSchema), newCommand(newRequest(true, "UPDATE big SET n = n * 2", "SELECT 1"))
		command.Request.BlockingTimeout = timeout
		finish := node.startLockedWrite(&command)
		ctx, cancel := context.WithCancel(t.Context())
		getCanceledResult := node.submitCommand(ctx, newCommand(newRequest(true, "DELETE FROM big WHERE id = 1")))
		getBlockedResult := node.submitCommand(t.Context(), newCommand(newRequest(true, "UPDATE big SET n = n + 1 WHERE id = 1 RETURNING n")))
		node.mustExecute(unrelatedWriteSQL)
		cancel()
		requireContains(t, getCanceledResult(), "refused: statement canceled")
		requireContains(t, finish(), expected[0])
		requireEqual(t, getBlockedResult(), expected[1])
		node.requireIntegrity()
	}
}

func TestIndexBuildFollowsWritesToItsTable(t *testing.T) {
	require.LongRun(t)
	const createSQL = "CREATE UNIQUE INDEX big_body ON big (json(iif(n < 0, body, '1')), body)"
	for concurrentSQL, expected := range map[string]string{
		"UPDATE big SET body = 'same' WHERE id < 3":                               "UNIQUE constraint failed",
		"UPDATE big SET n = -1 WHERE id = 1":                                      "malformed JSON",
		"UPDATE big SET body = 'same' WHERE id < 3; DELETE FROM big WHERE id = 1": "changed 0",
		"UPDATE big SET body = format('secret%d%.*c', id + 1, 200, 'x')":          "changed 0",
		"DELETE FROM big": "changed 0",
		"CREATE TABLE unrelated (a, b); DELETE FROM big WHERE id = 9":                          "changed 0",
		"CREATE INDEX big_body ON other (body)":                                                "already exists",
		"DROP TABLE big; CREATE TABLE big (id INTEGER PRIMARY KEY, n INT, body TEXT)":          "changed 0",
		"ALTER TABLE big RENAME TO x; DELETE FROM x WHERE id < 9; ALTER TABLE x RENAME TO big": "changed 0",
	} {
		node, serial := newJobNode(t, jobSchema), newSerialNode(t, jobSchema, concurrentSQL)
		_, finish := node.pauseAtPhase("storing", newRequest(true, createSQL))
		node.mustExecute(concurrentSQL)
		result := finish()
		requireContains(t, result, expected)
		requireEqual(t, result, serial.executeAtomic(createSQL))
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
	}
}

func TestIndexBuildDoesNotOverwritePagesThatWereFreedAfterItsVersion(t *testing.T) {
	node := newJobNode(t, jobSchema, "CREATE INDEX a ON big (body); CREATE INDEX b ON big (n, body)", "VACUUM")
	_, finish := node.pauseAtPhase("building", newRequest(true, "REINDEX big"))
	node.mustExecute("DELETE FROM big WHERE id > 1000")
	node.waitForCleanup()
	// The DELETE has a phase "storing" too if it is merged by rows.
	privateCount, storingCount := node.countPhase("executing"), node.countPhase("storing")
	requireEqual(t, finish(), "changed 0, id 0")
	requireEqual(t, node.countPhase("storing"), storingCount+1)
	requireEqual(t, node.countPhase("executing"), privateCount)
	node.requireIntegrity()
}

func TestSchemaChangesEqualThoseOfSQLite(t *testing.T) {
	require.LongRun(t)
	const setup = `CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, body UNIQUE); INSERT INTO counted (body) SELECT body FROM big;
		CREATE TRIGGER on_counted AFTER DELETE ON COUNTED BEGIN DELETE FROM last; END`
	node, serial := newJobNode(t, jobSchema, setup), newSerialNode(t, jobSchema, setup)
	for _, change := range []struct {
		sql      string
		isOnline bool
	}{
		{"ANALYZE big_n", true},
		{"ANALYZE", true},
		{"ALTER TABLE big ADD COLUMN a INT NOT NULL DEFAULT 1 CHECK (a > 0)", true},
		{"ALTER TABLE big ADD COLUMN b REAL DEFAULT 1", true},
		{"ALTER TABLE big ADD COLUMN c INT DEFAULT 0 CHECK (c > 0)", false},
		{"ALTER TABLE big ADD COLUMN c INT DEFAULT 'text'", false},
		{"ALTER TABLE big ADD COLUMN c INT DEFAULT 5999 CHECK (c >= id)", false},
		{"ALTER TABLE big ADD COLUMN c INT DEFAULT 5999 CHECK (c >= big.'id')", false},
		{"/* comment */ CREATE INDEX main.'a b' ON BIG (body); CREATE INDEX IF NOT EXISTS big_n ON big (a); INSERT INTO other VALUES (1, 1)", true},
		{"CREATE INDEX i ON big (body); DELETE FROM big WHERE id = 5; INSERT INTO other VALUES (1, 1)", true},
		{"CREATE INDEX i ON big (body); DELETE FROM big WHERE id = 6; DROP INDEX i; DROP INDEX 'A B'", true},
		{"CREATE UNIQUE INDEX i ON big (a)", true},
		{"DELETE FROM big WHERE id = 7; CREATE INDEX i ON big (body)", false},
		{"SAVEPOINT s; DROP TABLE big; ROLLBACK TO s; RELEASE s", false},
		{"DROP TABLE big; SELECT json('[')", false},
		{"DROP TABLE Counted; DROP INDEX big_n", true},
		{"UPDATE big SET n = n + 1; SELECT * FROM pragma_integrity_check", false},
	} {
		privateCount := node.countPhase("executing")
		requireEqual(t, node.executeAtomic(change.sql), serial.executeAtomic(change.sql))
		if change.isOnline && node.countPhase("executing") > privateCount {
			t.Errorf("%s ran as a long write", change.sql)
		}
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
		const statisticsSQL = "SELECT * FROM sqlite_stat1 ORDER BY 1, 2"
		requireEqual(t, node.querySQL(statisticsSQL), serial.querySQL(statisticsSQL))
	}
}

func TestLongWriteTakesEffectOnceUnderItsKey(t *testing.T) {
	node, request := newJobNode(t, jobSchema), newRequest(true, "UPDATE big SET n = n + 1")
	request.IdempotencyKey = "key"
	_, finish := node.pauseAtPhase("executing", request)
	requireEqual(t, node.executeRequest(request), "changed 6000, id 0")
	requireEqual(t, finish(), "changed 6000, id 0")
	requireEqual(t, node.querySQL("SELECT sum(n - id) FROM big"), "6000")
}

func TestRunawayWriteDelaysNoOtherAndEndsWithItsTimeout(t *testing.T) {
	node := newJobNode(t, jobSchema)
	ctx, cancel := context.WithCancel(t.Context())
	getResult := node.submitCommand(ctx, newCommand(newRequest(true, runawayStatements[0])))
	node.mustExecute(unrelatedWriteSQL)
	request := newRequest(true, runawayStatements[0])
	request.StatementTimeout = shortTimeout
	requireContains(t, node.executeRequest(request), "context deadline exceeded")
	cancel()
	requireContains(t, getResult(), "refused: statement canceled")
}

func TestRepeatedJobsReuseFreePages(t *testing.T) {
	require.LongRun(t)
	node := newJobNode(t, jobSchema)
	var pageCounts []int
	for range 5 {
		node.mustExecute("CREATE INDEX big_body ON big (body)")
		node.mustExecute("DROP INDEX big_body")
		node.waitForCleanup()
		pageCounts = append(pageCounts, node.queryInteger("PRAGMA page_count"))
	}
	if pageCounts[4] > pageCounts[0]*5/4 {
		t.Fatalf("page counts = %v, expected no further growth", pageCounts)
	}
}

func TestVacuumAndBackupsOmitFreePages(t *testing.T) {
	var manyTables strings.Builder // Their roots are at the end of the file, and their schema has overflow pages.
	for index := range 40 {
		fmt.Fprintf(&manyTables, "CREATE TABLE t%d (a UNIQUE, b DEFAULT '%s'); INSERT INTO t%[1]d (a) VALUES (1);", index, strings.Repeat("d", index*200))
	}
	setup := []string{jobSchema, manyTables.String(), "CREATE VIEW v AS SELECT 1", "DROP TABLE big"}
	node, serial, restored := newJobNode(t, setup...), newSerialNode(t, setup...), newJobNode(t)
	usedCount := node.queryInteger("SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count")
	backup := node.readBackup()
	requireEqual(t, len(backup), (usedCount+1)*4096) // The last page holds the checksum.
	requireEqual(t, bytes.Contains(backup, []byte("secret")), false)
	requireEqual(t, restored.executeAtomic("VACUUM"), "changed 0, id 0")
	require.NoError(t, restored.restoreFrom(backup, false))
	restored.requireIntegrity()
	requireSameContent(t, restored.testNode, serial)

	usedCount = node.queryInteger("SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count")
	node.mustExecute("vacuum main;")
	requireEqual(t, node.querySQL("PRAGMA page_count", "PRAGMA freelist_count"), fmt.Sprint(usedCount, " | 0"))
	node.requireIntegrity()
	requireSameContent(t, node.testNode, serial)
}

func TestTransactionsAndPreparedStatementsSurviveAVacuumThatMovesRoots(t *testing.T) {
	const rootSQL = "SELECT rootpage FROM sqlite_schema WHERE name = 'last'"
	node := newJobNode(t, jobSchema, "DROP TABLE big")
	description, err := node.Describe(t.Context(), &query.Statement{SQL: rootSQL})
	require.NoError(t, err)
	request := newRequest(false, rootSQL)
	request.SchemaVersion = description.SchemaVersion
	transaction, oldRoot := node.beginWithOptions(service.TransactionOptions{SchemaVersion: request.SchemaVersion}), node.queryInteger(rootSQL)
	transaction.runSQL("UPDATE last SET body = 'changed' WHERE id = 1")
	node.mustExecute("VACUUM")
	requireEqual(t, node.queryInteger(rootSQL) < oldRoot, true)
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.querySQL("SELECT body FROM last WHERE id = 1"), "changed")
	requireEqual(t, node.queryRequest(request), node.querySQL(rootSQL))
	node.mustExecute("ALTER TABLE last ADD COLUMN added")
	requireContains(t, node.queryRequest(request), query.ErrSchemaChanged.Message)
	node.requireIntegrity()
}
