package replica

import (
	"fmt"
	"strings"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// The values of Status.Phase.
const (
	PhaseLeader        = "leader"
	PhaseFollower      = "follower"
	PhaseLearner       = "learner"
	PhaseStandby       = "standby"
	PhaseJoining       = "joining"
	PhaseDuplicate     = "duplicate"
	PhaseDiverged      = "diverged"
	PhaseRemoved       = "removed"
	PhaseRepairing     = "repairing"
	PhaseBootstrapping = "bootstrapping"
	PhaseElecting      = "electing"
	PhaseNoQuorum      = "no quorum"
)

func explainState(self *membership.Process, state raft.State, diagnosis raft.Diagnosis, silentIDs []string) (phase, explanation string) {
	switch {
	case state.MemberStatus == raft.MemberStatusRemoved || state.Leader == nil && state.CommittedView.IsRemoved(self.NodeID):
		return PhaseRemoved, fmt.Sprintf("Node %[1]s was removed from the cluster. Stop this process, or run `quorate member readmit %[1]s`.", self.NodeID)
	case state.MemberStatus == raft.MemberStatusDuplicate && state.Leader != nil:
		return PhaseDuplicate, fmt.Sprintf("Another running process holds node ID %s, so this one neither votes nor serves. "+
			"Stop one of them, or wipe this one and give it another --node-id.", self.NodeID)
	case state.MemberStatus == raft.MemberStatusDiverged && state.Leader != nil:
		return PhaseDiverged, "This disk belongs to a diverged copy of the cluster, such as a clone or the state before a rollback, so this process " +
			"neither votes nor serves. Stop it, move its data directory aside, and start it again."
	case !diagnosis.IsDatabaseUsable:
		return PhaseRepairing,
			"This node needs a snapshot of the database from a peer, and does not serve or lead until it has one."
	case state.IsServing:
		return PhaseLeader, fmt.Sprintf("This node leads term %d.", state.Term)
	case state.IsLeader:
		return PhaseElecting,
			fmt.Sprintf("This node leads term %d, but is committing its first entry or its own row, or is handing over.", state.Term)
	case state.Leader != nil:
		return explainFollower(self, state)
	}
	phase, explanation = explainLeaderless(state.LatestView, diagnosis, silentIDs)
	if member := state.LatestView.Members.FindMember(self.NodeID); member != nil && !self.IsIntact(member) {
		explanation += " This disk was rolled back or superseded, so this process does not count toward a quorum."
	}
	if foreign := diagnosis.ForeignProcess; foreign != nil {
		explanation += fmt.Sprintf(" Node %s at %s has the same cluster name but another cluster ID. "+
			"If `quorate recover` created that cluster from this one, this node can join it with an empty data directory. "+
			"If the recovery created this cluster instead, keep this disk and empty the data directory of that node.",
			foreign.NodeID, foreign.Addresses.Peer)
	}
	return phase, explanation
}

var stallCauses = map[raft.Stall]string{
	raft.StallLog:      "a write to its log does not finish. Check its disk.",
	raft.StallDatabase: "a write to its database does not finish. Check its disk.",
	raft.StallApply:    "it does not apply committed entries. Check its disk and its processor load.",
	raft.StallAppend:   "its log entries do not reach voters that answer its heartbeats. Check its peer connections.",
	raft.StallQuorum:   "no quorum stores its log entries. Check its peer connections and the disks of the other voters.",
}

// ExplainStall says why the process is stalled or has just resigned, or returns "".
func ExplainStall(state *raft.State) string {
	switch {
	case state.ResignedFor != raft.StallNone && (!state.IsLeader || state.Stall == raft.StallNone):
		return "This node resigned as the leader because " + stallCauses[state.ResignedFor]
	case state.Stall != raft.StallNone:
		return "This node is stalled because " + stallCauses[state.Stall]
	}
	return ""
}

func explainFollower(self *membership.Process, state raft.State) (phase, explanation string) {
	leaderID := state.Leader.NodeID
	switch member := state.LatestView.Members.FindIncarnation(self.Incarnation()); {
	case state.MemberStatus == raft.MemberStatusJoining:
		return PhaseJoining, fmt.Sprintf("Leader %s will add this process as a learner once any earlier process of node %s is silent. "+
			"A new node ID also needs fewer than %d other members.", leaderID, self.NodeID, membership.MaxMemberCount)
	case state.LatestView.HasSettledReplica(self.Incarnation()) && state.IsCaughtUp:
		return PhaseStandby, fmt.Sprintf("This node is a caught-up replica under leader %s. It votes only after `quorate region switch` or `promote`.", leaderID)
	case state.IsReady:
		return PhaseFollower, fmt.Sprintf("This node is a caught-up voter under leader %s.", leaderID)
	case member != nil && member.Role == membership.RoleVoter:
		return PhaseFollower, fmt.Sprintf("This node is a voter under leader %s, but is catching up or waiting for a commit.", leaderID)
	case member != nil && !member.HasSlot && state.IsCaughtUp:
		return PhaseStandby, fmt.Sprintf("This node is a caught-up standby under leader %s. "+
			"It becomes a voter when a slot is vacant or its holder is silent.", leaderID)
	}
	return PhaseLearner, fmt.Sprintf("This node is catching up under leader %s and has applied index %d. "+
		"It cannot vote until it has caught up.", leaderID, state.Applied)
}

func explainLeaderless(view *membership.View, diagnosis raft.Diagnosis, silentIDs []string) (phase, explanation string) {
	if len(silentIDs) > 0 {
		return PhaseNoQuorum, fmt.Sprintf("This node stopped while the quorum depended on it. It votes again once the voters that ran then "+
			"confirm that no copy of its disk has started, or once every node ID answers. Start or reconnect: %s. "+
			"An empty process may stand in for a dead host.", strings.Join(silentIDs, ", "))
	}
	if view.Index > 0 && len(diagnosis.Answers) == 0 {
		return PhaseElecting, "This node is looking for a leader."
	}
	if view.Index > 0 {
		halves := [...]membership.Members{view.Members, view.OldMembers}
		if view.Members.CountSlots() < view.OldMembers.CountSlots() { // The old half may suffice to revert the change.
			halves[0], halves[1] = halves[1], halves[0]
		}
		for _, members := range halves {
			if explanation := explainMissingQuorum(view, members, diagnosis); explanation != "" {
				return PhaseNoQuorum, explanation
			}
		}
		if diagnosis.IsLogOld {
			return PhaseElecting, "Enough voters answer."
		}
		return PhaseElecting, "Enough voters answer. An election is in progress, or this node cannot reach the leader."
	}
	for _, answer := range diagnosis.Answers {
		if !answer.IsGranted {
			return PhaseJoining, fmt.Sprintf("This node is empty and waits for a leader to add it. The status of node %s at %s says what the cluster lacks.",
				answer.Process.NodeID, answer.Process.Addresses.HTTP)
		}
	}
	switch {
	case !diagnosis.CanBootstrap:
		return PhaseJoining, "This node is empty and no member answers at the --join addresses. " +
			"Check them and the cluster name; the --join list of a new cluster names all of its nodes."
	case len(diagnosis.Answers) <= 1:
		return PhaseBootstrapping, fmt.Sprintf("This node is empty and no peer answers at %s. Start those nodes or repair the network.",
			strings.Join(diagnosis.MissingJoinAddresses, ", "))
	case len(diagnosis.MissingJoinAddresses) > 0:
		return PhaseBootstrapping,
			fmt.Sprintf("This node is empty and waits for the nodes at %s. Start them with their data, or read their status. "+
				"A new cluster needs the same --cluster-name and --join on every node, and then `quorate init`.",
				strings.Join(diagnosis.MissingJoinAddresses, ", "))
	case !diagnosis.CanInitiateBootstrap:
		return PhaseBootstrapping, "The nodes at all --join addresses are empty. If the cluster had data, check that its volumes are mounted. " +
			"To create an empty cluster, run `quorate init` with the --url of one of those nodes."
	}
	return PhaseBootstrapping, "Every --join address answers. The cluster is created if their node IDs all differ."
}

// explainMissingQuorum says why members, one half of view, has no quorum, or returns "".
func explainMissingQuorum(view *membership.View, members membership.Members, diagnosis raft.Diagnosis) string {
	var missingIDs []string
	exactCount, intactCount := 0, 0
	for _, member := range members {
		switch {
		case !member.HasSlot:
		case member.Role == membership.RoleVoter && hasAnswer(diagnosis, func(process *membership.Process) bool {
			return process.Incarnation() == member.Incarnation
		}):
			exactCount++
			intactCount++
		case hasAnswer(diagnosis, func(process *membership.Process) bool { return process.IsIntact(&member) }):
			intactCount++
		case !hasAnswer(diagnosis, func(process *membership.Process) bool { return process.NodeID == member.NodeID }):
			missingIDs = append(missingIDs, string(member.NodeID))
		}
	}
	switch quorumSize := members.QuorumSize(); {
	case len(members) == 0 || exactCount >= quorumSize:
	case !view.AllowsColdStart():
		return fmt.Sprintf("The recovered cluster has one voter, %s, and only the incarnation that `quorate recover` created can lead it. "+
			"If that host has rebooted and the cluster never grew, run `quorate recover` again.", findFirstVoter(view.Members))
	case intactCount+len(missingIDs) < quorumSize:
		return fmt.Sprintf("Only %d nodes answer with their data intact and %d more are silent, but %d intact ones are required. "+
			"Bring back the original disks. "+
			"If they are lost for good, run `quorate recover` on the newest survivor; that may lose acknowledged writes.",
			intactCount, len(missingIDs), quorumSize)
	case len(missingIDs) > 0:
		return fmt.Sprintf("Only %d of the required %d voters answer under their recorded incarnation. Start or reconnect: %s. "+
			"Once every node ID answers, %d intact disks suffice (%d answer now), so an empty process may stand in for a dead host. "+
			"If a majority is lost for good, run `quorate recover`.", exactCount,
			quorumSize, strings.Join(missingIDs, ", "), quorumSize, intactCount)
	}
	return ""
}

func findFirstVoter(members membership.Members) membership.NodeID {
	for _, member := range members {
		if member.HasSlot {
			return member.NodeID
		}
	}
	return ""
}
