package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/node/traffic"
	"quorate/internal/node/users"
	"quorate/internal/peer/forward"
	"quorate/internal/peer/transport"
	"quorate/internal/storage/changeset"
)

// subsystems holds what all components of a Node use. Open sets each field once, before any component runs.
type subsystems struct {
	config     Config
	self       *membership.Process
	startTime  time.Time
	identity   *identity.Store
	transport  *transport.Transport
	replicator *replicator.Replicator
	machine    *statemachine.Machine
	router     *router.Router
	users      *users.Store
	traffic    traffic.Meter
	// memberReports and leaderReport hold what reportExchange has received.
	memberReports memberReports
	leaderReport  atomic.Pointer[leaderReport]
}

// none is the type of an absent request or response of a peer method. The name under which a component registers
// a method is part of the peer protocol, and cannot change.
type none = struct{}

// IsLeader implements service.Cluster.
func (s *subsystems) IsLeader() bool { return s.replicator.State().IsLeader }

// IsMember implements service.Cluster.
func (s *subsystems) IsMember() bool { return s.replicator.State().IsMember }

// Incarnation implements service.Relay.
func (s *subsystems) Incarnation() string { return s.self.Incarnation().String() }

// newPeerClient returns a client that reaches only the given incarnation, whoever has its address.
func (s *subsystems) newPeerClient(address string, incarnation membership.Incarnation) *forward.Client {
	return forward.NewClient(func(ctx context.Context) (net.Conn, error) {
		connection, remote, err := s.transport.Dial(ctx, address, transport.StreamForward)
		if err == nil && remote.Incarnation() != incarnation {
			connection.Close()
			return nil, fmt.Errorf("address %s answers as incarnation %s, expected %s", address, remote.Incarnation(), incarnation)
		}
		return connection, err
	}, router.ConnectionCount)
}

// listPeerAddresses returns the distinct peer addresses of the other members of view.
func (s *subsystems) listPeerAddresses(view *membership.View) (addresses []string) {
	for member := range view.AllRows {
		if address := member.Addresses.Peer; member.NodeID != s.self.NodeID && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// UsesRelease060 reports whether every member supports the messages and records that release 0.6.0 added.
func (s *subsystems) UsesRelease060() bool {
	return s.machine.GetClusterVersion() >= changeset.Format060
}

// hasCurrentUsers reports whether the node may act for the clients that it has authenticated. A
// voter that is behind may, as long as its users recently equalled the leader's.
func (s *subsystems) hasCurrentUsers(state *replicator.State) bool {
	if s.machine.IsRewound() || !s.machine.Database.Catalog().IsLoaded {
		return false
	}
	if state.IsCaughtUp {
		return true
	}
	return s.leaderReport.Load().hasSameUsers() && state.LatestView.Members.HasVoter(s.self.Incarnation())
}

// HasCurrentUsers implements service.Users.
func (s *subsystems) HasCurrentUsers() bool { return s.hasCurrentUsers(s.replicator.State()) }

// runTasks runs tasks concurrently until all have returned. Its result suits an errgroup, and is always nil.
func runTasks(ctx context.Context, tasks ...func(context.Context)) error {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	return nil
}
