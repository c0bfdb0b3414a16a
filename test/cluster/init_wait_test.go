package cluster_test

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestInitWaitsForItsNodesAndNamesTheMissingOne(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--bootstrap-expect=0"}})
	f, nodes := fixture{Cluster: cluster, t: t, ctx: clustertest.NewContext(t)}, cluster.Nodes()
	command := exec.CommandContext(f.ctx, clustertest.BuildBinary(t), "init", "--url", nodes[0].URL())
	progressPipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	progress := bufio.NewScanner(progressPipe)
	waitForProgress := func(expected string) {
		for !strings.Contains(progress.Text(), expected) {
			if !progress.Scan() {
				t.Fatalf("`quorate init` ended before it printed %q", expected)
			}
		}
	}
	waitForProgress("connection refused")
	f.startNodes(nodes[:2]...)
	waitForProgress(nodes[2].PeerAddress())
	f.startNodes(nodes[2])
	require.NoError(t, command.Wait())
	require.NoError(t, f.WaitForFullStrength(f.ctx))
}
