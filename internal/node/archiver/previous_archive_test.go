package archiver

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
)

func TestPreviousArchiveIsLinkedOnlyIfItsLastEntryMatches(t *testing.T) {
	for term, isLinked := range map[uint64]bool{1: true, 2: false} {
		f := newHistoryFixture(t)
		previous := f.options.Archive
		store, err := objectstore.Open("file://" + t.TempDir())
		require.NoError(t, err)
		f.options.Archive = archive.New(store, nil)
		f.advanceCommit(t, 20)
		current := f.newSession(testIncarnation)
		require.NoError(t, current.openHistory(t.Context()))
		require.NoError(t, f.history.PutSegment(t.Context(), buildEntries(testArchivedIndex+1, 12, term), new(archive.ChangeMeter), false))
		if _, err := f.options.Archive.SelectHistoryWithPrevious(t.Context(), previous, "", archive.Target{Index: 15}); (err == nil) != isLinked {
			t.Errorf("term %d: error = %v, expected isLinked = %t", term, err, isLinked)
		}
	}
}

func TestURLChangeWithARebootOfEveryHostLeavesNoGap(t *testing.T) {
	// The cursor of the first upload has no archived index, and that of an idle cluster claims one entry more than it may have stored.
	for _, indexes := range [][2]uint64{{testArchivedIndex, testArchivedIndex}, {0, testArchivedIndex}, {0, testArchivedIndex + 1}, {testArchivedIndex, 14}} {
		f := newHistoryFixture(t)
		f.source.cursors[0].ArchivedIndex, f.source.cursors[0].ClaimedIndex, f.source.firstIndex = indexes[0], indexes[1], testArchivedIndex
		previous := f.options.Archive
		store, err := objectstore.Open("file://" + t.TempDir())
		require.NoError(t, err)
		f.options.Archive = archive.New(store, nil)
		f.advanceCommit(t, 20)
		require.NoError(t, f.newSession("4567").openHistory(t.Context()))
		if _, err = f.options.Archive.SelectHistoryWithPrevious(t.Context(), previous, "", archive.Target{Index: 15}); err != nil {
			t.Errorf("cursor with indexes %v: %v", indexes, err)
		}
	}
}

func TestHistoryIsContinuedAfterALeaderWithAnotherArchive(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceCommit(t, 20)
	f.source.firstIndex = testArchivedIndex + 5
	current := f.newSession(testIncarnation)
	f.source.cursors = f.source.cursors.WithCursor(archive.Cursor{HistoryKey: 1, ArchivedIndex: 20, ClaimedIndex: 20}, 0) // That of the other archive.
	require.NoError(t, current.openHistory(t.Context()))
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	_, err = archive.SelectHistory(t.Context(), coverages, archive.Target{})
	require.NoError(t, err)
}
