package archive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func TestChangeOfTheArchiveURLLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			previous, next, previousKey, nextKey := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
			require.NoError(t, os.WriteFile(previousKey, []byte(strings.Repeat("a", 40)), 0o600))
			require.NoError(t, os.WriteFile(nextKey, []byte(strings.Repeat("b", 40)), 0o600))
			f := startFixture(t, nodeCount, selectDirectory(previous), "QUORATE_ARCHIVE_KEY_FILE="+previousKey)
			f.executeSQL(createNotes)
			f.executeSQL("CREATE TABLE blobs AS SELECT randomblob(1 << 20) AS content FROM generate_series(1, 9)")
			notes, notesByTime := "first", map[string]string{f.formatArchivedTime(): "first"}
			// At this rate, the first checkpoint reads several versions of the database.
			f.environment = []string{selectDirectory(next), "QUORATE_ARCHIVE_KEY_FILE=" + nextKey, "QUORATE_ARCHIVE_MIB_PER_SECOND=1"}
			leader, followers, err := f.FindVoters(f.newContext())
			require.NoError(t, err)
			var duringChange string
			for _, node := range slices.Concat(followers, []*localcluster.Node{leader}) {
				require.NoError(t, node.Terminate(f.newContext()))
				if duringChange = formatNow(); nodeCount == 1 { // The node loses the progress of its archive.
					require.NoError(t, node.PowerOff())
				}
				notesByTime[duringChange] = notes
				require.NoError(t, errors.Join(node.Start(), f.WaitForFullStrength(f.newContext())))
				f.executeSQL("INSERT INTO notes VALUES ('next')")
				notes += ",next"
				notesByTime[formatNow()] = notes
			}
			f.executeSQL("DELETE FROM notes")
			f.waitForArchive()
			for targetTime, expected := range notesByTime {
				f.expectRestoredText(selectNotes, expected,
					"--time", targetTime, "--previous-archive-url", "file://"+previous, "--previous-archive-key-file", previousKey)
			}
			if f.expectIntactHistories(1); nodeCount == 1 {
				f.runCommand(false, "--previous-archive-url", "restore", "--time", duringChange, "--output", filepath.Join(t.TempDir(), "restored.db"))
			}
		})
	}
}

func TestChangeOfTheArchiveURLDuringAPowerFailureLeavesNoGap(t *testing.T) {
	t.Parallel()
	previous := t.TempDir()
	f := startFixture(t, 3, selectDirectory(previous))
	f.executeSQL(createNotes)
	f.waitForArchive()
	f.executeSQL("INSERT INTO notes VALUES ('second')")
	f.powerOffNodes()
	duringFailure := formatNow()
	f.environment = []string{selectDirectory(t.TempDir())}
	f.startCluster()
	f.executeSQL("DELETE FROM notes")
	f.waitForArchive()
	f.expectRestoredText(selectNotes, "first,second", "--time", duringFailure, "--previous-archive-url", "file://"+previous)
}
