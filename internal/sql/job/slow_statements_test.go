package job_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/sqltest"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// slowStatementFixture has a writer that finds no statement slow by itself.
type slowStatementFixture struct {
	*sqltest.Leader
	t *testing.T
	// jobCount counts the executions in a job, and onJob, if set, runs before the next one.
	jobCount int
	onJob    func()
}

func newSlowStatementFixture(t *testing.T) *slowStatementFixture {
	f := &slowStatementFixture{t: t}
	f.Leader = sqltest.OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 16 << 20}), sqltest.Options{
		Writer: writer.Options{LongWriteThreshold: query.NoTimeout, IdempotencyRetention: time.Second},
		OnJobPhase: func(job api.Job) {
			if onJob := f.onJob; job.Kind == api.JobLongWrite && job.Phase == "executing" {
				if f.jobCount, f.onJob = f.jobCount+1, nil; onJob != nil {
					onJob()
				}
			}
		},
	})
	f.execute(newCommand("CREATE TABLE t (id INTEGER PRIMARY KEY, n INT CHECK (n < 5)); INSERT INTO t SELECT value, 0 FROM generate_series(1, 100)"))
	return f
}

func newCommand(sql string) *writer.Command {
	return new(writer.NewCommand(&query.Request{Statements: []query.Statement{{SQL: sql}}}, time.Now()))
}

// execute returns the number of changed rows, or the message of the failure.
func (f *slowStatementFixture) execute(command *writer.Command) string {
	var collector query.Collector
	result, err := f.Jobs.Execute(f.t.Context(), command)
	require.NoError(f.t, err)
	require.NoError(f.t, query.Replay(result.Records, &collector))
	if failure := collector.Results[0].Error; failure != nil {
		return failure.Message
	}
	return fmt.Sprint(collector.Results[0].RowsAffected)
}

func (f *slowStatementFixture) expect(command *writer.Command, expectedResult string, expectedJobCount int) {
	f.t.Helper()
	f.jobCount = 0
	if actual := f.execute(command); actual != expectedResult || f.jobCount != expectedJobCount {
		f.t.Errorf("%s: result %q after %d jobs, expected %q after %d", command.Request.Statements[0].SQL, actual, f.jobCount, expectedResult, expectedJobCount)
	}
}

func TestSlowStatementStartsAsAJobWhileOthersWrite(t *testing.T) {
	f := newSlowStatementFixture(t)
	f.Jobs.AddSlowStatement(newCommand("DELETE FROM t WHERE n = 0 AND id <= 10"), false)
	f.onJob = func() { f.execute(newCommand("UPDATE t SET n = 1 WHERE id = 3")) }
	f.expect(newCommand("DELETE FROM t WHERE n = 0 AND id <= 20"), "19", 1)
	f.expect(newCommand("DELETE FROM t WHERE n = 0 AND id = 21"), "1", 0)
	f.expect(newCommand("DELETE FROM t WHERE n = 0 AND id <= 30"), "9", 1)
	f.expect(newCommand("DELETE FROM t WHERE n = 0 AND id <= 40"), "10", 0) // The last job has had the database to itself.
}

func TestSlowStatementLeavesAConflictOrAFailureToTheWriter(t *testing.T) {
	f := newSlowStatementFixture(t)
	const sql = "UPDATE t SET n = n + (SELECT max(n) FROM t)"
	f.Jobs.AddSlowStatement(newCommand(sql), false)
	f.onJob = func() { f.execute(newCommand("UPDATE t SET n = 2 WHERE id = 100")) }
	f.expect(newCommand(sql), "100", 1)
	f.expect(newCommand("DELETE FROM t WHERE n = 2"), "99", 0)
	f.Jobs.AddSlowStatement(newCommand(sql), false)
	f.expect(newCommand(sql), "CHECK constraint failed: n < 5", 1)
}

func TestRetryOfASlowStatementDoesNotRunAgain(t *testing.T) {
	f, command := newSlowStatementFixture(t), newCommand("UPDATE t SET n = n + 3")
	command.Request.IdempotencyKey = "key"
	for _, expectedJobCount := range []int{1, 0} {
		f.Jobs.AddSlowStatement(command, true)
		f.expect(command, "100", expectedJobCount)
	}
}

func TestOnlyUpdatesAndDeletesWithoutALockingClauseAreSlowStatements(t *testing.T) {
	f := newSlowStatementFixture(t)
	for _, sql := range []string{"INSERT INTO t SELECT NULL, n FROM t", "DELETE FROM t WHERE id IN (SELECT id FROM t FOR UPDATE SKIP LOCKED)", "DELETE FROM t; DROP TABLE t"} {
		if f.Jobs.AddSlowStatement(newCommand(sql), true); f.Jobs.IsSlowStatement(newCommand(sql)) {
			t.Errorf("%s is listed", sql)
		}
	}
}
