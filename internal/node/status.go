package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/node/traffic"
)

var statesByPhase = map[string]string{
	replica.PhaseLeader:        api.StateLeader,
	replica.PhaseFollower:      api.StateFollower,
	replica.PhaseLearner:       api.StateLearner,
	replica.PhaseStandby:       api.StateLearner,
	replica.PhaseJoining:       api.StateJoining,
	replica.PhaseDuplicate:     api.StateJoining,
	replica.PhaseDiverged:      api.StateJoining,
	replica.PhaseBootstrapping: api.StateJoining,
	replica.PhaseFenced:        api.StateFenced,
	replica.PhaseRemoved:       api.StateRemoved,
	replica.PhaseRepairing:     api.StateRepairing,
	replica.PhaseElecting:      api.StateNoQuorum,
	replica.PhaseNoQuorum:      api.StateNoQuorum,
}

// GetStatus implements service.Cluster.
func (n *Node) GetStatus() api.Status {
	local, summary := n.replicator.GetStatus(), n.traffic.GetSummary()
	status := api.Status{
		Version: n.config.Version, ClusterVersion: n.machine.GetClusterVersion(), ClusterName: n.config.ClusterName,
		NodeID: string(n.self.NodeID), Incarnation: n.self.Incarnation().String(), StartVerdict: n.identity.Reason,
		State: statesByPhase[local.Phase], Reason: n.explainStatus(&local),
		Ready:  n.replicator.State().IsReady && n.machine.GetDamage() == nil && !n.machine.IsRewound() && !n.router.IsForwardingFailed(),
		Leader: getLeaderID(&local.State), Term: uint64(local.Term),
		LastLogTerm: uint64(local.LastTerm), LastLogIndex: uint64(local.LastIndex),
		CommitIndex: uint64(local.Commit), AppliedIndex: uint64(local.Applied), CheckpointIndex: n.machine.Store.LastCheckpoint().Index,
		DatabaseBytes: n.machine.Database.GetSizeBytes(), UptimeSeconds: time.Since(n.startTime).Seconds(),
		SnapshotCount: n.machine.GetSnapshotCount(), FailureTolerance: local.FailureTolerance,
		TargetVoterCount: local.LatestView.TargetVoterCount, Disk: n.disks.status.Load(), Archive: n.archives.getArchiveStatus(),
		Reads: summary.Reads, Writes: summary.Writes, ClientTraffic: summary.Client,
	}
	isCaughtUp := status.Ready || local.Phase == replica.PhaseStandby
	status.AwaitsArchiveBacklog, status.AwaitsFeedBacklog = isCaughtUp && n.archives.awaitsArchiveBacklog(), isCaughtUp && n.Changes.AwaitsBacklog()
	if status.AwaitsFeedBacklog {
		status.Ready, status.Reason = false, "This node is copying the changes that consumers of the feed have not confirmed. "+status.Reason
	}
	if status.AwaitsArchiveBacklog {
		status.Ready, status.Reason = false, "This node is copying the log entries that the archive lacks. "+status.Reason
	}
	isWaitingForSpace := n.machine.Store.IsWaitingForSpace()
	if isWaitingForSpace {
		status.Ready = false
		status.Reason = "This node is stalled because its database waits for disk space. Check the volume's space, inodes and quota. " + status.Reason
	}
	if local.ClusterID != (membership.ClusterID{}) {
		status.ClusterID = local.ClusterID.String()
	}
	for _, member := range local.Members {
		report := n.memberReports.getReport(member.Incarnation)
		if member.Incarnation == n.self.Incarnation() {
			report, member.IsStalled = buildMemberReport(&status), member.IsStalled || isWaitingForSpace
		}
		status.Members = append(status.Members, api.MemberStatus{
			Member: describeMember(member.Member, local.LatestView.Members), Reachable: member.IsReachable, Stalled: member.IsStalled,
			MatchIndex: uint64(member.Match), AppliedIndex: uint64(member.Applied), MemberReport: report,
		})
	}
	if local.Leader == nil {
		if n.fillLastKnownIndexes(status.Members); n.takeover.isReplica() {
			status.LastLogTime, _ = n.logAges.readLastTime(local.BaseIndex, local.DurableIndex)
			status.Reason += " This node is a replica: if the region of the voters is lost, see `quorate region promote`."
		}
	} else if !local.IsLeader {
		n.mergeLeaderReport(&status)
	}
	n.health.AddToStatus(&status)
	status.Zones = describeZones(status.Members)
	status.CatchUp = n.describeCatchUp(&local, &status)
	return status
}

func (n *Node) mergeLeaderReport(status *api.Status) {
	status.FailureTolerance = 0
	if report := n.leaderReport.Load(); report.isRecent() && report.Term == status.Term {
		status.FailureTolerance, status.Members = report.FailureTolerance, report.Members
	}
}

// fillLastKnownIndexes copies the other members' progress from the last report of a leader.
func (n *Node) fillLastKnownIndexes(members []api.MemberStatus) {
	report := n.leaderReport.Load()
	if report == nil {
		return
	}
	for _, reported := range report.Members {
		offset := slices.IndexFunc(members, func(member api.MemberStatus) bool { return member.Incarnation == reported.Incarnation })
		if offset >= 0 && members[offset].MatchIndex == 0 {
			members[offset].MatchIndex, members[offset].AppliedIndex = reported.MatchIndex, reported.AppliedIndex
		}
	}
}

func (n *Node) explainStatus(local *replica.Status) string {
	explanation := local.Explanation
	if damage := n.machine.GetDamage(); damage != nil {
		explanation += fmt.Sprintf(" Cause: %v.", damage)
	}
	if lostCount := len(n.lostPages.listLostPages()); lostCount > 0 {
		explanation += fmt.Sprintf(" Damaged pages that no reachable member can repair: %d.", lostCount)
	}
	if failure := n.machine.GetTransferFailure(); failure != nil {
		explanation += fmt.Sprintf(" The last transfer failed: %.500v.", failure)
	}
	if n.router.IsForwardingFailed() && !local.IsLeaderUnreachable && replica.ExplainStall(&local.State) == "" {
		explanation = "This node cannot forward requests to the leader. Check the network between them. " + explanation
	}
	veto := cmp.Or(n.archives.getArchiveVeto(), n.bootstrapVeto)
	if local.Leader == nil && veto != "" && local.LastIndex == 0 && local.Phase != replica.PhaseRemoved {
		explanation += " " + veto
	}
	if veto := n.archives.rollbackVeto.Load(); veto != nil && local.Leader == nil && local.Phase != replica.PhaseFenced {
		explanation += " " + *veto
	}
	return n.addDialErrors(explanation+n.logAges.explainWait(local), &local.State)
}

// GetLongWrite is writer.Writer.GetLongWrite.
func (n *Node) GetLongWrite() string { return n.machine.Writer.GetLongWrite() }

// GetStatusHistory implements service.Cluster.
func (n *Node) GetStatusHistory(sinceUnixMilliseconds int64) api.StatusHistory {
	return n.statusHistory.CopySince(sinceUnixMilliseconds)
}

// RecordClientCall counts a call of one of this node's own clients.
func (n *Node) RecordClientCall(call traffic.Call) { n.traffic.RecordCall(call) }

// GetLocalSchemaVersion returns the schema version of the local database, which may be behind the leader's.
func (n *Node) GetLocalSchemaVersion() uint64 { return n.machine.Database.Catalog().SchemaVersion() }
