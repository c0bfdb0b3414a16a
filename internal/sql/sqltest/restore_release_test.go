package sqltest

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/job"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/diskspace"
)

// countTruncationsBy returns the number of entries that resize a database space and that run, or its cleanup, logs.
func (n *testNode) countTruncationsBy(run func() error) (entryCount int) {
	n.waitForCleanup()
	firstIndex := len(n.Entries)
	require.NoError(n.t, run())
	n.waitForCleanup()
	requireEqual(n.t, n.countStagedPages(), 0)
	for _, entry := range n.Entries[firstIndex:] {
		isResized := false
		_, body, err := changeset.SplitEntry(entry)
		require.NoError(n.t, errors.Join(err, changeset.VisitOperations(body, func(target changeset.Target, _ []byte) {
			isResized = isResized || target.IsResize && target.Space < database.SystemSpace
		})))
		if isResized {
			entryCount++
		}
	}
	return entryCount
}

// A leader that loses its term copies back every page that its unpublished steps have truncated.
func TestRestoreFreesALargeSpaceInSeveralSteps(t *testing.T) {
	require.LongRun(t)
	const mebibyteCount = 70
	node := newTestNode(t, "CREATE TABLE large (content)", "INSERT INTO large SELECT zeroblob(1 << 20) FROM generate_series(1, 70)")
	steps := node.listRestoreSteps([]byte("CREATE TABLE small (content)"), true)
	require.NoError(t, node.runRestoreSteps(steps[:2]...))
	if entryCount := node.countTruncationsBy(func() error { return node.runRestoreSteps(steps[2]) }); entryCount < 2 {
		t.Errorf("%d entries freed the former database, expected at least 2", entryCount)
	}

	step := job.RestoreStep{Action: job.RestoreBegin, RestoreID: 1, Overwrite: true}
	require.NoError(t, node.runRestoreSteps(step))
	step.Action, step.Pages = job.RestorePages, make([]byte, 1<<20)
	for ; step.Offset < mebibyteCount<<20; step.Offset += 1 << 20 {
		require.NoError(t, node.runRestoreSteps(step))
	}
	step.Action = job.RestoreAbort
	if entryCount := node.countTruncationsBy(func() error { return node.runRestoreSteps(step) }); entryCount < 2 {
		t.Errorf("%d entries freed the aborted restore, expected at least 2", entryCount)
	}
}

func TestFullLeaderReportsTheTransactionsThatCommitted(t *testing.T) {
	var budget diskspace.GrowthBudget
	node := openTestNode(t, Options{Writer: writer.Options{GrowthBudget: &budget}})
	node.mustExecute("CREATE TABLE t (a)", "INSERT INTO t VALUES (1)")
	budget.Reset("n1", 0, 1<<30, 1<<30)
	result, err := node.Jobs.Execute(t.Context(), new(newCommand(newRequest(false, "UPDATE t SET a = 2", "INSERT INTO t VALUES (randomblob(100000))"))))
	require.NoError(t, err)
	var results query.Collector
	require.NoError(t, query.Replay(result.Records, &results))
	if len(results.Results) != 2 || results.Results[0].Error != nil || query.GetClass(results.Results[1].Error) != query.ClassUnavailable {
		t.Fatalf("results = %+v, expected a success and a retryable refusal", results.Results)
	}
	requireEqual(t, node.querySQL("SELECT a FROM t"), "2")
}
