package archive_test

import (
	"fmt"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestRecoveryDuringAnOutageLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, isSurvivorReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("isSurvivorReplaced=", isSurvivorReplaced), func(t *testing.T) {
			t.Parallel()
			directory := createArchiveDirectory(t)
			f := startFixture(t, 3, selectDirectory(directory))
			f.executeSQL(createNotes)
			beforeOutage, survivor := f.formatArchivedTime(), f.Nodes()[0]
			unblock := f.blockDirectory(directory)
			f.executeSQL("INSERT INTO notes VALUES ('second')")
			duringOutage := formatNow()
			f.executeSQL("INSERT INTO notes VALUES ('third')")
			if isSurvivorReplaced { // The entries are then in its backlog, and not in its log.
				f.replaceNode(survivor)
			}
			leader, _, err := f.FindVoters(f.newContext())
			require.NoError(t, err)
			leaderStatus, err := leader.WaitForStatus(f.newContext(), func(api.Status) bool { return true })
			require.NoError(t, err)
			f.waitForStatus(func(status api.Status) bool { return status.CheckpointIndex >= leaderStatus.CommitIndex })
			f.KillNodes()
			f.runCommand(true, "", "recover", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
			for _, node := range f.Nodes()[1:] {
				require.NoError(t, node.Wipe())
			}
			f.startCluster()
			f.executeSQL("INSERT INTO notes VALUES ('fourth')")
			afterRecovery := formatNow()
			f.executeSQL("DELETE FROM notes WHERE note <> 'fourth'")
			unblock()
			if failure := f.waitForArchive().Archive.Error; failure != "" {
				t.Fatalf("archive error = %q, expected none", failure)
			}
			f.expectRestoredText(selectNotes, "first", "--time", beforeOutage)
			f.expectRestoredText(selectNotes, "first,second", "--time", duringOutage)
			f.expectRestoredText(selectNotes, "first,second,third,fourth", "--time", afterRecovery)
			f.expectRestoredText(selectNotes, "fourth")
			f.expectIntactHistories(2)
		})
	}
}
