package router

import (
	"context"
	"encoding/json"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

type callHandler func(ctx context.Context, peer *Router, request json.RawMessage) (any, error)

// PeerCall runs a method on the node of client.
type PeerCall[Request, Response any] func(ctx context.Context, client *forward.Client, request Request) (Response, error)

// LeaderCall runs a method on the leader, wherever it is, after a quorum has confirmed its leadership.
type LeaderCall[Request, Response any] func(ctx context.Context, request Request) (Response, error)

// Policy says whether a leader method runs again after an unknown outcome.
type Policy bool

// The policies.
const (
	AtMostOnce Policy = false
	Idempotent Policy = true
)

func registerHandler[Request, Response any](r *Router, name string, handle func(context.Context, *Router, Request) (Response, error)) {
	r.handlers[name] = func(ctx context.Context, peer *Router, encoded json.RawMessage) (any, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, query.NewError(query.ClassInvalid, "decode the request of peer method %q: %v", name, err)
		}
		return handle(ctx, peer, request)
	}
}

// RegisterPeerMethod makes handle callable by any peer, which it receives as origin. It must precede ForPeer.
func RegisterPeerMethod[Request, Response any](
	r *Router, name string, handle func(ctx context.Context, origin *membership.Process, request Request) (Response, error),
) PeerCall[Request, Response] {
	registerHandler(r, name, func(ctx context.Context, peer *Router, request Request) (Response, error) {
		return handle(ctx, peer.origin, request)
	})
	return func(ctx context.Context, client *forward.Client, request Request) (response Response, err error) {
		err = client.Call(ctx, name, request, &response)
		return response, err
	}
}

// RegisterLeaderMethod makes handle callable by any member while this node leads. It must precede ForPeer.
func RegisterLeaderMethod[Request, Response any](
	r *Router, name string, policy Policy, handle func(context.Context, Request) (Response, error),
) LeaderCall[Request, Response] {
	route := (*Router).route
	if policy == Idempotent {
		route = (*Router).routeIdempotent
	}
	call := func(ctx context.Context, caller *Router, request Request) (response Response, err error) {
		err = route(caller, ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
			if leader != nil {
				err = leader.Call(ctx, name, request, &response)
			} else if err = caller.ConfirmLeadership(ctx, state); err == nil {
				response, err = handle(ctx, request)
			}
			return true, err
		})
		return response, err
	}
	registerHandler(r, name, call)
	return func(ctx context.Context, request Request) (Response, error) { return call(ctx, r, request) }
}
