package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestRestoreAcrossAMissingSegmentNamesTheIndexThatWorks(t *testing.T) {
	f := newFixture(t, 1, "")
	f.fillSpace(10)
	f.writeCheckpoint(func() {})
	var indexes []uint64
	for range 3 {
		f.changeAtRandom()
		f.shipLog(false)
		indexes = append(indexes, f.getLastIndex())
	}
	segments, err := f.history.ListSegments(t.Context(), indexes[0]+1)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", logDirectory, formatIndex(segments[0].LastIndex)+"-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	if err := f.restoreState(Target{}, f.getLastIndex()); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("--index %d restores", indexes[0])) {
		t.Fatalf("error = %v, expected one that names index %d", err, indexes[0])
	}
	require.NoError(t, f.restoreState(Target{Index: indexes[0]}, indexes[0]))
}
