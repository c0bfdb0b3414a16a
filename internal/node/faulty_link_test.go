package node

import (
	"context"
	"net"

	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
	"quorate/internal/service"
)

var errLostResponse = query.NewError(query.ClassOutcomeUnknown, "the response was lost")

// interceptForwarding makes n forward its SQL requests to database, and its other calls to leader.
func (n *testNode) interceptForwarding(leader *testNode, database service.Database) {
	peerRouter := leader.router.ForPeer(n.self)
	client := forward.NewClient(func(context.Context) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() { _ = forward.Serve(n.t.Context(), remote, database, peerRouter.HandleCall) }()
		return local, nil
	}, router.ConnectionCount)
	n.router.SetLeader(leader.self, client)
}
