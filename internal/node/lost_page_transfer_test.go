package node

import (
	"os"
	"testing"

	"quorate/internal/harness/require"
)

func TestWipedNodeReturnsAlthoughAPageIsLost(t *testing.T) {
	cluster := startCluster(t)
	for range 1000 { // An empty learner that lacks fewer entries replays them instead.
		cluster[0].executeSQL("INSERT INTO items DEFAULT VALUES")
	}
	sql := cluster.insertAndDamageRow(cluster)
	cluster.startNodes()
	_, followers := cluster.waitUntilReady()
	wiped := followers[0]
	wiped.stop()
	require.NoError(t, os.RemoveAll(wiped.settings.DataDirectory))
	wiped.start()
	require.WaitUntil(t, testTimeout, "the wiped node is a voter with a snapshot", func() bool {
		status := wiped.GetStatus()
		return status.Ready && status.SnapshotCount > 0
	})
	wiped.takeLeadership()
	wiped.expectItemCount(1000)
	wiped.expectLostPage(sql)
}
