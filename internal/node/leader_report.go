package node

import (
	"context"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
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

// reportExchange sends this node's report to the leader, and answers the reports of other members.
type reportExchange struct {
	*subsystems
	archives  *archiveManager
	getStatus func() api.Status
	calls     struct {
		report router.PeerCall[api.MemberReport, leaderReport]
	}
}

func (e *reportExchange) registerMethods() {
	e.calls.report = router.RegisterPeerMethod(e.router, "report", e.answerReport)
}

func (e *reportExchange) buildReport() leaderReport {
	status := e.getStatus()
	report := leaderReport{
		Term: status.Term, CommitIndex: status.CommitIndex, FailureTolerance: status.FailureTolerance, Members: status.Members,
		Archive: status.Archive, MaxClusterVersion: changeset.LatestFormat, UsedArchiveRoot: e.archives.getArchiveMountCheck().GetUsedRoot(),
	}
	report.WriteCount, report.WriteSeconds = e.machine.Writer.GetLatencyTotals()
	report.ReadCount, report.ReadSeconds = e.traffic.GetReadTotals()
	if e.replicator.State().CanExecute {
		report.UsersDigest = e.users.ComputeDigest()
	}
	return report
}

// run sends this node's catch-up progress to the leader and keeps the leader's answer,
// so that the status of any member describes the whole cluster without waiting for the network.
func (e *reportExchange) run(ctx context.Context) error {
	for timeutil.Sleep(ctx, reportInterval) {
		requestedAt := time.Now()
		if report, err := e.fetchReport(ctx); err == nil {
			report.requestedAt = requestedAt
			report.compareUsers(e.users.ComputeDigest(), e.leaderReport.Load())
			e.machine.SnapshotPacer.ObserveLatency(report.computeLatencies(e.leaderReport.Load()))
			e.machine.ObserveLeaderLoad(report.computeRates(e.leaderReport.Load()))
			e.leaderReport.Store(&report)
			e.router.ObserveCommit(report.CommitIndex)
			e.archives.recordUsedArchiveRoot(&report)
			e.archives.followArchive(report.Archive)
		}
	}
	return nil
}

func (e *reportExchange) fetchReport(ctx context.Context) (report leaderReport, err error) {
	if e.replicator.State().CanExecute {
		return e.buildReport(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*e.config.ElectionTimeout)
	defer cancel()
	err = e.router.SendReport(func(leader *forward.Client) (err error) {
		report, err = e.sendReport(ctx, leader, none{})
		return err
	})
	return report, err
}

func (e *reportExchange) sendReport(ctx context.Context, leader *forward.Client, _ none) (leaderReport, error) {
	status := e.getStatus()
	return e.calls.report(ctx, leader, buildMemberReport(&status))
}

func (e *reportExchange) answerReport(_ context.Context, origin *membership.Process, report api.MemberReport) (leaderReport, error) {
	e.memberReports.storeReport(origin.Incarnation(), report)
	return e.buildReport(), nil
}
