package node

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/codec"
	"quorate/internal/engine"
	"quorate/internal/query"
	"quorate/internal/replicator"
	"quorate/internal/security"
	"quorate/internal/service"
)

// A user's record has the key userPrefix + name, and holds the role, a space and the verifier.
const (
	userPrefix   = "user/"
	maxUserCount = 1000
)

var userNamePattern = regexp.MustCompile(`^[\pL\pN_.@-]{1,63}$`)

var (
	callChangeUser = registerLeaderMethod("change-user", atMostOnce, (*Node).applyUserChange)
	callListUsers  = registerLeaderMethod("users", idempotent, func(n *Node, _ context.Context, _ none) ([]api.User, error) {
		return n.listLocalUsers(), nil
	})
)

type userState struct {
	initialVerifier string     // The verifier of Config.AdminPassword, or empty.
	changeMutex     sync.Mutex // Orders changes on the leader.
}

func (u *userState) initialize(adminPassword string) (err error) {
	if adminPassword != "" {
		u.initialVerifier, err = security.NewVerifier(adminPassword)
	}
	return err
}

type userChange struct {
	Name string
	// Credential is nil for a deletion. An empty verifier keeps the current one.
	Credential *service.Credential
}

func decodeCredential(record []byte) service.Credential {
	role, verifier, _ := strings.Cut(string(record), " ")
	return service.Credential{Role: api.Role(role), Verifier: verifier}
}

func (c userChange) encodeCommand() []byte {
	if c.Credential == nil {
		return engine.EncodeDeleteRecord(userPrefix + c.Name)
	}
	return engine.EncodePutRecord(userPrefix+c.Name, []byte(string(c.Credential.Role)+" "+c.Credential.Verifier))
}

func (n *Node) listLocalUsers() (users []api.User) {
	for _, record := range n.machine.Engine.ListRecords(userPrefix) {
		users = append(users, api.User{Name: strings.TrimPrefix(record.Key, userPrefix), Role: decodeCredential(record.Value).Role})
	}
	return users
}

func (n *Node) hasUsers() bool { return n.machine.Engine.HasRecords(userPrefix) }

func (n *Node) computeUsersDigest() uint64 {
	var encoded []byte
	for _, record := range n.machine.Engine.ListRecords(userPrefix) {
		encoded = codec.AppendBytes(codec.AppendString(encoded, record.Key), record.Value)
	}
	return xxh3.Hash(encoded)
}

// hasCurrentUsers reports whether the node may act for the clients that it has authenticated. A
// voter that is behind may, as long as its users recently equalled the leader's.
func (n *Node) hasCurrentUsers(state *replicator.State) bool {
	if n.machine.IsRewound() {
		return false
	}
	if state.IsCaughtUp {
		return true
	}
	report := n.leaderReport.Load()
	return report.isRecent() && report.hasSameUsers && state.LatestView.Members.HasVoter(n.self.Incarnation())
}

// HasCurrentUsers implements service.Users.
func (n *Node) HasCurrentUsers() bool { return n.hasCurrentUsers(n.replicator.State()) }

// RequiresAuthentication implements service.Users.
func (n *Node) RequiresAuthentication() bool { return n.config.RequireAuthentication || n.hasUsers() }

// GetCredential implements service.Users.
func (n *Node) GetCredential(name string) (service.Credential, bool) {
	if record, found := n.machine.Engine.GetRecord(userPrefix + name); found {
		return decodeCredential(record), true
	}
	isInitial := name == api.DefaultUser && n.users.initialVerifier != "" && !n.hasUsers()
	if !isInitial {
		return service.Credential{}, false
	}
	return service.Credential{Role: api.RoleAdmin, Verifier: n.users.initialVerifier}, true
}

// ListUsers implements service.Users.
func (n *Node) ListUsers(ctx context.Context) ([]api.User, error) {
	return callListUsers(&n.router, ctx, none{})
}

// PutUser implements service.Users.
func (n *Node) PutUser(ctx context.Context, user api.User, password string) (err error) {
	switch {
	case !userNamePattern.MatchString(user.Name):
		return query.NewError(query.ClassInvalid, "user name %q must have 1 to 63 letters, digits or characters of _.@-", user.Name)
	case !user.Role.IsValid():
		return query.NewError(query.ClassInvalid, "role %q is not read, write or admin", user.Role)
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
	index, _, err := n.replicator.Propose(context.WithoutCancel(ctx), change.encodeCommand())
	if err == nil {
		n.waitForMembers(ctx, uint64(index))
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
		if !sleep(ctx, changePollInterval) {
			return
		}
	}
}

// createInitialUser replicates Config.AdminPassword, so that a wiped node does not need it.
func (n *Node) createInitialUser(ctx context.Context) {
	for n.users.initialVerifier != "" && !n.hasUsers() && sleep(ctx, 50*time.Millisecond) {
		if n.confirmRead(ctx, n.replicator.State()) != nil {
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
	return n.proposeCommand(ctx, userChange{Name: api.DefaultUser, Credential: &credential}.encodeCommand())
}
