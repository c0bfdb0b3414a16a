package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// cloneCluster copies the disks of f, and with includesMemory its runtime directories, to hosts that it does not start.
// A secret keeps them from joining f.
func (f *fixture) cloneCluster(includesMemory bool) *fixture {
	clone := newFixture(f.t, localcluster.Options{NodeCount: len(f.Nodes()), Secure: true}, f.environment...)
	for index, node := range f.Nodes() {
		image, err := node.TakeImage()
		require.NoError(f.t, err)
		require.NoError(f.t, clone.Nodes()[index].RestoreImage(image))
		if includesMemory {
			require.NoError(f.t, os.CopyFS(clone.Nodes()[index].RuntimeDirectory(), os.DirFS(node.RuntimeDirectory())))
		}
	}
	return clone
}

func (f *fixture) waitForArchiveError(expectedText string) {
	f.t.Helper()
	f.waitForStatus(func(status api.Status) bool { return strings.Contains(status.Archive.Error, expectedText) })
}

func (f *fixture) expectAmbiguousRestore(arguments ...string) {
	f.t.Helper()
	f.runCommand(false, "choose one with --history", append([]string{"restore", "--output", filepath.Join(f.t.TempDir(), "x.db")}, arguments...)...)
}

func TestCloneAndOriginalKeepSeparateHistoriesAndBothReportIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount      int
		includesMemory bool
	}{{3, false}, {1, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			original := startFixture(t, test.nodeCount, selectDirectory(t.TempDir()))
			original.executeSQL(createNotes)
			firstHistory := original.waitForArchive().Archive.History
			clone := original.cloneCluster(test.includesMemory)
			clone.startCluster()
			clone.executeSQL("UPDATE notes SET note = 'masked'")
			clone.waitForArchive()
			original.executeSQL("INSERT INTO notes VALUES ('payment')")
			original.waitForArchiveError("another cluster writes")
			clone.waitForArchiveError("another cluster writes")

			history := original.waitForArchive().Archive.History
			if history != firstHistory && !test.includesMemory {
				t.Errorf("the original writes history %s, expected %s", history, firstHistory)
			}
			original.expectAmbiguousRestore()
			original.runCommand(false, "two clusters wrote", "archive", "verify")
			original.runCommand(true, "Intact", "archive", "verify", "--history", history)
			original.expectRestoredText(selectNotes, "first,payment", "--history", history)
			original.KillNodes()
			afterLoss := formatNow()
			original.expectRestoredText(selectNotes, "masked", "--history", clone.waitForArchive().Archive.History)
			original.expectAmbiguousRestore("--time", afterLoss)
		})
	}
}

func TestRunningClusterCannotBeDiscarded(t *testing.T) {
	t.Parallel()
	archive := selectDirectory(t.TempDir())
	clusterID := startFixture(t, 3, archive).waitForArchive().ClusterID
	staging := newFixture(t, localcluster.Options{NodeCount: 3}, archive, "QUORATE_DISCARD_CLUSTER="+clusterID)
	require.NoError(t, staging.StartNodes())
	status := staging.waitForStatus(func(status api.Status) bool {
		return status.LastLogIndex > 0 || strings.Contains(status.Reason, "is running and writes to the archive")
	})
	if status.LastLogIndex > 0 {
		t.Fatalf("cluster %s was created beside the running cluster %s", status.ClusterID, clusterID)
	}
}
