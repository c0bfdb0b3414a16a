package sqltest

import (
	"context"
	"testing"

	"quorate/api"
)

func TestCanceledRetryOfARunningJobHasAnUnknownOutcome(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t AS SELECT 0 AS n, zeroblob(400) AS body FROM generate_series(1, 5000)")
	request := newRequest(true, "UPDATE t SET n = n + 1")
	request.IdempotencyKey = "key"
	_, finish := node.pauseAtPhase("staging", request)
	ctx, cancel := context.WithCancel(t.Context())
	node.runAtPhase("executing", func(api.Job) { cancel() })
	requireContains(t, node.submitCommand(ctx, newCommand(request))(), "outcome unknown")
	requireContains(t, finish(), "changed 5000")
	requireEqual(t, node.querySQL("SELECT min(n), max(n) FROM t"), "1,1")
}
