package archive_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

// createArchiveDirectory returns a directory that a test may rename.
func createArchiveDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	return directory
}

func TestUnmountedDirectoryIsReportedAndLeavesNoGap(t *testing.T) {
	directory := createArchiveDirectory(t)
	f := startFixture(t, 1, selectDirectory(directory))
	f.executeSQL(createNotes)
	f.waitForArchive()
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	f.executeSQL("INSERT INTO notes VALUES ('unmounted')")
	f.waitForArchiveError("does not exist")
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	f.waitForArchive()
	f.expectIntactHistories(1)
	f.expectRestoredText(selectNotes, "first,unmounted")
}

func TestArchiveRepairsTheLossOfAnObjectThatTheLatestStateNeeds(t *testing.T) {
	t.Parallel()
	truncateFile := func(path string) error { return os.Truncate(path, 20) }
	damageTimes := map[*fixture]time.Time{}
	for _, test := range []struct {
		pattern    string
		damageFile func(path string) error
	}{{"pages/*-0-0", os.Remove}, {"pages/*-0-0", truncateFile}, {"log/*", os.Remove}, {"log/*", truncateFile}, {"checkpoints/*", os.Remove}} {
		directory := t.TempDir()
		f := startFixture(t, 1)
		f.executeSQL(createNotes)
		f.KillNodes()
		f.environment = []string{selectDirectory(directory)}
		f.startCluster()
		f.waitForArchive()
		f.executeSQL("INSERT INTO notes VALUES ('second')")
		f.waitForArchive()
		paths, err := filepath.Glob(filepath.Join(directory, "*", test.pattern))
		require.NoError(t, err)
		damageTimes[f] = time.Now()
		require.NoError(t, test.damageFile(paths[len(paths)-1]))
	}
	for f, damageTime := range damageTimes {
		f.waitForStatus(func(status api.Status) bool { return status.Archive.CheckpointTime.After(damageTime) })
		f.expectRestoredText(selectNotes, "first,second")
		if log := f.Nodes()[0].ReadLogTail(20); !strings.Contains(log, "cannot restore the latest state") {
			t.Errorf("the log does not report the damage:\n%s", log)
		}
	}
}

func TestReplacingEveryNodeDuringAnOutageLeavesNoGap(t *testing.T) {
	directory := createArchiveDirectory(t)
	f := startFixture(t, 3, selectDirectory(directory), "QUORATE_CHECKPOINT_INTERVAL=200ms")
	f.executeSQL(createNotes + "; CREATE TABLE scans (content)")
	for range 10 {
		f.executeSQL("INSERT INTO scans VALUES (randomblob(5000000))")
	}
	f.waitForArchive()
	unblock := f.blockDirectory(directory)
	f.executeSQL("INSERT INTO notes VALUES ('during the outage')")
	duringOutage := formatNow()
	f.executeSQL("DELETE FROM notes")
	for _, node := range f.Nodes() {
		_, err := node.WaitForStatus(f.newContext(), func(status api.Status) bool { return status.CheckpointIndex == status.LastLogIndex })
		require.NoError(t, err)
	}
	for _, node := range f.Nodes() {
		f.replaceNode(node)
		if status, err := node.GetStatus(f.newContext()); err != nil || status.SnapshotCount == 0 {
			t.Fatalf("node %s installed %d snapshots (error %v), expected at least one", node.ID, status.SnapshotCount, err)
		}
	}
	unblock()
	f.waitForArchive()
	f.expectIntactHistories(1)
	f.expectRestoredText(selectNotes, "first,during the outage", "--time", duringOutage)
}
