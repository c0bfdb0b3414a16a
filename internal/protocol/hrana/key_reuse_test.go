package hrana

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// keyReuseNode has stored every key for a request with another hash.
type keyReuseNode struct{ *fakeNode }

func (keyReuseNode) Execute(_ context.Context, request *query.Request, _ query.ResultWriter) (uint64, error) {
	return 0, query.NewKeyReuseError(request.IdempotencyKey)
}

func TestRetryOfABatchThatRelease040HashedDifferentlyHasAnUnknownOutcome(t *testing.T) {
	for sql, isUnknown := range map[string]bool{"SAVEPOINT s": true, "PRAGMA foreign_keys = OFF": true, "DELETE FROM u": false} {
		server, node := newTestServer()
		server.database = keyReuseNode{node}
		call := newCall(formatPipeline("", fmt.Sprintf(`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN"}},
			{"stmt":{"sql":%q},"condition":{"type":"ok","step":0}},
			{"stmt":{"sql":"DELETE FROM t"},"condition":{"type":"ok","step":1}},
			{"stmt":{"sql":"COMMIT"},"condition":{"type":"ok","step":2}},
			{"stmt":{"sql":"ROLLBACK"},"condition":{"type":"not","cond":{"type":"ok","step":3}}}]}}`, sql)))
		call.Options.IdempotencyKey = "key"
		body, err := server.Serve(t.Context(), call, nil, nil)
		require.NoError(t, err)
		if strings.Contains(string(body), "OUTCOME_UNKNOWN") != isUnknown || !strings.Contains(string(body), "idempotency key") {
			t.Errorf("%s: response = %s, expected an error of the key, with an unknown outcome: %t", sql, body, isUnknown)
		}
	}
}
