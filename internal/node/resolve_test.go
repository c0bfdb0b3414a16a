package node

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestRequestThatStoredItsErrorIsNotResolvedAsCommitted(t *testing.T) {
	n := startStandalone(t)
	index := n.executeSQL("INSERT INTO items (id) VALUES (1)")
	for key, sql := range map[string]string{"failed": "INSERT INTO items (id) VALUES (1)", "succeeded": "INSERT INTO items (id) VALUES (2)"} {
		request := newRequest(sql)
		request.IdempotencyKey, request.Atomic = key, true
		_, err := n.Execute(t.Context(), request, &query.Collector{})
		require.NoError(t, err)
		hasCommitted, err := n.ResolveCommit(t.Context(), key, index)
		if hasCommitted != (key == "succeeded") || hasCommitted != (err == nil) {
			t.Errorf("ResolveCommit(%q) = %t, %v", key, hasCommitted, err)
		}
	}
}
