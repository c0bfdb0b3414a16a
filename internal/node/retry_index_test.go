package node

import (
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestKeyedRetryReportsItsIndexAfterRestartsAndLeaderChanges(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	require.WaitUntil(t, time.Minute, "the cluster version", leader.UsesRelease060)
	executeKeyed := func(n *testNode, sql string) (index uint64) {
		request := newRequest(sql)
		request.IdempotencyKey, request.Batched = sql, sql == "DELETE FROM items"
		require.NoError(t, retryUnavailable(t, func() (err error) {
			index, err = n.Execute(t.Context(), request, &query.Collector{})
			return err
		}))
		return index
	}
	expectedIndexes := map[string]uint64{}
	for _, sql := range []string{
		"INSERT INTO items VALUES (1, 'a')",
		"INSERT INTO items VALUES (2, hex(randomblob(900000)))", // Its changeset has several entries.
		"INSERT INTO items VALUES (3, 'b') RETURNING zeroblob(200)",
		"DELETE FROM items",
	} {
		expectedIndexes[sql] = executeKeyed(leader, sql)
	}
	for _, follower := range followers {
		follower.stopAfterCheckpoint(expectedIndexes["DELETE FROM items"])
		follower.start()
		cluster.waitUntilReady()
		follower.takeLeadership()
		sql := "INSERT INTO items DEFAULT VALUES -- " + string(follower.settings.NodeID)
		expectedIndexes[sql] = executeKeyed(follower, sql)
		for sql, expected := range expectedIndexes {
			if actual := executeKeyed(leader, sql); actual != expected {
				t.Errorf("index of the retry of %q = %d, expected %d", sql, actual, expected)
			}
		}
	}
}
