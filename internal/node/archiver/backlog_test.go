package archiver

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
)

func TestBacklogSurvivesOnlyBeforeItsOwnLog(t *testing.T) {
	directory, base := t.TempDir(), LogBase{"ab", 9, 2}
	path := filepath.Join(directory, backlogFileName)
	var original Backlog
	original.Open(directory, base)
	require.NoError(t, original.AppendEntries("ab", buildEntries(3, 5, 1)))
	require.NoError(t, original.AppendEntries("ab", buildEntries(6, 9, 2)))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	original.Clear()
	reopenBacklog := func(content []byte, base LogBase) *Backlog {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		backlog := &Backlog{}
		backlog.Open(directory, base)
		return backlog
	}
	expectDeleted := func(backlog *Backlog) {
		t.Helper()
		_, err := os.Stat(path)
		require.ErrorIs(t, err, fs.ErrNotExist)
		if firstIndex := backlog.GetFirstIndex(); firstIndex != 0 {
			t.Fatalf("GetFirstIndex() = %d, expected 0", firstIndex)
		}
	}

	backlog := reopenBacklog(content, base)
	backlog.ClearIfStale("ab", 9)
	if entries, err := backlog.ReadEntries(4, 9); err != nil || len(entries) != 2 || entries[0].Index != 4 {
		t.Fatalf("entries = %v with error %v, expected indexes 4 and 5", entries, err)
	}
	backlog.ClearIfStale("ab", 20)
	expectDeleted(backlog)
	for _, other := range []LogBase{{"cd", 9, 2}, {"ab", 9, 3}, {"ab", 10, 2}, {}} {
		expectDeleted(reopenBacklog(content, other))
	}
	for offset := range content {
		expectDeleted(reopenBacklog(content[:offset], base))
		damaged := slices.Clone(content)
		damaged[offset]--
		backlog := reopenBacklog(damaged, base)
		if entries, _ := backlog.ReadEntries(3, 9); len(entries) > 0 && !slices.EqualFunc(entries, buildEntries(3, 5, 1), archive.Entry.Matches) {
			t.Fatalf("entries = %v after damage at offset %d", entries, offset)
		}
		backlog.Clear()
	}
}
