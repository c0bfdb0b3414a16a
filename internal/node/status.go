package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/membership"
	"quorate/internal/replica"
	"quorate/internal/timeutil"
	"quorate/internal/transport"
)

const reportInterval = 250 * time.Millisecond

var statesByPhase = map[string]string{
	replica.PhaseLeader:        api.StateLeader,
	replica.PhaseFollower:      api.StateFollower,
	replica.PhaseLearner:       api.StateLearner,
	replica.PhaseStandby:       api.StateLearner,
	replica.PhaseJoining:       api.StateJoining,
	replica.PhaseDuplicate:     api.StateJoining,
	replica.PhaseBootstrapping: api.StateJoining,
	replica.PhaseRemoved:       api.StateRemoved,
	replica.PhaseRepairing:     api.StateRepairing,
	replica.PhaseElecting:      api.StateNoQuorum,
	replica.PhaseNoQuorum:      api.StateNoQuorum,
}

// leaderReport is the part of a status that only the leader knows.
type leaderReport struct {
	Term             uint64
	FailureTolerance int
	Members          []api.MemberStatus
	// UsersDigest is 0 until the leader has applied the entries of earlier terms.
	UsersDigest uint64

	requestedAt  time.Time
	hasSameUsers bool // UsersDigest equalled the local digest when the report arrived.
}

func (r *leaderReport) isRecent() bool { return r != nil && time.Since(r.requestedAt) < reportLifetime }

var methodReport = registerPeerMethod("report", func(r *router, _ context.Context, catchUp *api.CatchUp) (leaderReport, error) {
	r.node.catchUp.storeReport(r.origin.Incarnation(), catchUp)
	return r.node.buildReport(), nil
})

func (n *Node) buildReport() leaderReport {
	status := n.GetStatus()
	report := leaderReport{Term: status.Term, FailureTolerance: status.FailureTolerance, Members: status.Members}
	if n.replicator.State().CanRead {
		report.UsersDigest = n.computeUsersDigest()
	}
	return report
}

// exchangeReports sends this node's catch-up progress to the leader and keeps the leader's answer,
// so that the status of any member describes the whole cluster without waiting for the network.
func (n *Node) exchangeReports(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		requestedAt := time.Now()
		if report, err := n.fetchReport(ctx); err == nil {
			report.requestedAt, report.hasSameUsers = requestedAt, report.UsersDigest == n.computeUsersDigest()
			n.leaderReport.Store(&report)
		}
	}
}

func (n *Node) fetchReport(ctx context.Context) (report leaderReport, err error) {
	if n.replicator.State().CanRead {
		return n.buildReport(), nil
	}
	link := n.leaderLink.Load()
	if link == nil {
		return report, errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.config.ElectionTimeout)
	defer cancel()
	err = link.client.Call(ctx, methodReport, n.GetStatus().CatchUp, &report)
	return report, err
}

// GetStatus implements service.Cluster.
func (n *Node) GetStatus() api.Status {
	var local replica.Status
	n.replicator.Update(func(core *replica.Replica) { local = core.Status() })
	status := api.Status{
		Version: n.config.Version, ClusterName: n.config.ClusterName,
		NodeID: string(n.self.NodeID), Incarnation: n.self.Incarnation().String(), StartVerdict: n.identity.Reason,
		State: statesByPhase[local.Phase], Reason: n.explainStatus(&local),
		Ready:  n.replicator.State().IsReady && n.machine.GetDamage() == nil && !n.machine.IsRewound(),
		Leader: getLeaderID(&local.State), Term: uint64(local.Term),
		LastLogTerm: uint64(local.LastTerm), LastLogIndex: uint64(local.LastIndex),
		CommitIndex: uint64(local.Commit), AppliedIndex: uint64(local.Applied), CheckpointIndex: n.machine.Store.LastCheckpoint().Index,
		DatabaseBytes: n.machine.Engine.GetDatabaseBytes(), UptimeSeconds: time.Since(n.startTime).Seconds(),
		SnapshotCount: n.machine.GetSnapshotCount(), FailureTolerance: local.FailureTolerance,
		TargetVoterCount: local.LatestView.TargetVoterCount,
		Reads:            n.traffic.reads.getSummary(), Writes: n.traffic.writes.getSummary(),
	}
	if local.ClusterID != (membership.ClusterID{}) {
		status.ClusterID = local.ClusterID.String()
	}
	for _, member := range local.Members {
		status.Members = append(status.Members, api.MemberStatus{
			Member: describeMember(member.Member), Reachable: member.IsReachable,
			MatchIndex: uint64(member.Match), AppliedIndex: uint64(member.Applied), CatchUp: n.catchUp.getReport(member.Incarnation),
		})
	}
	if local.Leader == nil {
		n.fillLastKnownIndexes(status.Members)
	} else if !local.IsLeader {
		n.mergeLeaderReport(&status)
	}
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
	if local.Leader != nil {
		return explanation
	}
	for _, address := range n.config.Join {
		if err := n.transport.GetDialError(address); errors.Is(err, transport.ErrRefused) {
			return fmt.Sprintf("%s Peer %s: %v.", explanation, address, err)
		}
	}
	return explanation
}
