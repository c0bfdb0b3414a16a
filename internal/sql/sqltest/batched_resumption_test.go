package sqltest

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

// The batch with the row 600 never ends, so each epoch ends in it, as if that row killed the leader.
func TestBatchedStatementIsPausedOnceThreeLeadersHaveStoppedAtTheSameRows(t *testing.T) {
	node := newJobNode(t, batchedSchema)
	request := newBatchedRequest("UPDATE t SET n = (SELECT count(*) FROM generate_series(1, iif(id < 600, 1, 1e18)))")
	request.IdempotencyKey = "key"
	node.submitCommand(t.Context(), newCommand(request))
	node.waitForChangedRows(299)
	for range 3 {
		require.WaitUntil(t, time.Minute, "a batch", func() bool { return node.Writer.GetLongWrite() != "" })
		node.restartWriter()
	}
	isPaused := func() bool { return strings.HasPrefix(node.listJobs()[0].Phase, "paused") }
	require.WaitUntil(t, 10*time.Second, "the pause of the job", isPaused)
	requireContains(t, node.executeRequest(request), "3 leaders in turn stopped at the same rows (earlier batches have changed 299 rows")
	node.restartWriter()
	requireContains(t, node.executeRequest(request), "is paused") // Nodes retry by themselves, so a retry must not resume it.
	requireEqual(t, isPaused(), true)
	require.NoError(t, node.Jobs.CancelJob(t.Context(), node.listJobs()[0].ID))
	node.restartWriter()
	requireEqual(t, len(node.listJobs()), 0)
}
