package archive

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestRestoreRefusesAnOutdatedHistory(t *testing.T) {
	for _, isOtherArchive := range []bool{false, true} {
		f := newFixture(t, 1, "")
		f.writeCheckpoint(func() {})
		f.logChangeWithOffset(0)
		f.shipLog(false)
		f.head.EndTime = getTime(100) // The leader's clock is ahead.
		require.NoError(t, f.history.PutHead(t.Context(), f.head))
		archives := []*Archive{f.history.archive}
		if isOtherArchive {
			archives = append(archives, newFixture(t, 1, "").history.archive)
		}
		later, err := archives[len(archives)-1].CreateHistory(t.Context(), HistoryID{ClusterID: "ab", Generation: 2},
			Head{Predecessor: f.history.ID.String(), StartTime: getTime(101), EndTime: getTime(5), StartIndex: 1, LastIndex: 3}, nil)
		require.NoError(t, err)
		for _, clockOffset := range []time.Duration{time.Second, 0} {
			f.logChangeWithOffset(clockOffset)
			require.NoError(t, later.PutSegment(t.Context(), f.entries[len(f.entries)-1:], new(ChangeMeter), false))
		}
		restoreHistory := func(prefix string, target Target) error {
			coverages, err := listCoverage(t.Context(), prefix, archives...)
			require.NoError(t, err)
			destination := f.openStore()
			defer destination.Close()
			_, err = coverages[0].Restore(t.Context(), target, destination, ignoreProgress)
			return err
		}
		for _, target := range []Target{{}, {Time: getTime(4)}} {
			if err := restoreHistory("", target); err == nil || !strings.Contains(err.Error(), "disagree") {
				t.Errorf("isOtherArchive = %t, %s: error = %v, expected a refusal", isOtherArchive, target, err)
			}
			require.NoError(t, restoreHistory(f.history.ID.String(), target))
		}
		require.NoError(t, restoreHistory("", Target{Time: getTime(3)}))
		require.NoError(t, restoreHistory("", Target{Index: 1}))
	}
}

func TestRecoveryTimeBeforeEarlierEventsIsIgnored(t *testing.T) {
	for _, times := range [][2]time.Time{{getTime(1), getTime(5)}, {getTime(5), getTime(1)}} {
		replay := logReplay{lastChangeIndex: 5, position: Position{Index: 5, LastChangeTime: times[0]}, coverage: Coverage{
			History: &History{Head: Head{StartTime: getTime(20)}}, Recoveries: []Recovery{{5, getTime(2)}},
			predecessor: &Coverage{History: &History{Head: Head{EndTime: times[1]}}},
		}}
		if replay.target.Time = getTime(10); replay.checkRecoveries() == nil {
			t.Errorf("times = %v: a target before the start of the history is accepted", times)
		}
		replay.target.Time = getTime(21)
		require.NoError(t, replay.checkRecoveries())
	}
}

func TestKnownBugEndOfAHistoryIsRefusedIfAWriteWasInFlight(t *testing.T) {
	f := newFixture(t, 1, "")
	f.writeCheckpoint(func() {})
	f.logChangeWithOffset(0)
	f.shipLog(false)
	f.head.EndTime = getTime(2).Add(5 * time.Millisecond) // Entry 2 has its time, but commits later.
	require.NoError(t, f.history.PutHead(t.Context(), f.head))
	later, err := f.history.archive.CreateHistory(t.Context(), HistoryID{ClusterID: "ab", Generation: 2},
		Head{Predecessor: f.history.ID.String(), StartTime: getTime(10), EndTime: getTime(11), StartIndex: 1, LastIndex: 2}, nil)
	require.NoError(t, err)
	f.logChangeWithOffset(0)
	require.NoError(t, later.PutSegment(t.Context(), f.entries[len(f.entries)-1:], new(ChangeMeter), false))
	coverages, err := listCoverage(t.Context(), "", f.history.archive)
	require.NoError(t, err)
	restoreTime := func(targetTime time.Time) error {
		destination := f.openStore()
		defer destination.Close()
		_, err := coverages[0].Restore(t.Context(), Target{Time: targetTime}, destination, ignoreProgress)
		return err
	}
	require.NoError(t, restoreTime(getTime(2).Add(-5*time.Millisecond)))
	require.KnownBug(t, "final13-4", restoreTime(f.head.EndTime))
}
