package node

import (
	"context"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/consensus/replicator"
	"quorate/internal/platform/codec"
	"quorate/internal/security"
	"quorate/internal/service"
)

// A user's record has the key userPrefix + name, and holds the role, a space and the verifier.
const (
	userPrefix   = "user/"
	maxUserCount = 1000
)

var callListUsers = registerLeaderMethod("users", idempotent, func(n *Node, _ context.Context, _ none) ([]api.User, error) {
	return n.listLocalUsers(), nil
})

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

func decodeCredential(record []byte) service.Credential {
	role, verifier, _ := strings.Cut(string(record), " ")
	return service.Credential{Role: api.Role(role), Verifier: verifier}
}

func (n *Node) listLocalUsers() (users []api.User) {
	for _, record := range n.machine.Database.Catalog().Records.SelectPrefix(userPrefix) {
		users = append(users, api.User{Name: strings.TrimPrefix(record.Key, userPrefix), Role: decodeCredential(record.Value).Role})
	}
	return users
}

func (n *Node) hasUsers() bool {
	catalog := n.machine.Database.Catalog()
	return !catalog.IsLoaded || len(catalog.Records.SelectPrefix(userPrefix)) > 0
}

func (n *Node) computeUsersDigest() uint64 {
	var encoded []byte
	for _, record := range n.machine.Database.Catalog().Records.SelectPrefix(userPrefix) {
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
	if record, found := n.machine.Database.Catalog().Records.FindValue(userPrefix + name); found {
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
