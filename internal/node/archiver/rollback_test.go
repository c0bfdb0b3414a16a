package archiver

import (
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
