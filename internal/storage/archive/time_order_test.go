package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

// logChangeWithOffset logs a change of a leader whose clock is ahead by clockOffset.
func (f *fixture) logChangeWithOffset(clockOffset time.Duration) {
	f.fillSpace(1)
	entry := &f.entries[len(f.entries)-1]
	header, body, err := changeset.SplitEntry(entry.Data)
	require.NoError(f, err)
	header.UnixMilliseconds += clockOffset.Milliseconds()
	entry.Data = append(changeset.AppendHeader(nil, header), body...)
}

func TestRestoreRefusesATimeOnWhichTheClocksDisagree(t *testing.T) {
	for seed := range uint64(5) {
		f := newFixture(t, seed, "")
		f.writeCheckpoint(func() {})
		for _, clockOffset := range []time.Duration{0, 0, time.Hour, time.Hour, time.Hour, 0, 0, 0, 0, 0} {
			f.logChangeWithOffset(clockOffset)
		}
		f.shipLog(seed%2 == 0)
		require.NoError(t, f.restoreState(Target{Time: getTime(3)}, 2))
		for index := uint64(6); index <= 10; index++ {
			if err := f.restoreState(Target{Time: getTime(index + 1)}, index); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("--index %d ", index)) {
				t.Errorf("seed %d: error = %v, expected a refusal that names index %d", seed, err, index)
			}
		}
		if actual := len(CutAtTimeReversal(f.entries)); actual != 5 {
			t.Errorf("the times of %d entries ascend, expected 5", actual)
		}
	}
}

func TestRestoreSkipsACheckpointOfALeaderWhoseClockIsBehind(t *testing.T) {
	f := newFixture(t, 1, "")
	f.writeCheckpoint(func() {})
	for range 4 {
		f.logChangeWithOffset(0)
	}
	f.writeCheckpoint(func() {})
	require.NoError(t, f.history.deleteObjects(t.Context(), checkpointDirectory, []string{f.latest.formatName()}))
	f.latest.EndTime = getTime(0).Add(-24 * time.Hour)
	require.NoError(t, f.history.PutCheckpoint(t.Context(), f.latest))
	f.shipLog(false)
	for index := range uint64(5) {
		require.NoError(t, f.restoreState(Target{Time: getTime(index + 1)}, index))
	}
}

// newSlowCheckpointFixture has a checkpoint, four changes after interval, and two checkpoints with timeOffset from the first.
func newSlowCheckpointFixture(t *testing.T, interval, timeOffset time.Duration) *fixture {
	f := newFixture(t, 1, "")
	f.writeCheckpoint(func() {})
	for range 4 {
		f.logChangeWithOffset(interval)
	}
	f.shipLog(false)
	endTime := f.head.EndTime.Add(interval)
	for range 2 {
		f.appendEntry(nil)
		require.NoError(t, f.store.Relabel(f.getLastIndex(), nil))
		f.writeCheckpoint(func() {})
		require.NoError(t, f.history.deleteObjects(t.Context(), checkpointDirectory, []string{f.latest.formatName()}))
		f.latest.EndTime = f.latest.EndTime.Add(timeOffset)
		require.NoError(t, f.history.PutCheckpoint(t.Context(), f.latest))
		f.shipLog(false)
	}
	f.head.EndTime = endTime
	require.NoError(t, f.history.PutHead(t.Context(), f.head))
	return f
}

func TestRestoreSkipsCheckpointsWithEarlierTimesAfterALongInterval(t *testing.T) {
	const interval = 3 * time.Hour
	f := newSlowCheckpointFixture(t, interval, -24*time.Hour)
	for index := range uint64(5) {
		require.NoError(t, f.restoreState(Target{Time: getTime(index + 1).Add(interval)}, index))
	}
}

func TestRestoreSkipsSlowCheckpointsWhoseTimesAscend(t *testing.T) {
	const interval = 6 * time.Hour
	f := newSlowCheckpointFixture(t, interval, time.Hour)
	require.NoError(t, f.restoreState(Target{Time: getTime(2).Add(interval)}, 1))
}
