package node

import (
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestLeaderKeepsLeadingIfOnlyTemporaryFilesFillItsVolume(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	for _, follower := range followers {
		require.WaitUntil(t, testTimeout, "a report of the volume", func() bool { return leader.memberReports.getReport(follower.self.Incarnation()).Disk != nil })
	}
	leader.disks.limitGrowth(&api.Disk{ReserveBytes: 4 << 20, TemporaryBytes: 2 << 20})
	if time.Sleep(200 * time.Millisecond); !leader.IsLeader() && followers[0].locks.suspectedLeader.Load() == nil && followers[1].locks.suspectedLeader.Load() == nil {
		t.Fatal("the leader transferred the leadership because of its temporary files")
	}
	require.WaitUntil(t, testTimeout, "the transfer from a full volume", func() bool {
		leader.disks.limitGrowth(&api.Disk{ReserveBytes: 4 << 20})
		return !leader.IsLeader()
	})
}
