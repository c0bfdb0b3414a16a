package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// expectRollbackRefusal starts the nodes, expects that they name history and elect no leader, and kills them.
func (f *fixture) expectRollbackRefusal(history string) {
	f.t.Helper()
	f.expectRefusal("The archive's history " + history + " has index")
}

func (f *fixture) expectRefusal(expectedText string) {
	f.t.Helper()
	defer f.KillNodes()
	require.NoError(f.t, f.StartNodes())
	if node := f.Nodes()[0]; len(f.Nodes()) == 1 {
		require.WaitUntil(f.t, clustertest.Timeout, "the standalone node exits", func() bool { return !node.IsRunning() })
		if log := node.ReadLogTail(5); !strings.Contains(log, expectedText) {
			f.t.Fatalf("the log lacks %q:\n%s", expectedText, log)
		}
		return
	}
	for _, node := range f.Nodes() {
		// The uptime exceeds the interval after which a node reads the archive again.
		status, err := node.WaitForStatus(f.newContext(), func(status api.Status) bool {
			return status.Leader != "" || status.UptimeSeconds > 4 && strings.Contains(status.Reason, expectedText)
		})
		require.NoError(f.t, err)
		if status.Leader != "" {
			f.t.Fatalf("node %s leads a cluster that lacks archived writes", status.Leader)
		}
	}
}

func (f *fixture) powerOffNodes() {
	f.KillNodes()
	for _, node := range f.Nodes() {
		require.NoError(f.t, node.PowerOff())
	}
}

func (f *fixture) expectNotes(expected string) {
	f.t.Helper()
	f.runCommand(true, expected, "sql", "SELECT '<' || group_concat(note) || '>' FROM notes")
}

func TestRolledBackClusterServesOnceANewerDiskReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, selectDirectory(t.TempDir()))
	f.executeSQL(createNotes)
	f.KillNodes()
	var images []*localcluster.Image
	for _, node := range f.Nodes() {
		image, err := node.TakeImage()
		require.NoError(t, err)
		images = append(images, image)
	}
	f.startCluster()
	f.executeSQL("INSERT INTO notes VALUES ('second')")
	history := f.waitForArchive().Archive.History
	f.powerOffNodes()
	for index, node := range f.Nodes() {
		var err error
		images[index], err = node.SwapDisk(images[index])
		require.NoError(t, err)
	}
	f.expectRollbackRefusal(history)
	f.powerOffNodes()
	for index, node := range f.Nodes()[:2] {
		_, err := node.SwapDisk(images[index])
		require.NoError(t, err)
	}
	f.startCluster()
	f.expectNotes("<first,second>")
}

func TestRolledBackStandaloneNodeServesOnceTheNewerDiskReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, selectDirectory(t.TempDir()))
	node := f.Nodes()[0]
	f.executeSQL(createNotes)
	image, err := node.TakeImage()
	require.NoError(t, err)
	f.executeSQL("INSERT INTO notes VALUES ('second')")
	history := f.waitForArchive().Archive.History
	f.powerOffNodes()
	newerDisk, err := node.SwapDisk(image)
	require.NoError(t, err)
	for range 2 { // A supervisor restarts the process.
		f.expectRollbackRefusal(history)
	}
	_, err = node.SwapDisk(newerDisk)
	require.NoError(t, err)
	f.startCluster()
	f.expectNotes("<first,second>")
}

func TestPowerFailureNeedsNoArchiveAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			directory := createArchiveDirectory(t)
			f := startFixture(t, nodeCount, selectDirectory(directory))
			f.executeSQL(createNotes)
			f.waitForArchive()
			unblock := f.blockDirectory(directory)
			f.executeSQL("INSERT INTO notes VALUES ('second')")
			afterSecond := formatNow()
			f.executeSQL("INSERT INTO notes VALUES ('third')")
			f.powerOffNodes()
			f.startCluster()
			f.executeSQL("INSERT INTO notes VALUES ('fourth')")
			unblock()
			history := f.waitForArchive().Archive.History
			f.expectRestoredText(selectNotes, "first,second", "--time", afterSecond)
			f.expectRestoredText(selectNotes, "first,second", "--time", afterSecond, "--history", history)

			f.powerOffNodes()
			afterFailure := formatNow()
			f.startCluster()
			f.expectNotes("<first,second,third,fourth>")
			f.waitForArchive()
			f.expectRestoredText(selectNotes, "first,second,third,fourth", "--time", afterFailure)
			f.expectIntactHistories(3)
		})
	}
}

func TestRecoveredClusterReportsANewerHistory(t *testing.T) {
	t.Parallel()
	for _, isLagging := range []bool{true, false} {
		t.Run(fmt.Sprint("isLagging=", isLagging), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, 3, selectDirectory(t.TempDir()))
			f.executeSQL(createNotes)
			archived, survivor := f.waitForArchive().Archive, f.Nodes()[0]
			f.waitForStatus(func(status api.Status) bool { return status.AppliedIndex >= archived.ArchivedIndex })
			require.NoError(t, f.WaitUntilDurable(f.newContext(), survivor))
			if isLagging {
				survivor.Kill()
				f.executeSQL("INSERT INTO notes VALUES ('second')")
				now := time.Now()
				_, err := f.Nodes()[1].WaitForStatus(f.newContext(), func(status api.Status) bool { return status.Archive.CompleteUntil.After(now) })
				require.NoError(t, err)
			} else {
				for _, node := range f.Nodes()[1:] { // Without a quorum, no further entry commits.
					require.NoError(t, node.Pause())
				}
			}
			f.KillNodes()
			f.runCommand(true, "", "recover", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
			require.NoError(t, survivor.Start())
			if isLagging {
				f.waitForArchiveError("history " + archived.History + " may hold writes that this cluster lacks")
				return
			}
			afterFirstCheck := f.waitForArchive().Archive.CompleteUntil.Add(7 * time.Second)
			if status := f.waitForStatus(func(status api.Status) bool { return status.Archive.CompleteUntil.After(afterFirstCheck) }); status.Archive.Error != "" {
				t.Fatalf("archive error = %q, expected none", status.Archive.Error)
			}
		})
	}
}

func TestDiscardedDiskServesOnlyAfterItsFenceIsLifted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, 1, selectDirectory(directory))
	node := f.Nodes()[0]
	f.executeSQL(createNotes)
	clusterID := f.waitForArchive().ClusterID
	f.powerOffNodes()
	otherDisk, err := node.TakeImage()
	require.NoError(t, err)
	swapDisks := func() {
		f.waitForArchive()
		f.powerOffNodes()
		otherDisk, err = node.SwapDisk(otherDisk)
		require.NoError(t, err)
	}
	f.environment = append(f.environment, "QUORATE_DISCARD_CLUSTER="+clusterID)
	f.destroyNodes()
	f.startCluster()
	emptySuccessorID := f.waitForArchive().ClusterID
	swapDisks()
	require.NoError(t, node.Start())
	f.expectFenced(emptySuccessorID)
	node.Kill()
	f.environment = append(f.environment, "QUORATE_LIFT_FENCE="+emptySuccessorID)
	f.startCluster()
	f.expectNotes("<first>")

	swapDisks()
	f.destroyNodes()
	f.startCluster()
	f.runCommand(true, "Restored history", "restore", "--history", clusterID)
	swapDisks()
	const refusal = "belongs to a cluster that replaced the one on this disk"
	f.expectRefusal(refusal)
	paths, err := filepath.Glob(filepath.Join(directory, clusterID+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
	f.powerOffNodes()
	f.expectRefusal(refusal)
}
