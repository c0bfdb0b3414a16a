package node

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

const (
	changePollInterval = 10 * time.Millisecond
	// changeTimeout bounds a membership change that is pending while no learner makes progress.
	changeTimeout = 20 * time.Second
)

// memberAdministration carries out operators' commands on the membership, the leadership and the replicas.
type memberAdministration struct {
	*subsystems
	// hasResigned is set once the node drains, so that it is not offered the leadership again.
	hasResigned atomic.Bool
	changeMutex sync.Mutex // Orders operators' membership changes on the leader.
	calls       struct {
		getMembers    router.LeaderCall[none, api.Members]
		changeMembers router.LeaderCall[api.MemberChange, *string]
		getHistory    router.LeaderCall[none, []api.MembershipEvent]
		transfer      router.LeaderCall[transferRequest, none]
		verify        router.LeaderCall[none, api.Verification]
		computeDigest router.PeerCall[uint64, string]
	}
}

func (m *memberAdministration) registerMethods() {
	m.calls.getMembers = router.RegisterLeaderMethod(m.router, "members", router.Idempotent, m.listMembers)
	m.calls.changeMembers = router.RegisterLeaderMethod(m.router, "change-members", router.Idempotent, m.applyMemberChange)
	m.calls.getHistory = router.RegisterLeaderMethod(m.router, "history", router.Idempotent, func(context.Context, none) ([]api.MembershipEvent, error) {
		return m.machine.ListHistory()
	})
	m.calls.transfer = router.RegisterLeaderMethod(m.router, "transfer", router.Idempotent, m.advanceTransfer)
	m.calls.verify = router.RegisterLeaderMethod(m.router, "verify", router.Idempotent, m.compareReplicas)
	m.calls.computeDigest = router.RegisterPeerMethod(m.router, "digest", func(ctx context.Context, _ *membership.Process, index uint64) (string, error) {
		return m.machine.ComputeDigest(ctx, index)
	})
}

// GetMembers implements service.Cluster.
func (m *memberAdministration) GetMembers(ctx context.Context) (api.Members, error) {
	return m.calls.getMembers(ctx, none{})
}

// GetHistory implements service.Cluster.
func (m *memberAdministration) GetHistory(ctx context.Context) ([]api.MembershipEvent, error) {
	return m.calls.getHistory(ctx, none{})
}

// ChangeMembers implements service.Cluster.
func (m *memberAdministration) ChangeMembers(ctx context.Context, change api.MemberChange) error {
	delayReason, err := m.calls.changeMembers(ctx, change)
	if err == nil && delayReason != nil {
		return query.NewError(query.ClassOutcomeUnknown, "the change is delayed, and it is safe to request it again: %s", *delayReason)
	}
	return err
}

func (m *memberAdministration) listMembers(context.Context, none) (api.Members, error) {
	state := m.replicator.State()
	if !state.IsLeader {
		return api.Members{}, replicator.ErrNotServing
	}
	return describeView(state.CommittedView, m.self.NodeID), nil
}

// describeView lists the members before the change of a joint view, because even a committed one can be reverted.
func describeView(view *membership.View, leader membership.NodeID) api.Members {
	members := api.Members{
		ClusterID: view.ClusterID.String(), Index: view.Index, Leader: string(leader), TargetVoterCount: view.TargetVoterCount,
	}
	rows := view.Members
	if view.IsJoint() {
		rows = view.OldMembers
	}
	for _, member := range rows {
		members.Members = append(members.Members, describeMember(member, rows))
	}
	for _, nodeID := range view.Removed {
		if rows.FindMember(nodeID) == nil {
			members.RemovedNodeIDs = append(members.RemovedNodeIDs, string(nodeID))
		}
	}
	return members
}

func describeMember(member membership.Member, rows membership.Members) api.Member {
	return api.Member{
		NodeID: string(member.NodeID), Incarnation: member.Incarnation.String(), Role: member.Role.String(), HasSlot: member.HasSlot,
		PeerAddress: member.Addresses.Peer, HTTPAddress: member.Addresses.HTTP, PostgresAddress: member.Addresses.Postgres,
		Zone: member.Addresses.Zone, IsReplica: rows.IsReplica(&member),
	}
}

// parseMemberChange returns the idempotent step that carries out change.
func parseMemberChange(change api.MemberChange) (func(*replica.Replica) autopilot.Result, error) {
	nodeID := membership.NodeID(change.NodeID)
	switch change.Operation {
	case api.OperationRemove:
		var incarnation membership.Incarnation
		if change.Incarnation != "" {
			decoded, err := hex.DecodeString(change.Incarnation)
			if copy(incarnation[:], decoded); err != nil || len(decoded) != len(incarnation) || incarnation == (membership.Incarnation{}) {
				return nil, query.NewError(query.ClassInvalid, "incarnation %q is not a nonzero number of 32 hexadecimal digits",
					change.Incarnation)
			}
		}
		return func(core *replica.Replica) autopilot.Result { return core.RemoveMember(nodeID, incarnation) }, nil
	case api.OperationReadmit:
		return func(core *replica.Replica) autopilot.Result { return core.ReadmitMember(nodeID) }, nil
	case api.OperationReplace:
		newNodeID := membership.NodeID(change.NewNodeID)
		return func(core *replica.Replica) autopilot.Result { return core.ReplaceMember(nodeID, newNodeID) }, nil
	case api.OperationResize:
		return func(core *replica.Replica) autopilot.Result { return core.ResizeCluster(change.VoterCount) }, nil
	case api.OperationSwitch:
		return func(core *replica.Replica) autopilot.Result { return core.SwitchRegion(change.Region) }, nil
	}
	return nil, query.NewError(query.ClassInvalid, "operation %q is not remove, readmit, replace, resize or switch", change.Operation)
}

// applyMemberChange returns a delayReason if it stops waiting for a change that is still pending.
func (m *memberAdministration) applyMemberChange(ctx context.Context, change api.MemberChange) (delayReason *string, err error) {
	step, err := parseMemberChange(change)
	if err != nil {
		return nil, err
	}
	formerNodeID, err := m.findFormerNodeID(change.NodeID)
	if err != nil {
		return nil, err
	}
	if change.Operation == api.OperationSwitch && !m.UsesRelease060() {
		return nil, query.NewError(query.ClassInvalid, "a switchover needs release 0.6.0 on every member")
	}
	mayHaveProposed := false
	trackStep := func(core *replica.Replica) autopilot.Result {
		core.SetFormerNodeID(formerNodeID)
		result := step(core)
		mayHaveProposed = mayHaveProposed || result.Outcome == autopilot.OutcomePending
		return result
	}
	for deadline := time.Now().Add(changeTimeout); ; {
		result := m.advanceMemberChange(trackStep)
		switch result.Outcome {
		case autopilot.OutcomeDone:
			return nil, nil
		case autopilot.OutcomeNotLeader:
			return nil, m.classifyInterruptedChange(change, mayHaveProposed)
		case autopilot.OutcomeRefused:
			return nil, query.NewError(query.ClassInvalid, "%s", result.Reason)
		}
		if m.memberReports.isAnyLearnerGaining() {
			deadline = time.Now().Add(changeTimeout)
		}
		if time.Now().After(deadline) || !timeutil.Sleep(ctx, changePollInterval) {
			return &result.Reason, nil
		}
	}
}

// findFormerNodeID returns nodeID if the view or the retained history has it, and otherwise "".
func (m *memberAdministration) findFormerNodeID(nodeID string) (membership.NodeID, error) {
	if m.replicator.State().CommittedView.Members.FindMember(membership.NodeID(nodeID)) == nil {
		history, err := m.machine.ListHistory()
		if !slices.ContainsFunc(history, func(event api.MembershipEvent) bool { return event.NodeID == nodeID }) {
			return "", err
		}
	}
	return membership.NodeID(nodeID), nil
}

// classifyInterruptedChange returns the result of a change during which this node stopped leading.
func (m *memberAdministration) classifyInterruptedChange(change api.MemberChange, mayHaveProposed bool) error {
	view := m.replicator.State().CommittedView
	successor := view.Members.FindMember(membership.NodeID(change.NewNodeID))
	endsWithRemoval := change.Operation == api.OperationRemove ||
		change.Operation == api.OperationReplace && successor != nil && successor.Role == membership.RoleVoter
	switch {
	case !mayHaveProposed, change.Operation == api.OperationSwitch: // The leader of the other region answers the repeated request.
		return replicator.ErrNotServing
	case endsWithRemoval && !view.IsJoint() && view.IsRemoved(membership.NodeID(change.NodeID)):
		return nil // A leader steps down when its own removal commits.
	}
	return query.NewError(query.ClassOutcomeUnknown,
		"outcome unknown: the leader stepped down during the change; it is safe to request it again")
}

// advanceMemberChange gives one change exclusive use of the view for long enough to commit and see
// its result, so that opposite changes cannot undo each other for ever.
func (m *memberAdministration) advanceMemberChange(step func(*replica.Replica) autopilot.Result) (result autopilot.Result) {
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	for deadline := time.Now().Add(m.config.ElectionTimeout); ; time.Sleep(changePollInterval) {
		result = m.replicator.ChangeMembers(step)
		if result.Outcome != autopilot.OutcomePending || time.Now().After(deadline) {
			return result
		}
	}
}
