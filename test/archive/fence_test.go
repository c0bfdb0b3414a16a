package archive_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// expectFenced waits until every running node names successorID, and expects that none serves.
func (f *fixture) expectFenced(successorID string) {
	f.t.Helper()
	for _, node := range f.Nodes() {
		if !node.IsRunning() {
			continue
		}
		status, err := node.WaitForStatus(f.newContext(), func(status api.Status) bool { return status.State == api.StateFenced })
		require.NoError(f.t, err)
		if status.Ready || !strings.Contains(status.Reason, "--lift-fence "+successorID) {
			f.t.Fatalf("node %s has ready = %t and the reason %q", node.ID, status.Ready, status.Reason)
		}
		f.runCommand(false, "", "sql", "--url", node.URL(), "--retry-timeout=1ms", selectNotes)
		require.WaitUntil(f.t, clustertest.Timeout, "the fence is stored", func() bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "fence"))
			return err == nil
		})
	}
}

func TestPausedClusterAcknowledgesNothingAfterItsReplacement(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			archive := selectDirectory(t.TempDir())
			east := startFixture(t, nodeCount, archive)
			east.executeSQL(createNotes)
			clusterID := east.waitForArchive().ClusterID
			for _, node := range east.Nodes() {
				require.NoError(t, node.Pause())
			}
			west := startFixture(t, nodeCount, archive, "QUORATE_DISCARD_CLUSTER="+clusterID)
			west.runCommand(true, "Restored history", "restore", "--history", clusterID)
			west.executeSQL("INSERT INTO notes VALUES ('west')")
			successorID := west.waitForArchive().ClusterID

			ctx, cancel := context.WithCancel(east.newContext())
			outcomes := make(chan error, nodeCount)
			for _, node := range east.Nodes() { // The writes wait in the sockets when the nodes resume.
				nodeClient, err := client.New(client.Options{URLs: []string{node.URL()}, DisableLeaderTracking: true, DisableRetries: true})
				require.NoError(t, err)
				defer nodeClient.Close()
				go func() {
					_, err := nodeClient.Execute(ctx, "INSERT INTO notes VALUES ('east')")
					outcomes <- err
				}()
			}
			time.Sleep(100 * time.Millisecond)
			for _, node := range east.Nodes() {
				node.Resume()
			}
			east.expectFenced(successorID)
			cancel()
			for range nodeCount {
				if err := <-outcomes; err == nil {
					t.Error("the replaced cluster acknowledged a write")
				}
			}

			east.environment = nil // The disks remember the fence.
			east.powerOffNodes()
			require.NoError(t, east.StartNodes())
			east.expectFenced(successorID)
			west.expectNotes("<first,west>")

			west.KillNodes()
			east.KillNodes()
			east.environment = []string{archive, "QUORATE_LIFT_FENCE=" + successorID}
			east.startCluster()
			east.runCommand(true, "<first", "sql", "SELECT '<' || group_concat(note) FROM notes")
		})
	}
}

// recoverCopy runs `quorate recover` on a copy of the disk of node, and starts that copy on a new host.
func (f *fixture) recoverCopy(node *localcluster.Node, environment string, arguments ...string) (clusterID string) {
	image, err := node.TakeImage()
	require.NoError(f.t, err)
	recovered := newFixture(f.t, localcluster.Options{NodeCount: 3}, environment)
	survivor := recovered.GetNode(node.ID)
	require.NoError(f.t, survivor.RestoreImage(image))
	require.NoError(f.t, os.MkdirAll(survivor.RuntimeDirectory(), 0o700))
	for _, original := range f.Nodes() { // The command refuses while a member reports a leader.
		require.NoError(f.t, original.Pause())
		defer original.Resume()
	}
	recovered.runCommand(true, "only voter", append([]string{
		"recover", "--force", "--yes", "--retry-timeout=1ms", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory(),
	}, arguments...)...)
	recovered.startCluster()
	return recovered.waitForArchive().ClusterID
}

func TestRecoveryFencesOnlyIfTheOperatorNamesTheCluster(t *testing.T) {
	t.Parallel()
	archive := selectDirectory(t.TempDir())
	production := startFixture(t, 3, archive)
	production.executeSQL(createNotes)
	clusterID := production.waitForArchive().ClusterID

	production.recoverCopy(production.Nodes()[0], archive)
	production.waitForArchiveError("another cluster writes history")
	production.executeSQL("INSERT INTO notes VALUES ('after the drill')")

	production.expectFenced(production.recoverCopy(production.Nodes()[0], archive, "--fence", clusterID))
}

func TestRecoveredClusterFencesThroughPeersWithoutAnArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.executeSQL(createNotes)
	survivor := f.Nodes()[0]
	clusterID := f.waitForStatus(func(api.Status) bool { return true }).ClusterID
	f.KillNodes()
	arguments := []string{"recover", "--force", "--yes", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory()}
	f.runCommand(false, "expected the survivor's cluster ID", append(arguments, "--fence", strings.Repeat("0", 32))...)
	f.runCommand(true, "only voter", append(arguments, "--fence", clusterID)...)
	require.NoError(t, survivor.Start())
	successorID := f.waitForStatus(func(status api.Status) bool { return status.Ready }).ClusterID
	for _, node := range f.Nodes()[1:] {
		require.NoError(t, node.Start())
	}
	for _, node := range f.Nodes()[1:] {
		_, err := node.WaitForStatus(f.newContext(), func(status api.Status) bool { return status.State == api.StateFenced })
		require.NoError(t, err)
	}
	survivor.Kill()
	f.expectFenced(successorID)
}
