package node

import (
	"context"
	"net"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

func TestFollowerThatCannotForwardIsNotReadyAndRefusesWrites(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	follower := followers[0]
	follower.router.SetLeader(leader.self, forward.NewClient(func(context.Context) (net.Conn, error) {
		return nil, net.ErrClosed
	}, router.ConnectionCount))
	require.WaitUntil(t, testTimeout, "the follower is not ready", func() bool {
		status := follower.GetStatus()
		return !status.Ready && strings.Contains(status.Reason, "cannot forward")
	})
	if _, err := follower.Execute(t.Context(), newRequest("DELETE FROM items"), &query.Collector{}); err == nil ||
		query.GetClass(err) != query.ClassUnavailable || !strings.Contains(err.Error(), "cannot reach the leader") {
		t.Fatalf("error = %v, expected the refusal of a node that cannot reach the leader", err)
	}
	follower.expectItemCount(0)

	follower.router.SetLeader(leader.self, follower.newPeerClient(leader.self.Addresses.Peer, leader.self.Incarnation()))
	cluster.waitUntilReady()
	follower.executeSQL("DELETE FROM items")
}
