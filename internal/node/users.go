package node

import (
	"context"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/node/router"
	"quorate/internal/node/users"
	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
)

// userAdministration implements service.Users.
type userAdministration struct {
	*subsystems
	getStatus func() api.Status
	calls     struct {
		listUsers  router.LeaderCall[none, []api.User]
		changeUser router.LeaderCall[users.Change, none]
	}
}

func (u *userAdministration) registerMethods() {
	u.calls.listUsers = router.RegisterLeaderMethod(u.router, "users", router.Idempotent, func(context.Context, none) ([]api.User, error) {
		return u.users.ListUsers(), nil
	})
	u.calls.changeUser = router.RegisterLeaderMethod(u.router, "change-user", router.AtMostOnce, u.applyUserChange)
}

func (u *userAdministration) run(ctx context.Context) error {
	return runTasks(ctx, u.createInitialUser)
}

// RequiresAuthentication implements service.Users.
func (u *userAdministration) RequiresAuthentication() bool {
	return u.config.RequireAuthentication || u.users.HasUsers()
}

// GetCredential implements service.Users.
func (u *userAdministration) GetCredential(name string) (service.Credential, bool) {
	return u.users.GetCredential(name)
}

// HasStrongPassword is users.Store.HasStrongPassword.
func (u *userAdministration) HasStrongPassword(name string) bool {
	return u.users.HasStrongPassword(name)
}

// ListUsers implements service.Users.
func (u *userAdministration) ListUsers(ctx context.Context) ([]api.User, error) {
	return u.calls.listUsers(ctx, none{})
}

// PutUser implements service.Users.
func (u *userAdministration) PutUser(ctx context.Context, user api.User, password string) error {
	change, err := users.NewChange(user, password)
	if err == nil {
		_, err = u.calls.changeUser(ctx, change)
	}
	return err
}

// DeleteUser implements service.Users.
func (u *userAdministration) DeleteUser(ctx context.Context, name string) error {
	_, err := u.calls.changeUser(ctx, users.Change{Name: name})
	return err
}

func (u *userAdministration) applyUserChange(ctx context.Context, change users.Change) (none, error) {
	index, err := u.users.ApplyChange(ctx, change)
	if err == nil {
		u.waitForMembers(ctx, index)
	}
	return none{}, err
}

// waitForMembers gives the reachable members a moment to apply index, because each authenticates
// clients from its own state.
func (u *userAdministration) waitForMembers(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, 2*u.config.ElectionTimeout)
	defer cancel()
	isBehind := func(member api.MemberStatus) bool { return member.Reachable && member.AppliedIndex < index }
	for slices.ContainsFunc(u.getStatus().Members, isBehind) {
		if !timeutil.Sleep(ctx, changePollInterval) {
			return
		}
	}
}

// createInitialUser replicates Config.AdminPassword, so that a wiped node does not need it.
func (u *userAdministration) createInitialUser(ctx context.Context) {
	for u.users.NeedsInitialUser() && timeutil.Sleep(ctx, 50*time.Millisecond) {
		if u.router.ConfirmLeadership(ctx, u.replicator.State()) != nil {
			continue
		}
		if err := u.users.CreateInitialUser(ctx); err != nil {
			u.config.Logger.Warn("creating the initial user failed", "error", err)
		}
	}
}

// HasStoredUsers reports whether the local database is known to hold a user.
func (u *userAdministration) HasStoredUsers() bool { return len(u.users.ListUsers()) > 0 }
