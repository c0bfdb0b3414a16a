package archiver

import (
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

func TestContinuedHistoryIsEarlierEvenIfItsClockWasAhead(t *testing.T) {
	f := newHistoryFixture(t)
	head := f.history.Head
	head.EndTime = time.Now().Add(time.Hour)
	require.NoError(t, f.history.PutHead(t.Context(), head))
	f.advanceCommit(t, 20)
	successor := f.newSession("4567")
	require.NoError(t, successor.openHistory(t.Context()))
	check := RollbackCheck{Options: f.options, ClusterID: "ab"}
	if end, err := check.ReadEnd(t.Context()); err != nil || end.Index != 20 {
		t.Errorf("end = %+v with error %v, expected index 20", end, err)
	}
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	if coverage, err := archive.SelectHistory(t.Context(), coverages, archive.Target{Time: time.Now().Add(time.Minute)}); err == nil {
		t.Errorf("%s is selected for a time after the start of its successor", coverage.ID)
	}
	_, err = archive.SelectHistory(t.Context(), coverages, archive.Target{Time: head.StartTime.Add(time.Second)})
	require.NoError(t, err)
}

func TestRetentionCountsNoJumpOfTheClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		f := newHistoryFixture(t)
		f.options.LogInterval = time.Minute
		startTime, number := time.Now(), uint64(1)
		// leadAt stores a checkpoint as a new leader, and returns the number of the first that retention keeps.
		leadAt := func(elapsed time.Duration) uint64 {
			now, state := startTime.Add(elapsed), maintenance{session: f.newSession(testIncarnation)}
			number++
			f.source.commitIndex++
			checkpoint := archive.NewCheckpoint(number, pagestore.Description{Index: f.source.commitIndex}, now)
			require.NoError(t, state.openHistory(t.Context()))
			require.NoError(t, state.shipLog(t.Context(), now))
			require.NoError(t, state.history.PutCheckpoint(t.Context(), checkpoint))
			require.NoError(t, state.loadCheckpoints(t.Context()))
			require.NoError(t, state.deleteExpired(t.Context()))
			return state.head.FirstCheckpoint
		}
		for _, elapsed := range []time.Duration{5 * time.Minute, clockOffset, clockOffset - time.Minute, 10 * time.Minute} {
			if first := leadAt(elapsed); first != 1 {
				t.Fatalf("offset %v: the first checkpoint at %v is %d, expected 1", clockOffset, elapsed, first)
			}
		}
		expected := number
		for _, minutes := range []time.Duration{25, 40, 55} {
			leadAt(minutes * time.Minute)
		}
		if first := leadAt(71 * time.Minute); first != expected {
			t.Errorf("offset %v: the first checkpoint after the retention period is %d, expected %d", clockOffset, first, expected)
		}
	}
}

func TestCheckpointFromTheFutureDelaysNoOther(t *testing.T) {
	f := newHistoryFixture(t)
	f.options.CheckpointInterval = time.Minute
	current := f.newSession(testIncarnation)
	require.NoError(t, current.openHistory(t.Context()))
	if !current.isCheckpointDue(archive.NewCheckpoint(1, pagestore.Description{}, time.Now().Add(time.Hour))) {
		t.Error("no checkpoint is due after one whose time is an hour ahead")
	}
}

func TestColdStartWithAnUnsetClockKeepsThePredecessor(t *testing.T) {
	f := newHistoryFixture(t)
	now, head := time.Now(), f.history.Head
	unsetTime, target := now.Add(-1000*time.Hour), archive.Target{Time: head.StartTime.Add(time.Second)}
	head.EndTime = now.Add(-time.Second)
	require.NoError(t, f.history.PutHead(t.Context(), head))
	f.advanceCommit(t, 20)
	f.options.ReadClock = func() time.Time { return unsetTime }
	state := maintenance{session: f.newSession("4567")}
	require.NoError(t, state.openHistory(t.Context()))
	require.NoError(t, state.history.PutCheckpoint(t.Context(), archive.NewCheckpoint(1, pagestore.Description{Index: 20}, unsetTime)))
	require.NoError(t, state.shipLog(t.Context(), unsetTime))
	require.NoError(t, state.shipLog(t.Context(), now))
	require.NoError(t, state.loadCheckpoints(t.Context()))
	require.NoError(t, state.deleteExpired(t.Context()))
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	coverage, err := archive.SelectHistory(t.Context(), coverages, target)
	require.NoError(t, err)
	if coverage.ID != f.history.ID {
		t.Fatalf("selected history = %s, expected %s", coverage.ID, f.history.ID)
	}
	if _, err := archive.SelectHistory(t.Context(), coverages[1:], target); err == nil {
		t.Error("the successor covers a time before its start")
	}
}
