package cluster_test

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestEmptyNodesFormAClusterOnlyAfterInit(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 3, Secure: true, ServeArguments: []string{"--bootstrap-expect=0"}})
	f, nodes := fixture{Cluster: cluster, t: t, ctx: clustertest.NewContext(t)}, cluster.Nodes()
	anonymous := []string{"init", "--url", nodes[1].URL(), "--ca-file", cluster.CAPath()}
	authenticated := append([]string{"--password-file=" + cluster.PasswordPath()}, anonymous...)
	waitForInitAdvice := func() {
		status, err := nodes[0].WaitForStatus(f.ctx, func(status api.Status) bool {
			return status.LastLogIndex > 0 || status.UptimeSeconds > 2 && strings.Contains(status.Reason, "`quorate init`")
		})
		if err != nil || status.LastLogIndex > 0 {
			t.Fatalf("status = %+v with error %v, expected an empty node that names `quorate init`", status, err)
		}
	}

	f.startNodes(nodes[:2]...)
	f.runCommand(false, nodes[2].PeerAddress(), append(authenticated, "--retry-timeout=1ms")...)
	f.startNodes(nodes[2])
	f.runCommand(false, "credentials", append(anonymous, "--retry-timeout=1ms")...)
	waitForInitAdvice()
	f.runCommand(true, "has formed", authenticated...)
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	f.runCommand(true, f.getStatus(nodes[0]).ClusterID+" already exists", authenticated...)

	f.KillNodes()
	for _, node := range nodes {
		require.NoError(t, node.Wipe())
		require.NoError(t, node.PowerOff())
	}
	f.startNodes(nodes...)
	waitForInitAdvice()
}
