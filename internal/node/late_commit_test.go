package node

import (
	"context"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestMarkedAttemptsFromBeforeARestoreDoNotRun(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	index := leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	_, err := leader.Restore(t.Context(), strings.NewReader("CREATE TABLE items (id INTEGER PRIMARY KEY);"), true)
	require.NoError(t, err)
	_, err = leader.ResolveCommit(t.Context(), "resolved", index)
	requireClass(t, err, query.ClassOutcomeUnknown)
	for _, n := range []*testNode{leader, followers[0]} {
		commit := func(ctx context.Context, key string) error {
			opened, err := n.Begin(ctx, service.TransactionOptions{})
			require.NoError(t, err)
			require.NoError(t, opened.Run(ctx, &query.Statement{SQL: "INSERT INTO items DEFAULT VALUES"}, &query.Collector{}))
			return opened.Commit(ctx, key)
		}
		requireClass(t, commit(service.WithRetrySinceIndex(t.Context(), index), "late"), query.ClassOutcomeUnknown)
		require.NoError(t, commit(t.Context(), ""))
	}
	leader.expectItemCount(2)
}

func TestKeyedRetryReportsTheIndexOfItsWrite(t *testing.T) {
	n, request := startStandalone(t), newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey = "key"
	expected, err := n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)
	actual, err := n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)
	if actual != expected {
		t.Errorf("index of the retry = %d, expected %d", actual, expected)
	}
}
