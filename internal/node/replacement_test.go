package node

import (
	"net"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestLeaderReportsItsOwnReplacementAsDone(t *testing.T) {
	cluster, added := startCluster(t), newTestNode(t, "n4")
	listener, err := net.Listen("tcp", "127.0.0.5:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	added.settings.ClusterName, added.settings.Join = cluster[0].settings.ClusterName, cluster[0].settings.Join
	added.settings.Addresses.Peer = listener.Addr().String()
	added.start()
	require.WaitUntil(t, testTimeout, "n4 is a standby", func() bool { return new(added.GetStatus()).IsReadyStandby() })
	leader, _ := cluster.waitUntilReady()
	change := api.MemberChange{Operation: api.OperationReplace, NodeID: string(leader.settings.NodeID), NewNodeID: "n4"}
	require.NoError(t, leader.ChangeMembers(t.Context(), change))
}
