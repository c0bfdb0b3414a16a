package node

import (
	"errors"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

// A node that reports current users refuses an unknown one with a final error, so the client tries no other node.
func TestRemovedNodeThatLacksAUserReportsOutdatedUsers(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	removed := followers[0]
	removed.stop()
	removed.settings.ElectionTimeout = time.Minute // The bug lasts for two election timeouts.
	removed.start()
	require.WaitUntil(t, testTimeout, "the node has current users", removed.HasCurrentUsers)
	change := api.MemberChange{Operation: api.OperationRemove, NodeID: string(removed.settings.NodeID)}
	require.NoError(t, retryUnavailable(t, func() error { return leader.ChangeMembers(t.Context(), change) }))
	require.NoError(t, leader.putUser(administrator, testPassword))
	var violation error
	if _, found := removed.GetCredential(administrator.Name); !found && removed.HasCurrentUsers() {
		violation = errors.New("HasCurrentUsers = true on a node that lacks a user")
	}
	require.KnownBug(t, "hist14-1", violation)
}
