package cluster_test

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

func TestRestoreIsDetectedAfterTheRuntimeDirectoryWasDeleted(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 1})
	node := f.Nodes()[0]
	image, err := node.TakeImage()
	require.NoError(t, err)
	require.NoError(t, os.Rename(node.RuntimeDirectory(), node.RuntimeDirectory()+"-deleted"))
	require.WaitUntil(t, clustertest.Timeout, "the token is recreated", func() bool {
		tokens, _ := filepath.Glob(filepath.Join(node.RuntimeDirectory(), "*", "*.token"))
		return len(tokens) == 1
	})
	f.insertRows(2)
	require.NoError(t, node.RestoreImage(image))
	require.NoError(t, node.Start())
	f.waitForLogText(node, "the disk was rolled back")
}

func TestWipedClusterBootstrapsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	var discardedID string
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ChooseEnvironment: func(string) []string {
		return []string{"QUORATE_DISCARD_CLUSTER=" + discardedID}
	}})
	nodes := f.Nodes()
	// The second round shows that a flag that is left set does not cover the next loss.
	for range 2 {
		clusterID := f.getStatus(nodes[0]).ClusterID
		require.NoError(t, f.WaitUntilDurable(f.ctx, nodes[0])) // Its runtime directory learns of a cluster from its log.
		f.KillNodes()
		for _, node := range nodes {
			require.NoError(t, node.Wipe())
		}
		require.NoError(t, nodes[1].PowerOff())
		require.NoError(t, nodes[2].PowerOff())
		f.startNodes(nodes...)
		f.expectNoService(nodes)
		if reason := f.getStatus(nodes[0]).Reason; !strings.Contains(reason, "--discard-cluster "+clusterID) {
			t.Fatalf("reason = %q, expected the flag that discards cluster %s", reason, clusterID)
		}
		discardedID = clusterID
		nodes[0].Kill()
		f.startNodes(nodes[0])
		require.NoError(t, f.WaitForFullStrength(f.ctx))
	}
}

func TestEmptyNodeWithSilentPeersDoesNotAdviseWipingThem(t *testing.T) {
	t.Parallel()
	node := clustertest.New(t, localcluster.Options{NodeCount: 3}).Nodes()[0]
	require.NoError(t, node.Start())
	status, err := node.WaitForStatus(clustertest.NewContext(t), func(api.Status) bool { return true })
	if err != nil || !strings.Contains(status.Reason, "no peer answers") {
		t.Fatalf("reason = %q with error %v, expected that no peer answers", status.Reason, err)
	}
}
