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

// The adapters define the requests and responses of these two methods.
const (
	methodRelay     = "relay-v1"
	methodBroadcast = "broadcast-v1"
)

// memberRelay implements service.Relay and service.Broadcaster, and keeps a client of each member for any component.
type memberRelay struct {
	*subsystems
	handler          atomic.Pointer[service.RelayHandler]
	broadcastHandler service.RelayHandler
	clients          sync.Map // peerTarget to *forward.Client.
	// readClock returns Unix time in milliseconds.
	readClock router.PeerCall[none, int64]
}

func (r *memberRelay) registerMethods() {
	r.registerClockMethod()
	router.RegisterPeerMethod(r.router, methodRelay, func(ctx context.Context, origin *membership.Process, request json.RawMessage) (any, error) {
		return r.answerMember(ctx, origin, r.handler.Load(), request)
	})
	router.RegisterPeerMethod(r.router, methodBroadcast, func(ctx context.Context, origin *membership.Process, request json.RawMessage) (any, error) {
		return r.answerMember(ctx, origin, &r.broadcastHandler, request)
	})
}

// peerTarget includes the address, because a process can restart at another one and keep its incarnation.
type peerTarget struct {
	incarnation membership.Incarnation
	address     string
}

// SetRelayHandler implements service.Relay.
func (r *memberRelay) SetRelayHandler(handler service.RelayHandler) { r.handler.Store(&handler) }

// RelayCall implements service.Relay.
func (r *memberRelay) RelayCall(ctx context.Context, incarnation string, request, response any) error {
	if r.router.IsStopped() || !r.HasCurrentUsers() {
		return router.ErrNotMember
	}
	for _, member := range r.replicator.State().LatestView.Members {
		if member.Incarnation.String() == incarnation {
			return r.getRelayClient(member).Call(ctx, methodRelay, request, response)
		}
	}
	return service.ErrUnknownIncarnation
}

// answerMember passes a relayed or broadcast request to handler. Its sender has authenticated the client,
// so it must be a member.
func (r *memberRelay) answerMember(ctx context.Context, origin *membership.Process, handler *service.RelayHandler, request json.RawMessage) (any, error) {
	if handler == nil || !r.replicator.State().LatestView.HasIncarnation(origin.Incarnation()) {
		return nil, router.ErrNotMember
	}
	return (*handler)(ctx, request)
}

func (r *memberRelay) getRelayClient(member membership.Member) *forward.Client {
	target := peerTarget{member.Incarnation, member.Addresses.Peer}
	client, found := r.clients.Load(target)
	if !found { // A client dials on demand, so one that loses this race holds nothing.
		client, _ = r.clients.LoadOrStore(target, r.newPeerClient(target.address, target.incarnation))
	}
	return client.(*forward.Client)
}

// run polls the voters' clocks. It closes the client of each process that leaves the view, which ends its calls.
func (r *memberRelay) run(ctx context.Context) error {
	var poller sync.WaitGroup
	poller.Go(func() { r.pollClocks(ctx) })
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
			poller.Wait()
		case <-r.replicator.State().Changed:
		}
		for target, client := range r.clients.Range {
			if !isRunning || !r.replicator.State().LatestView.HasIncarnation(target.(peerTarget).incarnation) {
				r.clients.Delete(target)
				client.(*forward.Client).Close()
			}
		}
	}
	return nil
}
