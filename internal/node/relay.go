package node

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/service"
)

// relayState implements service.Relay for a Node.
type relayState struct {
	handler atomic.Pointer[service.RelayHandler]
	clients sync.Map // peerTarget to *forward.Client.
}

// peerTarget includes the address, because a process can restart at another one and keep its incarnation.
type peerTarget struct {
	incarnation membership.Incarnation
	address     string
}

// Incarnation implements service.Relay.
func (n *Node) Incarnation() string { return n.self.Incarnation().String() }

// SetRelayHandler implements service.Relay.
func (n *Node) SetRelayHandler(handler service.RelayHandler) { n.relay.handler.Store(&handler) }

// RelayCall implements service.Relay.
func (n *Node) RelayCall(ctx context.Context, incarnation string, request, response any) error {
	if n.router.IsStopped() || !n.HasCurrentUsers() {
		return router.ErrNotMember
	}
	for _, member := range n.replicator.State().LatestView.Members {
		if member.Incarnation.String() == incarnation {
			return n.getRelayClient(member).Call(ctx, methodRelay, request, response)
		}
	}
	return service.ErrUnknownIncarnation
}

// answerMember passes a relayed or broadcast request to handler. Its sender has authenticated the client,
// so it must be a member.
func (n *Node) answerMember(ctx context.Context, origin *membership.Process, handler *service.RelayHandler, request json.RawMessage) (any, error) {
	if handler == nil || !n.replicator.State().LatestView.HasIncarnation(origin.Incarnation()) {
		return nil, router.ErrNotMember
	}
	return (*handler)(ctx, request)
}

func (n *Node) getRelayClient(member membership.Member) *forward.Client {
	target := peerTarget{member.Incarnation, member.Addresses.Peer}
	client, found := n.relay.clients.Load(target)
	if !found { // A client dials on demand, so one that loses this race holds nothing.
		client, _ = n.relay.clients.LoadOrStore(target, n.newPeerClient(target.address, target.incarnation))
	}
	return client.(*forward.Client)
}

// pruneRelayClients closes the client of each process that leaves the view, which ends its calls.
func (n *Node) pruneRelayClients(ctx context.Context) {
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-n.replicator.State().Changed:
		}
		for target, client := range n.relay.clients.Range {
			if !isRunning || !n.replicator.State().LatestView.HasIncarnation(target.(peerTarget).incarnation) {
				n.relay.clients.Delete(target)
				client.(*forward.Client).Close()
			}
		}
	}
}

// ResolveCommit implements service.CommitResolver.
func (n *Node) ResolveCommit(ctx context.Context, idempotencyKey string, sinceIndex uint64) (bool, error) {
	return n.router.ResolveCommit(ctx, idempotencyKey, sinceIndex)
}
