package replica

import (
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
)

// The views of a cluster that was upgraded keep the version at which it was created.
func TestRecoveryBeginsATimelineAtAnyInitialClusterVersion(t *testing.T) {
	const lastIndex = 9
	self := &membership.Process{NodeID: "n1", Lineage: membership.Lineage{{1}}}
	for _, version := range []uint64{0, 5, 6} {
		previous := &membership.View{
			ClusterID: membership.ClusterID{1}, Index: 2, Members: membership.Members{membership.NewVoter(self)}, TargetVoterCount: 3, InitialClusterVersion: version,
		}
		checkpoint := raft.Base{Index: lastIndex, Term: 1, View: membership.EncodeView(previous)}
		write, err := BuildRecovery(self, checkpoint, 1, membership.ClusterID{2}, time.Unix(1, 0))
		require.NoError(t, err)
		view, err := membership.DecodeView(write.Reset.View)
		require.NoError(t, err)
		if !view.IncludesPosition(0, lastIndex) || view.IncludesPosition(0, lastIndex+1) {
			t.Errorf("version %d: timelines = %v, expected the former one to end at index %d", version, view.Timelines, lastIndex)
		}
	}
}
