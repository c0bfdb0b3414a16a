package archiver

import (
	"fmt"
	"testing"
	"time"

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
	require.KnownBug(t, "final4-2", checkSuccessor(t, time.Second, 0, true))
}

func TestCopyThatRanBesideTheClusterIsNoSuccessor(t *testing.T) {
	require.KnownBug(t, "final4-3", checkSuccessor(t, -time.Hour, 1, false))
}
