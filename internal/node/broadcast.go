package node

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/service"
)

const broadcastTimeout = 2 * time.Second

// SetBroadcastHandler implements service.Broadcaster.
func (r *memberRelay) SetBroadcastHandler(handler service.RelayHandler) { r.broadcastHandler = handler }

// Broadcast implements service.Broadcaster.
func (r *memberRelay) Broadcast(ctx context.Context, request json.RawMessage) []service.MemberReply {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(r.replicator.State().LatestView.Members), func(member membership.Member) bool {
		return member.Incarnation == r.self.Incarnation()
	})
	replies := make([]service.MemberReply, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		reply := &replies[index]
		*reply = service.MemberReply{NodeID: string(peer.NodeID), Err: router.ErrNotMember}
		if r.HasCurrentUsers() { // Otherwise the client may have logged in against an empty or outdated database.
			group.Go(func() { reply.Err = r.getRelayClient(peer).Call(ctx, methodBroadcast, request, &reply.Body) })
		}
	}
	local := service.MemberReply{NodeID: string(r.self.NodeID)}
	var response any
	response, local.Err = r.broadcastHandler(ctx, request)
	if local.Err == nil {
		local.Body, local.Err = json.Marshal(response)
	}
	group.Wait()
	return append(replies, local)
}
