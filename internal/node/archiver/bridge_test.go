package archiver

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// interruptedSource returns one entry at a time, and failure for the one at failingIndex.
type interruptedSource struct {
	*compactedSource
	failingIndex uint64
	failure      error
}

func (s interruptedSource) ReadEntries(ctx context.Context, firstIndex, _ uint64, maxBytes int) ([]archive.Entry, error) {
	if firstIndex == s.failingIndex {
		return nil, s.failure
	}
	return s.compactedSource.ReadEntries(ctx, firstIndex, firstIndex, maxBytes)
}

func (f *historyFixture) advanceCommit(t *testing.T, index uint64) {
	f.source.commitIndex = index
	require.NoError(t, f.source.store.Writer().Commit(index, nil))
	require.NoError(t, pagestoretest.CheckpointLatest(t, f.source.store))
}

func TestLaterHistoryCompletesInterruptedBridges(t *testing.T) {
	for _, failure := range []error{errors.New("power failure"), errors.Join(ErrCompacted, ErrMemberSilent)} {
		// The attempts start their histories at indexes 20, 30 and so on.
		for _, failingIndexes := range [][]uint64{{10}, {15}, {20}, {15, 17}, {15, 25}, {20, 30}} {
			f := newHistoryFixture(t)
			for attempt, failingIndex := range append(failingIndexes, 0) {
				f.advanceCommit(t, uint64(20+10*attempt))
				current := f.newSession(fmt.Sprint("incarnation ", attempt))
				current.source = interruptedSource{f.source, failingIndex, failure}
				err := current.openHistory(t.Context())
				if archivedIndex := current.GetStatus().ArchivedIndex; (err != nil) != (failingIndex > 0) || err != nil && archivedIndex > testArchivedIndex {
					t.Errorf("failingIndexes %v, attempt %d: ArchivedIndex = %d with error %v", failingIndexes, attempt, archivedIndex, err)
				}
			}
			coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
			require.NoError(t, err)
			for index := range f.source.commitIndex + 1 {
				if _, err := archive.SelectHistory(t.Context(), coverages, archive.Target{Index: index}); err != nil {
					t.Errorf("failingIndexes %v: %v", failingIndexes, err)
					break
				}
			}
		}
	}
}

func TestHistoryContinuesAPredecessorWhoseClockWasAhead(t *testing.T) {
	f := newHistoryFixture(t)
	head := f.history.Head
	head.EndTime = time.Now().Add(time.Hour)
	require.NoError(t, f.history.PutHead(t.Context(), head))
	for _, index := range []uint64{20, 30} {
		f.advanceCommit(t, index)
		require.NoError(t, f.newSession(fmt.Sprint(index)).openHistory(t.Context()))
	}
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	for _, index := range []uint64{0, 15, 25} {
		_, err := archive.SelectHistory(t.Context(), coverages, archive.Target{Index: index})
		require.NoError(t, err)
	}
}

func TestLateHeadOfAPausedLeaderDoesNotCount(t *testing.T) {
	f := newHistoryFixture(t)
	current := f.newSession(testIncarnation)
	require.NoError(t, current.openHistory(t.Context()))
	require.NoError(t, current.shipLog(t.Context(), time.Now()))
	require.NoError(t, f.history.PutHead(t.Context(), f.history.Head))
	histories, err := f.options.Archive.ListHistories(t.Context())
	require.NoError(t, err)
	if actual := histories[0].Head.LastIndex; actual != f.source.commitIndex {
		t.Fatalf("LastIndex = %d, expected %d", actual, f.source.commitIndex)
	}
}

// slowExportSource acknowledges a write at writeTime, after it has chosen the version to export.
type slowExportSource struct {
	*compactedSource
	writeTime time.Time
}

func (s *slowExportSource) OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error) {
	defer time.Sleep(5 * time.Millisecond)
	s.writeTime = time.Now()
	return s.compactedSource.OpenExport(ctx, minimumIndex)
}

func TestFirstHeadEndsBeforeAWriteThatItLacks(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceCommit(t, 20)
	current, source := f.newSession("4567"), &slowExportSource{compactedSource: f.source}
	current.source = source
	require.NoError(t, current.openHistory(t.Context()))
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	if coverage, err := archive.SelectHistory(t.Context(), coverages, archive.Target{Time: source.writeTime.Add(2 * time.Millisecond)}); err == nil {
		t.Fatalf("%s, but lacks a write that was acknowledged at %s", coverage, archive.FormatTime(source.writeTime))
	}
}
