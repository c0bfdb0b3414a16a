package replica

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// Status describes a process for an operator. Only the leader knows the members' progress.
type Status struct {
	raft.State
	// Phase names the state in a word or two.
	Phase string
	// Explanation says why the process is in that state and what the operator should do.
	Explanation string
	// FailureTolerance is the number of further voters that may fail. It is -1 except on the leader.
	FailureTolerance int
	Members          []MemberStatus
}

// MemberStatus is a row of the latest view and what this process has observed of its incarnation.
type MemberStatus struct {
	membership.Member
	IsReachable, IsCaughtUp, NeedsSnapshot, IsFallingBehind, IsStalled bool
	Match, Applied                                                     raft.Index
	Lag, Silence                                                       time.Duration
}

// Status returns the current status. It needs no quorum.
func (r *Replica) Status() Status {
	status, diagnosis := Status{State: r.State(), FailureTolerance: -1}, r.Diagnosis()
	status.Phase, status.Explanation = explainState(r.self, status.State, diagnosis, r.escrow.SilentIDs())
	if status.IsLeaderUnreachable {
		status.Explanation = "The cluster has a leader, but this node cannot exchange messages with it. Check the network between them. " +
			status.Explanation
	}
	if stall := ExplainStall(&status.State); stall != "" {
		status.Explanation = stall + " " + status.Explanation
	}
	if diagnosis.DivergedNodeID != "" {
		status.Explanation = "This disk and that of node " + string(diagnosis.DivergedNodeID) + " belong to diverged copies of the cluster. " +
			"Start the nodes of the abandoned copy with empty data directories. " + status.Explanation
	}
	r.explainSafeguards(&status)
	cluster := r.observeCluster()
	if status.IsLeader {
		status.FailureTolerance = max(0, cluster.ComputeFailureTolerance(status.LatestView.Members))
	}
	for _, member := range status.LatestView.Members {
		row := MemberStatus{Member: member}
		switch {
		case status.IsLeader:
			peer := cluster.FindPeer(&member)
			row = MemberStatus{
				Member: member, IsReachable: peer.IsResponsive, IsCaughtUp: peer.IsCaughtUp, NeedsSnapshot: peer.NeedsSnapshot, IsStalled: peer.IsStalled,
				IsFallingBehind: peer.IsFallingBehind, Match: peer.Match, Applied: peer.Applied, Lag: peer.Lag, Silence: peer.Silence,
			}
		case member.Incarnation == r.self.Incarnation():
			row.IsReachable, row.IsCaughtUp, row.Match, row.Applied = true, status.IsCaughtUp, status.DurableIndex, status.Applied
		case status.Leader != nil:
			row.IsReachable = member.Incarnation == status.Leader.Incarnation()
		default:
			row.IsReachable = hasAnswer(diagnosis, func(process *membership.Process) bool {
				return process.Incarnation() == member.Incarnation
			})
		}
		status.Members = append(status.Members, row)
	}
	return status
}

func hasAnswer(diagnosis raft.Diagnosis, isMatch func(*membership.Process) bool) bool {
	return slices.ContainsFunc(diagnosis.Answers, func(answer raft.Answer) bool { return isMatch(answer.Process) })
}
