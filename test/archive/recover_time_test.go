package archive_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestRestoreRefusesATimeAfterTheSurvivorsLastChange(t *testing.T) {
	t.Parallel()
	directory := createArchiveDirectory(t)
	f := startFixture(t, 3, selectDirectory(directory))
	survivor := f.Nodes()[0]
	f.executeSQL(createNotes)
	f.waitForArchive()
	unblock := f.blockDirectory(directory)
	f.executeSQL("INSERT INTO notes VALUES ('second')")
	leader, _, err := f.FindVoters(f.newContext())
	require.NoError(t, err)
	leaderStatus, err := leader.WaitForStatus(f.newContext(), func(api.Status) bool { return true })
	require.NoError(t, err)
	f.waitForStatus(func(status api.Status) bool { return status.CheckpointIndex >= leaderStatus.CommitIndex })
	survivor.Kill()
	f.executeSQL("INSERT INTO notes VALUES ('lost')")
	afterLostWrite := formatNow()
	f.KillNodes()
	unblock()
	f.runCommand(true, "", "recover", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
	require.NoError(t, survivor.Start())
	f.waitForArchive()
	restore := exec.CommandContext(f.newContext(), clustertest.BuildBinary(t),
		"restore", "--output", filepath.Join(t.TempDir(), "restored.db"), "--time", afterLostWrite)
	restore.Env = f.environment
	var violation error
	if restore.Run() == nil {
		violation = errors.New("the restore succeeded, although no history has the last write before its time")
	}
	require.KnownBug(t, "recover8-5", violation)
}
