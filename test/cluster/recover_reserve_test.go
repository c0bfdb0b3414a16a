package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/diskspace"
)

func TestRecoveryCopiesTheLogWithinTheReserve(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t, "--disk-reserve-mib", "16")
	survivor, _, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	f.KillNodes()
	usage, err := diskspace.MeasureUsage(survivor.DataDirectory) // It assumes the default reserve.
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(survivor.DataDirectory, "filler"), make([]byte, usage.HeadroomBytes()+8<<20), 0o600))
	f.runRecover(true, "free space on the data volume", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
	_, err = os.Stat(filepath.Join(survivor.DataDirectory, "archive-backlog-1"))
	require.NoError(t, err)
}
