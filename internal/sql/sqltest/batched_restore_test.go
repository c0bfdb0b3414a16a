package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestMarkedRetryOfABatchedStatementDoesNotRunAfterARestore(t *testing.T) {
	node := newJobNode(t, movedRowSchema)
	backup, request := node.readBackup(), newBatchedRequest("UPDATE t SET n = n + 1")
	request.IdempotencyKey, request.RetrySinceIndex = "key", node.Writer.GetCommittedIndex()
	_, finish := node.pauseAtPhase("changing rows", request)
	require.NoError(t, node.restoreFrom(backup, true))
	finish()
	requireContains(t, node.executeRequest(request), "outcome unknown")
	requireEqual(t, node.querySQL("SELECT sum(n) FROM t"), "0")
}
