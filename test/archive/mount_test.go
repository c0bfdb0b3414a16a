package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestEmptyMountPointIsReportedAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	const expectedError = "no longer holds any history"
	directory, other := createArchiveDirectory(t), createArchiveDirectory(t)
	toggleMount := func() {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE))
	}
	f := startFixture(t, 3, selectDirectory(directory))
	f.executeSQL(createNotes)
	f.waitForArchive()
	waitForRecord := func(node *localcluster.Node) {
		require.WaitUntil(t, clustertest.Timeout, "the node has recorded the archive's directory", func() bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "archive-directory"))
			return err == nil
		})
	}
	for _, node := range f.Nodes() {
		waitForRecord(node)
	}
	toggleMount()
	f.executeSQL("INSERT INTO notes VALUES ('unmounted')")
	duringOutage := formatNow()
	f.waitForArchiveError(expectedError)
	for _, node := range f.Nodes() { // None of the new disks has seen the share.
		f.replaceNode(node)
		waitForRecord(node)
	}
	f.powerOffNodes()
	f.startCluster()
	f.waitForArchiveError(expectedError)
	toggleMount()
	f.waitForArchive()
	f.expectRestoredText(selectNotes, "first,unmounted", "--time", duringOutage)

	toggleMount()
	f.waitForArchiveError(expectedError)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "new-archive"), nil, 0o600))
	f.waitForArchive()
	f.expectRestoredText(selectNotes, "first,unmounted")
}
