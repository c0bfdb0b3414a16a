package node

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestFollowersExecuteReads(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	var itemCount int64
	for _, follower := range followers {
		require.WaitUntil(t, testTimeout, "the follower has executed 20 reads", func() bool {
			leader.takeLeadership()
			leader.executeSQL("INSERT INTO items DEFAULT VALUES")
			itemCount++
			follower.expectItemCount(itemCount)
			return follower.traffic.FollowerReadCount.Load() >= 20
		})
	}
}

func TestLaggingVoterForwardsReads(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	lagging := followers[0]
	defer lagging.restartWithStalledApplier()()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	lagging.expectItemCount(1)
	if executed, forwarded := lagging.traffic.FollowerReadCount.Load(), lagging.traffic.ForwardedReadCount.Load(); executed != 0 || forwarded == 0 {
		t.Fatalf("executed %d reads and forwarded %d, expected 0 and at least 1", executed, forwarded)
	}
}

func TestVersionOlderThanAnEarlierPublicationIsNotRead(t *testing.T) {
	n := startStandalone(t)
	local := n.machine.Database
	local.RecordPublication(local.MaxPublishedIndex() + 100)
	requireClass(t, n.machine.Readers.Query(t.Context(), newRequest("SELECT 1"), &query.Collector{}), query.ClassUnavailable)
	_, err := local.OpenBackup()
	requireClass(t, err, query.ClassUnavailable)
}
