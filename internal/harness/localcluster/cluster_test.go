package localcluster_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestSubnetIsExclusiveUntilClose(t *testing.T) {
	first, err := localcluster.New(localcluster.Options{NodeCount: 1})
	require.NoError(t, err)
	options := localcluster.Options{NodeCount: 1, Subnet: strings.TrimSuffix(first.Nodes()[0].Host(), ".1")}
	if _, err := localcluster.New(options); err == nil {
		t.Errorf("subnet %s was reserved twice", options.Subnet)
	}
	require.NoError(t, first.Close())
	if _, err := os.Stat(first.Directory()); !os.IsNotExist(err) {
		t.Errorf("directory %s remains after Close", first.Directory())
	}
	second, err := localcluster.New(options)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestHostWithAnotherServerIsRefused(t *testing.T) {
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 1})
	listener, err := net.Listen("tcp", strings.Replace(cluster.Nodes()[0].HTTPAddress(), ".1:", ".2:", 1))
	require.NoError(t, err)
	defer listener.Close()
	if _, err := cluster.AddNode("n2"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error = %v, expected EADDRINUSE", err)
	}
}

func TestWaitReportsTheLogOfANodeThatExits(t *testing.T) {
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 1, ServeArguments: []string{"--no-such-flag"}})
	require.NoError(t, cluster.StartNodes())
	if err := cluster.WaitForFullStrength(clustertest.NewContext(t)); err == nil || !strings.Contains(err.Error(), "no-such-flag") {
		t.Errorf("error = %v, expected the node's message", err)
	}
}

// Only a node that keeps both its disk and its token keeps its incarnation, so the incarnation shows
// whether a fault reached the process.
func TestFaultsReachTheNodeOfASecureCluster(t *testing.T) {
	ctx, cluster := clustertest.NewContext(t), clustertest.Start(t, localcluster.Options{NodeCount: 3, Secure: true})
	node := cluster.GetNode("n2")
	image, err := node.TakeImage()
	require.NoError(t, err)
	for _, test := range []struct {
		name             string
		inject           func() error
		keepsIncarnation bool
	}{
		{"pause", func() error { defer node.Resume(); return node.Pause() }, true},
		{"kill", func() error { node.Kill(); return nil }, true},
		{"terminate", func() error { return node.Terminate(ctx) }, true},
		{"reboot", node.Reboot, false},
		{"restore", func() error { return node.RestoreImage(image) }, false},
		{"move", node.MoveToNewHost, false},
		{"wipe", node.Wipe, false},
	} {
		before, err := node.GetStatus(ctx)
		require.NoError(t, errors.Join(err, test.inject(), node.Start()))
		after, err := node.WaitForStatus(ctx, func(status api.Status) bool { return status.Ready })
		if err != nil || (after.Incarnation == before.Incarnation) != test.keepsIncarnation {
			t.Fatalf("%s: incarnation %s became %s; error: %v", test.name, before.Incarnation, after.Incarnation, err)
		}
	}
}
