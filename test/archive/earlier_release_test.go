package archive_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// Each file in testdata is the archive of a standalone node of that release, which inserted two notes, lost power, and
// inserted two more. Its states.txt has a time after each insert, and the notes at that time.
func TestArchiveOfEveryReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.3.0", "0.4.0", "0.5.0"} {
		files, err := zip.OpenReader(filepath.Join("testdata", "release-"+release+".zip"))
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, files))
		require.NoError(t, files.Close())
		f := newFixture(t, localcluster.Options{NodeCount: 1}, selectDirectory(directory))
		states, err := os.ReadFile(filepath.Join(directory, "states.txt"))
		require.NoError(t, err)
		for line := range strings.Lines(string(states)) {
			fields := strings.Fields(line)
			f.expectRestoredText(selectNotes, fields[1], "--time", fields[0])
		}
		f.expectIntactHistories(2)
		f.expectRestoredText(selectNotes, "first,second,third,fourth")
	}
}
