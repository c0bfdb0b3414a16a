package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestFirstUpgradedLeaderRefusesAnEmptyMountPoint(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	f := fixture{clustertest.Start(t, localcluster.Options{
		BinaryPath: buildRelease(t, "0.5.0"), NodeCount: 3, ServeArguments: []string{"--archive-url=file://" + mountPoint},
	}), t, clustertest.NewContext(t)}
	load, node := f.startInsertLoad(), f.Nodes()[0]
	before := f.waitForArchivedWrites(load, node)
	share := mountPoint + ".unmounted"
	require.NoError(t, os.Rename(mountPoint, share))
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	f.upgradeAndTransferLeadership(node)
	_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
		return strings.Contains(status.Archive.Error, "no longer holds any history")
	})
	require.NoError(t, err)

	require.NoError(t, os.Remove(mountPoint)) // It fails unless the directory is still empty.
	require.NoError(t, os.Symlink(share, mountPoint))
	after := f.waitForArchivedWrites(load, node)
	f.expectEqual(after.History, before.History)
	f.expectEqual(after.Error, "")
}

func TestUpgradeCanAddAnArchive(t *testing.T) {
	var environment []string
	f := fixture{clustertest.Start(t, localcluster.Options{
		BinaryPath: buildRelease(t, "0.5.0"), NodeCount: 3, ChooseEnvironment: func(string) []string { return environment },
	}), t, clustertest.NewContext(t)}
	load, node := f.startInsertLoad(), f.Nodes()[0]
	environment = []string{"QUORATE_ARCHIVE_URL=file://" + t.TempDir()}
	f.upgradeAndTransferLeadership(node)
	f.expectEqual(f.waitForArchivedWrites(load, node).Error, "")
}

func (f fixture) upgradeAndTransferLeadership(node *localcluster.Node) {
	require.NoError(f.t, node.Terminate(f.ctx))
	f.restartAndWait(clustertest.BuildBinary(f.t), node)
	require.WaitUntil(f.t, clustertest.Timeout, "the leadership moves", func() bool { return f.newClient().TransferLeadership(f.ctx, node.ID) == nil })
}
