package node

import (
	"context"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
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
	// UsersDigest is 0 until the leader has applied the entries of earlier terms.
	UsersDigest uint64

	requestedAt  time.Time
	hasSameUsers bool // UsersDigest equalled the local digest when the report arrived.
}

func (r *leaderReport) isRecent() bool { return r != nil && time.Since(r.requestedAt) < reportLifetime }

func (n *Node) buildReport() leaderReport {
	status := n.GetStatus()
	report := leaderReport{
		Term: status.Term, CommitIndex: status.CommitIndex, FailureTolerance: status.FailureTolerance, Members: status.Members,
	}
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
			n.sampledCommit.Store(report.CommitIndex)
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
	status := n.GetStatus()
	err = link.client.Call(ctx, methodReport, buildMemberReport(&status), &report)
	return report, err
}
