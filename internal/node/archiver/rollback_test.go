package archiver

import (
	"fmt"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
)

func TestOnlyALaterClusterCountsAsASuccessor(t *testing.T) {
	for _, startOffset := range []time.Duration{-time.Hour, time.Second} {
		f := newHistoryFixture(t)
		head := archive.Head{StartTime: f.history.Head.EndTime.Add(startOffset), EndTime: time.Now(), FirstCheckpoint: 1, LastCheckpoint: 1}
		_, err := f.options.Archive.CreateHistory(t.Context(), archive.HistoryID{ClusterID: "cd", Generation: 1}, head, nil)
		require.NoError(t, err)
		check := RollbackCheck{Options: f.options, ClusterID: "ab"}
		end, err := check.ReadEnd(t.Context())
		if err != nil || end.IsSuccessor != (startOffset > 0) || !end.IsSuccessor && end.Index != testArchivedIndex {
			t.Errorf("beside a cluster that began at offset %v, end = %+v with error %v", startOffset, end, err)
		}
	}
}

// checkSuccessor creates two histories of another cluster, of which the first starts at firstStartOffset from the end of
// this cluster's and the second a minute after that end. It returns an error unless ReadEnd reports isSuccessor.
func checkSuccessor(t *testing.T, firstStartOffset time.Duration, secondCheckpoint uint64, isSuccessor bool) error {
	f := newHistoryFixture(t)
	endTime := f.history.Head.EndTime
	first := archive.Head{StartTime: endTime.Add(firstStartOffset), EndTime: endTime.Add(2 * time.Second), FirstCheckpoint: 1, LastCheckpoint: 1}
	_, err := f.options.Archive.CreateHistory(t.Context(), archive.HistoryID{ClusterID: "cd", Generation: 1}, first, nil)
	require.NoError(t, err)
	second := archive.Head{StartTime: endTime.Add(time.Minute), EndTime: time.Now(), FirstCheckpoint: secondCheckpoint, LastCheckpoint: secondCheckpoint}
	_, err = f.options.Archive.CreateHistory(t.Context(), archive.HistoryID{ClusterID: "cd", Generation: 2}, second, nil)
	require.NoError(t, err)
	check := RollbackCheck{Options: f.options, ClusterID: "ab"}
	end, err := check.ReadEnd(t.Context())
	require.NoError(t, err)
	if end.IsSuccessor != isSuccessor {
		return fmt.Errorf("IsSuccessor = %t, expected %t", end.IsSuccessor, isSuccessor)
	}
	return nil
}

func TestSuccessorCountsBeforeItsLastHistoryHasACheckpoint(t *testing.T) {
	require.NoError(t, checkSuccessor(t, time.Second, 1, true))
	require.NoError(t, checkSuccessor(t, time.Second, 0, true))
}

func TestCopyThatRanBesideTheClusterIsNoSuccessor(t *testing.T) {
	require.NoError(t, checkSuccessor(t, -time.Hour, 1, false))
}

func TestSuccessorCountsAfterTheReplacedHistoryWasMoved(t *testing.T) {
	f := newHistoryFixture(t)
	require.NoError(t, f.history.Delete(t.Context()))
	clusterID := fmt.Sprintf("%x", api.NewRecoveredClusterID("a1"))
	first := f.newSession(testIncarnation)
	first.leadership = Leadership{ClusterID: clusterID, Recoveries: map[string]archive.Entry{"a2": {}}, DiscardedClusterIDs: []string{"a3"}}
	require.NoError(t, first.openHistory(t.Context()))
	second := f.newSession("4567")
	second.leadership.ClusterID = clusterID
	require.NoError(t, second.openHistory(t.Context()))
	require.NoError(t, second.updateHead(t.Context(), func(head *archive.Head) { head.LastCheckpoint = 1 }))
	require.NoError(t, first.history.Delete(t.Context()))
	for diskClusterID, isReplaced := range map[string]bool{"a1": true, "a2": true, "a3": true, "a4": false, clusterID: false} {
		check := RollbackCheck{Options: f.options, ClusterID: diskClusterID}
		if end, err := check.ReadEnd(t.Context()); err != nil || end.IsSuccessor != isReplaced {
			t.Errorf("cluster %s: end = %+v with error %v, expected IsSuccessor = %t", diskClusterID, end, err, isReplaced)
		}
	}
}
