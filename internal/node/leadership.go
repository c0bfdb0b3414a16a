package node

import (
	"context"
	"errors"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/query"
)

type transferRequest struct {
	// Target is the requested leader. If it is empty, any node other than Former may lead.
	Target, Former membership.NodeID
}

// TransferLeadership implements service.Cluster.
func (n *Node) TransferLeadership(ctx context.Context, nodeID string) error {
	members, err := n.GetMembers(ctx)
	if err == nil {
		_, err = n.methods.transfer(ctx, transferRequest{Target: membership.NodeID(nodeID), Former: membership.NodeID(members.Leader)})
	}
	return err
}

// Resign hands the leadership to another voter if this node leads, and waits for the new leader.
func (n *Node) Resign(ctx context.Context) error {
	if !n.IsLeader() || len(n.config.Join) == 0 {
		return nil
	}
	_, err := n.methods.transfer(ctx, transferRequest{Former: n.self.NodeID})
	return err
}

// advanceTransfer succeeds only on a leader that satisfies request. Any other leader starts the
// transfer and refuses, so that the router takes the request to its successor.
func (n *Node) advanceTransfer(_ context.Context, request transferRequest) (_ none, err error) {
	if request.Target == n.self.NodeID || request.Target == "" && request.Former != n.self.NodeID {
		return none{}, nil
	}
	err = n.replicator.TransferLeadership(request.Target)
	if errors.Is(err, raft.ErrNoTransferTarget) {
		return none{}, query.NewError(query.ClassInvalid, "%v", err)
	}
	if errors.Is(err, raft.ErrTransferTargetBehind) {
		return none{}, query.NewError(query.ClassUnavailable, "%v", err)
	}
	return none{}, query.NewError(query.ClassUnavailable, "the leadership transfer has not completed")
}
