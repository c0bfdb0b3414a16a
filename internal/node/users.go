package node

import (
	"context"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/users"
	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
)

// hasCurrentUsers reports whether the node may act for the clients that it has authenticated. A
// voter that is behind may, as long as its users recently equalled the leader's.
func (n *Node) hasCurrentUsers(state *replicator.State) bool {
	if n.machine.IsRewound() || !n.machine.Database.Catalog().IsLoaded {
		return false
	}
	if state.IsCaughtUp {
		return true
	}
	return n.leaderReport.Load().hasSameUsers() && state.LatestView.Members.HasVoter(n.self.Incarnation())
}

// HasCurrentUsers implements service.Users.
func (n *Node) HasCurrentUsers() bool { return n.hasCurrentUsers(n.replicator.State()) }

// RequiresAuthentication implements service.Users.
func (n *Node) RequiresAuthentication() bool {
	return n.config.RequireAuthentication || n.users.HasUsers()
}

// GetCredential implements service.Users.
func (n *Node) GetCredential(name string) (service.Credential, bool) {
	return n.users.GetCredential(name)
}

// HasStrongPassword is users.Store.HasStrongPassword.
func (n *Node) HasStrongPassword(name string) bool { return n.users.HasStrongPassword(name) }

// ListUsers implements service.Users.
func (n *Node) ListUsers(ctx context.Context) ([]api.User, error) {
	return n.methods.listUsers(ctx, none{})
}

// PutUser implements service.Users.
func (n *Node) PutUser(ctx context.Context, user api.User, password string) error {
	change, err := users.NewChange(user, password)
	if err == nil {
		_, err = n.methods.changeUser(ctx, change)
	}
	return err
}

// DeleteUser implements service.Users.
func (n *Node) DeleteUser(ctx context.Context, name string) error {
	_, err := n.methods.changeUser(ctx, users.Change{Name: name})
	return err
}

func (n *Node) applyUserChange(ctx context.Context, change users.Change) (none, error) {
	index, err := n.users.ApplyChange(ctx, change)
	if err == nil {
		n.waitForMembers(ctx, index)
	}
	return none{}, err
}

// waitForMembers gives the reachable members a moment to apply index, because each authenticates
// clients from its own state.
func (n *Node) waitForMembers(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, 2*n.config.ElectionTimeout)
	defer cancel()
	isBehind := func(member api.MemberStatus) bool { return member.Reachable && member.AppliedIndex < index }
	for slices.ContainsFunc(n.GetStatus().Members, isBehind) {
		if !timeutil.Sleep(ctx, changePollInterval) {
			return
		}
	}
}

// createInitialUser replicates Config.AdminPassword, so that a wiped node does not need it.
func (n *Node) createInitialUser(ctx context.Context) {
	for n.users.NeedsInitialUser() && timeutil.Sleep(ctx, 50*time.Millisecond) {
		if n.router.ConfirmLeadership(ctx, n.replicator.State()) != nil {
			continue
		}
		if err := n.users.CreateInitialUser(ctx); err != nil {
			n.config.Logger.Warn("creating the initial user failed", "error", err)
		}
	}
}
