package node

import (
	"context"
	"encoding/json"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

// callHandlers holds the methods that a peer can call, by name.
var callHandlers = map[string]func(ctx context.Context, r *router, request json.RawMessage) (any, error){}

// none is the type of an absent request or response.
type none = struct{}

func (r *router) handleCall(ctx context.Context, method string, request json.RawMessage) (any, error) {
	handle, found := callHandlers[method]
	if !found {
		return nil, query.NewError(query.ClassInvalid, "unknown peer method %q", method)
	}
	return handle(ctx, r, request)
}

// registerPeerMethod makes handle callable on any node, and returns name.
func registerPeerMethod[Request, Response any](name string, handle func(*router, context.Context, Request) (Response, error)) string {
	callHandlers[name] = func(ctx context.Context, r *router, encoded json.RawMessage) (any, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, query.NewError(query.ClassInvalid, "decode the request of peer method %q: %v", name, err)
		}
		return handle(r, ctx, request)
	}
	return name
}

// routingPolicy says whether a leader method runs again after an unknown outcome.
type routingPolicy func(r *router, ctx context.Context, run attempt) error

var (
	atMostOnce routingPolicy = (*router).route
	idempotent routingPolicy = (*router).routeIdempotent
)

// registerLeaderMethod returns a function that runs handle on the leader, wherever it is, after a
// quorum has confirmed its leadership.
func registerLeaderMethod[Request, Response any](
	name string, route routingPolicy, handle func(*Node, context.Context, Request) (Response, error),
) func(*router, context.Context, Request) (Response, error) {
	call := func(r *router, ctx context.Context, request Request) (response Response, err error) {
		err = route(r, ctx, func(state *replicator.State, leader *forward.Client) (_ bool, err error) {
			if leader != nil {
				err = leader.Call(ctx, name, request, &response)
			} else if err = r.node.confirmLeadership(ctx, state); err == nil {
				response, err = handle(r.node, ctx, request)
			}
			return true, err
		})
		return response, err
	}
	registerPeerMethod(name, call)
	return call
}
