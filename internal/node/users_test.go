package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/consensus/replicator"
	"quorate/internal/harness/require"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const testPassword = "a long test password"

var administrator = api.User{Name: "administrator", Role: api.RoleAdmin}

func (n *testNode) putUser(user api.User, password string) error {
	return retryUnavailable(n.t, func() error { return n.PutUser(n.t.Context(), user, password) })
}

func TestUsersReplicateAndKeepAnAdministrator(t *testing.T) {
	cluster := startCluster(t)
	_, followers := cluster.waitUntilReady()
	n, reader := followers[0], api.User{Name: "reader", Role: api.RoleRead}
	requireClass(t, n.putUser(reader, testPassword), query.ClassInvalid)
	require.NoError(t, n.putUser(administrator, testPassword))
	requireClass(t, n.putUser(reader, ""), query.ClassInvalid)
	require.NoError(t, n.putUser(reader, testPassword))
	requireClass(t, n.putUser(api.User{Name: "two words", Role: api.RoleRead}, testPassword), query.ClassInvalid)
	requireClass(t, n.putUser(api.User{Name: administrator.Name, Role: api.RoleWrite}, ""), query.ClassInvalid)
	requireClass(t, n.DeleteUser(t.Context(), administrator.Name), query.ClassInvalid)
	for _, member := range cluster {
		require.WaitUntil(t, testTimeout, "the member has both users", func() bool {
			return member.RequiresAuthentication() && slices.Equal(member.users.ListUsers(), []api.User{administrator, reader})
		})
	}
}

func TestLaggingVoterForwardsOnlyWhileItsUsersAreCurrent(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	lagging := followers[0]
	lagging.stop()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	resumeApplier := lagging.restartWithStalledApplier()
	lagging.expectItemCount(1)

	require.NoError(t, leader.putUser(administrator, testPassword))
	require.WaitUntil(t, testTimeout, "a report follows the change", func() bool { return !lagging.leaderReport.Load().hasSameUsers() })
	if lagging.RequiresAuthentication() || lagging.HasCurrentUsers() {
		t.Fatal("expected the stalled node to lack the user and to report that")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := lagging.Execute(ctx, newRequest("DELETE FROM items"), &query.Collector{})
	requireClass(t, err, query.ClassUnavailable)

	resumeApplier()
	lagging.expectItemCount(1)
}

// A corrupt store leaves the records unloaded, which requires authentication even in a cluster without users.
func TestUsersAreNotCurrentUntilTheRecordsAreLoaded(t *testing.T) {
	store := pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 1 << 20})
	n := &subsystems{machine: &statemachine.Machine{Database: database.New(store, database.Options{})}}
	state := &replicator.State{}
	state.IsCaughtUp = true
	if n.hasCurrentUsers(state) {
		t.Error("hasCurrentUsers = true before RefreshCatalog, expected false")
	}
	require.NoError(t, n.machine.Database.RefreshCatalog())
	if !n.hasCurrentUsers(state) {
		t.Error("hasCurrentUsers = false after RefreshCatalog, expected true")
	}
}

func TestHeldRequestIsRefusedIfTheUsersChange(t *testing.T) {
	n := startStandalone(t)
	require.NoError(t, n.putUser(administrator, testPassword))
	attemptCount := 0
	call := router.RegisterLeaderMethod(n.router, "refuse", router.AtMostOnce, func(context.Context, none) (none, error) {
		if attemptCount++; attemptCount == 2 {
			require.NoError(t, n.putUser(administrator, "another test password"))
		}
		return none{}, replicator.ErrNotServing
	})
	_, err := call(t.Context(), none{})
	if !errors.Is(err, router.ErrNeedsLogin) || attemptCount != 2 {
		t.Fatalf("error = %v after %d attempts, expected %v after 2", err, attemptCount, router.ErrNeedsLogin)
	}
}

func TestInitialPasswordEndsWithItsUser(t *testing.T) {
	n := newTestNode(t, "n1")
	n.settings.AdminPassword = testPassword
	n.start()
	require.WaitUntil(t, testTimeout, "the initial user exists", n.users.HasUsers)
	require.NoError(t, n.putUser(administrator, testPassword))
	require.NoError(t, n.DeleteUser(t.Context(), api.DefaultUser))
	if _, found := n.GetCredential(api.DefaultUser); found {
		t.Fatalf("deleted user %q still has a credential", api.DefaultUser)
	}
}
