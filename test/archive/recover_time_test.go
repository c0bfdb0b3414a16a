package archive_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"quorate/api"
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
	f.KillNodes()
	beforeElection := formatNow()
	f.startCluster()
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
	f.runCommand(true, "", "recover", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
	afterRecovery := formatNow()
	unblock()
	require.NoError(t, survivor.Start())
	history := f.waitForArchive().Archive.History
	expectRefusal := func() {
		output := f.runCommand(false, "may have lost writes", "restore", "--output", filepath.Join(t.TempDir(), "restored.db"), "--time", afterLostWrite)
		f.expectRestoredText(selectNotes, "first,second", "--index", regexp.MustCompile(`--index (\d+)`).FindStringSubmatch(output)[1])
	}
	expectRefusal()
	f.expectRestoredText(selectNotes, "first", "--time", beforeElection)
	f.expectRestoredText(selectNotes, "first,second", "--time", afterRecovery)
	f.runCommand(true, "and `quorate recover` at", "archive", "list")
	require.NoError(t, os.Remove(filepath.Join(directory, history, "recoveries")))
	expectRefusal()
}
