package node

import (
	"slices"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestTransferThroughAFollowerSucceeds(t *testing.T) {
	cluster := startCluster(t)
	for range 6 {
		_, followers := cluster.waitUntilReady()
		if followers[0].takeLeadership(); !followers[0].IsLeader() {
			t.Fatalf("node %s does not lead after the transfer", followers[0].settings.NodeID)
		}
	}
	requireClass(t, retryUnavailable(t, func() error { return cluster[0].TransferLeadership(t.Context(), "n9") }), query.ClassInvalid)
}

func TestLeaderReportsItsOwnRemovalAsDoneAndCanBeReadmitted(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	change := api.MemberChange{Operation: api.OperationRemove, NodeID: string(leader.settings.NodeID)}
	require.NoError(t, leader.ChangeMembers(t.Context(), change))
	requireClass(t, leader.Query(t.Context(), newRequest("SELECT 1"), &query.Collector{}), query.ClassUnavailable)

	change.Operation = api.OperationReadmit
	require.NoError(t, retryUnavailable(t, func() error { return followers[0].ChangeMembers(t.Context(), change) }))
	cluster.waitUntilReady()
	history, err := leader.GetHistory(t.Context())
	require.NoError(t, err)
	for _, action := range []string{"removed", "readmitted", "promoted"} {
		if !slices.ContainsFunc(history, func(event api.MembershipEvent) bool {
			return event.Action == action && event.NodeID == change.NodeID
		}) {
			t.Errorf("history %+v lacks action %q of node %s", history, action, change.NodeID)
		}
	}
}

func TestStatusWithoutQuorumKeepsTheLastKnownIndexes(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	index := leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	isBehind := func(member api.MemberStatus) bool { return member.MatchIndex < index }
	require.WaitUntil(t, testTimeout, "the report covers the write", func() bool {
		return !slices.ContainsFunc(followers[0].GetStatus().Members, isBehind)
	})
	followers[1].stop()
	leader.stop()
	require.WaitUntil(t, testTimeout, "the survivor has no leader", func() bool {
		return followers[0].GetStatus().State == api.StateNoQuorum
	})
	if members := followers[0].GetStatus().Members; slices.ContainsFunc(members, isBehind) {
		t.Fatalf("members = %+v, expected match indexes of at least %d", members, index)
	}
}
