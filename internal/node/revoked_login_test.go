package node

import (
	"context"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// The context holds what a follower that has not applied the change would have authenticated.
func TestLeaderRefusesALoginThatItsUsersNoLongerGrant(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	follower, clerk := followers[0], api.User{Name: "clerk", Role: api.RoleAdmin}
	require.WaitUntil(t, testTimeout, "the cluster version has risen", follower.UsesRelease060)
	peerClient := follower.newPeerClient(leader.settings.Addresses.Peer, leader.self.Incarnation())
	defer peerClient.Close()
	expectRefusal := func(name string, client service.Client) {
		ctx := service.WithClient(t.Context(), &client)
		_, writeError := peerClient.Execute(ctx, newRequest("INSERT INTO items DEFAULT VALUES"), &query.Collector{})
		for call, err := range map[string]error{
			"forwarded write":  writeError,
			"forwarded read":   peerClient.Query(ctx, newRequest("SELECT 1"), &query.Collector{}),
			"forwarded method": peerClient.Call(ctx, "users", none{}, nil),
			"local read":       follower.Query(ctx, newRequest("SELECT 1"), &query.Collector{}),
		} {
			if err == nil || query.GetClass(err) != query.ClassUnavailable {
				t.Errorf("%s: %s returned %v, expected a refusal", name, call, err)
			}
		}
	}
	require.NoError(t, leader.putUser(administrator, testPassword))
	expectRefusal("first user", service.Client{VerifierDigest: service.AnonymousDigest})
	for name, revokeLogin := range map[string]func() error{
		"deletion":     func() error { return leader.DeleteUser(t.Context(), clerk.Name) },
		"new password": func() error { return leader.putUser(clerk, "another test password") },
		"lower role":   func() error { return leader.putUser(api.User{Name: clerk.Name, Role: api.RoleMonitor}, "") },
	} {
		require.NoError(t, leader.putUser(clerk, testPassword))
		leader.expectItemCount(0)
		credential, _ := leader.GetCredential(clerk.Name)
		client := service.Client{User: clerk.Name, Role: clerk.Role, VerifierDigest: service.ComputeVerifierDigest(credential.Verifier)}
		require.NoError(t, retryUnavailable(t, func() error {
			_, err := follower.ListUsers(service.WithClient(t.Context(), &client))
			return err
		}))
		require.NoError(t, revokeLogin())
		expectRefusal(name, client)
	}
	leader.expectItemCount(0)
}

func TestOpenTransactionEndsWithTheLoginOrMembershipOfItsOrigin(t *testing.T) {
	for name, revokeAccess := range map[string]func(leader, origin *testNode) error{
		"first user": func(leader, _ *testNode) error { return leader.putUser(administrator, testPassword) },
		"removed member": func(leader, origin *testNode) error {
			ctx, cancel := context.WithTimeout(leader.t.Context(), time.Minute)
			defer cancel()
			return leader.ChangeMembers(ctx, api.MemberChange{Operation: api.OperationRemove, NodeID: string(origin.settings.NodeID)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			leader, followers := startCluster(t).waitUntilReady()
			origin := followers[0]
			require.WaitUntil(t, testTimeout, "the cluster version has risen", origin.UsesRelease060)
			ctx := service.WithClient(t.Context(), &service.Client{VerifierDigest: service.AnonymousDigest})
			transaction, err := origin.Begin(ctx, service.TransactionOptions{})
			require.NoError(t, err)
			require.NoError(t, transaction.Run(ctx, &query.Statement{SQL: "INSERT INTO items DEFAULT VALUES"}, &query.Collector{}))
			require.NoError(t, revokeAccess(leader, origin))
			if err := transaction.Commit(ctx, ""); err == nil {
				t.Error("Commit succeeded, expected a refusal")
			}
			leader.expectItemCount(0)
		})
	}
}
