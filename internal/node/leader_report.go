package node

import (
	"context"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/changeset"
)

const reportInterval = 250 * time.Millisecond

var methodReport = registerPeerMethod("report", func(r *router, _ context.Context, report api.MemberReport) (leaderReport, error) {
	r.node.memberReports.storeReport(r.origin.Incarnation(), report)
	return r.node.buildReport(), nil
})

// leaderReport is the part of a status that only the leader knows.
type leaderReport struct {
	Term             uint64
	CommitIndex      uint64
	FailureTolerance int
	Members          []api.MemberStatus
	Archive          *api.Archive
	// UsersDigest is 0 until the leader has applied the entries of earlier terms.
	UsersDigest uint64
	// WriteCount and WriteSeconds total the writes that the leader has answered and their latencies.
	WriteCount   uint64
	WriteSeconds float64
	// MaxClusterVersion is 0 from release 0.3.0.
	MaxClusterVersion uint64

	requestedAt  time.Time
	hasSameUsers bool // UsersDigest equalled the local digest when the report arrived.
}

func (r *leaderReport) isRecent() bool { return r != nil && time.Since(r.requestedAt) < reportLifetime }

// computeWriteLatency returns the mean latency of the writes since previous, or 0 if it is unknown.
func (r *leaderReport) computeWriteLatency(previous *leaderReport) time.Duration {
	if previous == nil || previous.Term != r.Term || r.WriteCount <= previous.WriteCount {
		return 0
	}
	return time.Duration((r.WriteSeconds - previous.WriteSeconds) / float64(r.WriteCount-previous.WriteCount) * float64(time.Second))
}

func (n *Node) buildReport() leaderReport {
	status := n.GetStatus()
	report := leaderReport{
		Term: status.Term, CommitIndex: status.CommitIndex, FailureTolerance: status.FailureTolerance, Members: status.Members,
		Archive: status.Archive, MaxClusterVersion: changeset.LatestFormat,
	}
	report.WriteCount, report.WriteSeconds = n.machine.Writer.GetLatencyTotals()
	if n.replicator.State().CanExecute {
		report.UsersDigest = n.users.ComputeDigest()
	}
	return report
}

// exchangeReports sends this node's catch-up progress to the leader and keeps the leader's answer,
// so that the status of any member describes the whole cluster without waiting for the network.
func (n *Node) exchangeReports(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		requestedAt := time.Now()
		if report, err := n.fetchReport(ctx); err == nil {
			report.requestedAt, report.hasSameUsers = requestedAt, report.UsersDigest == n.users.ComputeDigest()
			n.machine.SnapshotPacer.ObserveLatency(report.computeWriteLatency(n.leaderReport.Load()))
			n.leaderReport.Store(&report)
			n.sampledCommit.Store(report.CommitIndex)
			n.followArchive(report.Archive)
		}
	}
}

func (n *Node) fetchReport(ctx context.Context) (report leaderReport, err error) {
	if n.replicator.State().CanExecute {
		return n.buildReport(), nil
	}
	link := n.leaderLink.Load()
	if link == nil {
		return report, errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.config.ElectionTimeout)
	defer cancel()
	status, requestedAt := n.GetStatus(), time.Now()
	err = link.client.Call(ctx, methodReport, buildMemberReport(&status), &report)
	link.health.observeReport(requestedAt, err != nil && n.replicator.State().IsMember)
	return report, err
}
