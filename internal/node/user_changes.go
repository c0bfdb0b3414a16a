package node

import (
	"context"
	"regexp"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

var userNamePattern = regexp.MustCompile(`^[\pL\pN_.@-]{1,63}$`)

var callChangeUser = registerLeaderMethod("change-user", atMostOnce, (*Node).applyUserChange)

type userChange struct {
	Name string
	// Credential is nil for a deletion. An empty verifier keeps the current one.
	Credential *service.Credential
}

func (c userChange) applyTo(records database.Records) database.Records {
	if c.Credential == nil {
		return records.WithValue(userPrefix+c.Name, nil)
	}
	return records.WithValue(userPrefix+c.Name, []byte(string(c.Credential.Role)+" "+c.Credential.Verifier))
}

// PutUser implements service.Users.
func (n *Node) PutUser(ctx context.Context, user api.User, password string) (err error) {
	switch {
	case !userNamePattern.MatchString(user.Name):
		return query.NewError(query.ClassInvalid, "user name %q must have 1 to 63 letters, digits or characters of _.@-", user.Name)
	case !user.Role.IsValid():
		return query.NewError(query.ClassInvalid, "role %q is not %s", user.Role, api.RoleNames)
	}
	credential := &service.Credential{Role: user.Role}
	if password != "" {
		if credential.Verifier, err = security.NewVerifier(password); err != nil {
			return query.NewError(query.ClassInvalid, "%v", err)
		}
	}
	return n.changeUser(ctx, userChange{Name: user.Name, Credential: credential})
}

// DeleteUser implements service.Users.
func (n *Node) DeleteUser(ctx context.Context, name string) error {
	return n.changeUser(ctx, userChange{Name: name})
}

func (n *Node) changeUser(ctx context.Context, change userChange) error {
	_, err := callChangeUser(&n.router, ctx, change)
	return err
}

func (n *Node) applyUserChange(ctx context.Context, change userChange) (none, error) {
	if err := n.proposeInitialUser(ctx); err != nil {
		return none{}, err
	}
	n.users.changeMutex.Lock()
	defer n.users.changeMutex.Unlock()
	remaining := slices.DeleteFunc(n.listLocalUsers(), func(user api.User) bool { return user.Name == change.Name })
	if credential := change.Credential; credential != nil {
		remaining = append(remaining, api.User{Name: change.Name, Role: credential.Role})
		if credential.Verifier == "" {
			current, found := n.GetCredential(change.Name)
			if !found {
				return none{}, query.NewError(query.ClassInvalid, "new user %q needs a password", change.Name)
			}
			change.Credential = &service.Credential{Role: credential.Role, Verifier: current.Verifier}
		}
	}
	hasAdministrator := slices.ContainsFunc(remaining, func(user api.User) bool { return user.Role == api.RoleAdmin })
	switch {
	case len(remaining) > maxUserCount:
		return none{}, query.NewError(query.ClassLimit, "a cluster has at most %d users", maxUserCount)
	case !hasAdministrator && (len(remaining) > 0 || n.hasUsers()):
		return none{}, query.NewError(query.ClassInvalid, "the change to user %q would leave no user with the admin role", change.Name)
	}
	// Cancellation must not release changeMutex while the change can still invalidate the next check.
	index, err := n.machine.Writer.UpdateRecords(context.WithoutCancel(ctx), change.applyTo)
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
	for n.users.initialVerifier != "" && !n.hasUsers() && timeutil.Sleep(ctx, 50*time.Millisecond) {
		if n.confirmLeadership(ctx, n.replicator.State()) != nil {
			continue
		}
		if err := n.proposeInitialUser(ctx); err != nil {
			n.config.Logger.Warn("creating the initial user failed", "error", err)
		}
	}
}

func (n *Node) proposeInitialUser(ctx context.Context) error {
	n.users.changeMutex.Lock()
	defer n.users.changeMutex.Unlock()
	credential, found := n.GetCredential(api.DefaultUser)
	if !found || n.hasUsers() {
		return nil
	}
	_, err := n.machine.Writer.UpdateRecords(ctx, userChange{Name: api.DefaultUser, Credential: &credential}.applyTo)
	return err
}
