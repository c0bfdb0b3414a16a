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
func (m *memberAdministration) TransferLeadership(ctx context.Context, nodeID string) error {
	members, err := m.GetMembers(ctx)
	if err == nil {
		_, err = m.calls.transfer(ctx, transferRequest{Target: membership.NodeID(nodeID), Former: membership.NodeID(members.Leader)})
	}
	return err
}

// Resign hands the leadership to another voter if this node leads, and waits for the new leader.
func (m *memberAdministration) Resign(ctx context.Context) error {
	m.hasResigned.Store(true)
	if !m.IsLeader() || len(m.config.Join) == 0 {
		return nil
	}
	_, err := m.calls.transfer(ctx, transferRequest{Former: m.self.NodeID})
	return err
}

// advanceTransfer succeeds only on a leader that satisfies request. Any other leader starts the
// transfer and refuses, so that the router takes the request to its successor.
func (m *memberAdministration) advanceTransfer(_ context.Context, request transferRequest) (_ none, err error) {
	if request.Target == m.self.NodeID || request.Target == "" && request.Former != m.self.NodeID {
		return none{}, nil
	}
	err = m.replicator.TransferLeadership(request.Target)
	if errors.Is(err, raft.ErrNoTransferTarget) {
		return none{}, query.NewError(query.ClassInvalid, "%v", err)
	}
	if errors.Is(err, raft.ErrTransferTargetBehind) {
		return none{}, query.NewError(query.ClassUnavailable, "%v", err)
	}
	return none{}, query.NewError(query.ClassUnavailable, "the leadership transfer has not completed")
}
