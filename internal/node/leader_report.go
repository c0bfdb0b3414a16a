package node

import (
	"context"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/changeset"
)

const reportInterval = 250 * time.Millisecond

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
	// ReadCount and ReadSeconds are the same for reads.
	ReadCount         uint64
	ReadSeconds       float64
	MaxClusterVersion uint64
	// UsedArchiveRoot is the path of a file:// archive that has held a history.
	UsedArchiveRoot string

	requestedAt time.Time
	// usersMatchedAt is the requestedAt of the last report with a UsersDigest, or zero if that was not the local digest.
	usersMatchedAt time.Time
}

func (r *leaderReport) isRecent() bool { return r != nil && time.Since(r.requestedAt) < reportLifetime }

// compareUsers keeps the result of previous while a new leader does not know its users yet.
func (r *leaderReport) compareUsers(localDigest uint64, previous *leaderReport) {
	if r.UsersDigest == localDigest {
		r.usersMatchedAt = r.requestedAt
	} else if r.UsersDigest == 0 && previous != nil {
		r.usersMatchedAt = previous.usersMatchedAt
	}
}

func (r *leaderReport) hasSameUsers() bool {
	return r != nil && time.Since(r.usersMatchedAt) < reportLifetime
}

// computeLatencies returns the mean latencies of the reads and the writes since previous. 0 means unknown.
func (r *leaderReport) computeLatencies(previous *leaderReport) (readLatency, writeLatency time.Duration) {
	if previous == nil || previous.Term != r.Term {
		return 0, 0
	}
	return computeMeanLatency(r.ReadSeconds-previous.ReadSeconds, int64(r.ReadCount-previous.ReadCount)),
		computeMeanLatency(r.WriteSeconds-previous.WriteSeconds, int64(r.WriteCount-previous.WriteCount))
}

// computeRates returns the leader's reads and writes per second since previous. 0 means unknown.
func (r *leaderReport) computeRates(previous *leaderReport) (readRate, writeRate int64) {
	if previous == nil || previous.Term != r.Term {
		return 0, 0
	}
	seconds := r.requestedAt.Sub(previous.requestedAt).Seconds()
	return int64(float64(r.ReadCount-min(r.ReadCount, previous.ReadCount)) / seconds), int64(float64(r.WriteCount-previous.WriteCount) / seconds)
}

func computeMeanLatency(totalSeconds float64, requestCount int64) time.Duration {
	if requestCount <= 0 {
		return 0
	}
	return time.Duration(totalSeconds / float64(requestCount) * float64(time.Second))
}

func (n *Node) buildReport() leaderReport {
	status := n.GetStatus()
	report := leaderReport{
		Term: status.Term, CommitIndex: status.CommitIndex, FailureTolerance: status.FailureTolerance, Members: status.Members,
		Archive: status.Archive, MaxClusterVersion: changeset.LatestFormat, UsedArchiveRoot: n.getArchiveMountCheck().GetUsedRoot(),
	}
	report.WriteCount, report.WriteSeconds = n.machine.Writer.GetLatencyTotals()
	report.ReadCount, report.ReadSeconds = n.traffic.GetReadTotals()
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
			report.requestedAt = requestedAt
			report.compareUsers(n.users.ComputeDigest(), n.leaderReport.Load())
			n.machine.SnapshotPacer.ObserveLatency(report.computeLatencies(n.leaderReport.Load()))
			n.machine.ObserveLeaderLoad(report.computeRates(n.leaderReport.Load()))
			n.leaderReport.Store(&report)
			n.router.ObserveCommit(report.CommitIndex)
			n.recordUsedArchiveRoot(&report)
			n.followArchive(report.Archive)
		}
	}
}

func (n *Node) fetchReport(ctx context.Context) (report leaderReport, err error) {
	if n.replicator.State().CanExecute {
		return n.buildReport(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.config.ElectionTimeout)
	defer cancel()
	err = n.router.SendReport(func(leader *forward.Client) (err error) {
		report, err = n.sendReport(ctx, leader)
		return err
	})
	return report, err
}

func (n *Node) sendReport(ctx context.Context, leader *forward.Client) (leaderReport, error) {
	status := n.GetStatus()
	return n.methods.report(ctx, leader, buildMemberReport(&status))
}

func (n *Node) answerReport(_ context.Context, origin *membership.Process, report api.MemberReport) (leaderReport, error) {
	n.memberReports.storeReport(origin.Incarnation(), report)
	return n.buildReport(), nil
}
