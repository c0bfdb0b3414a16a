package node

import (
	"context"
	"slices"
	"sync"

	"quorate/api"
	"quorate/internal/consensus/membership"
)

// VerifyReplicas implements service.Cluster.
func (m *memberAdministration) VerifyReplicas(ctx context.Context) (api.Verification, error) {
	return m.calls.verify(ctx, none{})
}

func (m *memberAdministration) compareReplicas(ctx context.Context, _ none) (api.Verification, error) {
	index, err := m.machine.Writer.RequestVerification(ctx)
	if err != nil {
		return api.Verification{}, err
	}
	members := m.replicator.State().CommittedView.Members
	replicas := make([]api.ReplicaDigest, len(members))
	var group sync.WaitGroup
	for offset, member := range members {
		group.Go(func() {
			digest, err := m.fetchDigest(ctx, member, index)
			replicas[offset] = api.ReplicaDigest{NodeID: string(member.NodeID), Digest: digest}
			if err != nil {
				replicas[offset].Error = err.Error()
			}
		})
	}
	group.Wait()
	hasMismatch := slices.ContainsFunc(replicas, func(replica api.ReplicaDigest) bool {
		return replica.Error != "" || replica.Digest != replicas[0].Digest
	})
	return api.Verification{Index: index, Consistent: !hasMismatch, Replicas: replicas}, nil
}

func (m *memberAdministration) fetchDigest(ctx context.Context, member membership.Member, index uint64) (digest string, err error) {
	if member.Incarnation == m.self.Incarnation() {
		return m.machine.ComputeDigest(ctx, index)
	}
	client := m.newPeerClient(member.Addresses.Peer, member.Incarnation)
	defer client.Close()
	return m.calls.computeDigest(ctx, client, index)
}
