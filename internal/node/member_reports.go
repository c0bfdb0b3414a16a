package node

import (
	"maps"
	"sync"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/storage/changeset"
)

const reportLifetime = 8 * reportInterval

type receivedReport struct {
	api.MemberReport
	receivedAt time.Time
}

// memberReports holds what the members have recently told this node, as their leader, about themselves.
type memberReports struct {
	mutex   sync.Mutex
	reports map[membership.Incarnation]receivedReport
	// leadingSince is when isAwaitingVoters first found that this node leads in leadingTerm.
	leadingSince time.Time
	leadingTerm  raft.Term
}

func (r *memberReports) storeReport(incarnation membership.Incarnation, report api.MemberReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil {
		r.reports = map[membership.Incarnation]receivedReport{}
	}
	r.reports[incarnation] = receivedReport{report, time.Now()}
}

// getReport returns the zero report for an incarnation that has sent none.
func (r *memberReports) getReport(incarnation membership.Incarnation) api.MemberReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reports[incarnation].MemberReport
}

// isAwaitingVoters reports whether this node does not lead, or has led for less than reportLifetime and
// lacks the report or the answer of another voter. A report can remain from an earlier term.
func (r *memberReports) isAwaitingVoters(status *replica.Status, self membership.Incarnation) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !status.IsLeader {
		return true
	}
	if status.Term != r.leadingTerm {
		r.leadingSince, r.leadingTerm = time.Now(), status.Term
	}
	for _, member := range status.Members {
		_, hasReport := r.reports[member.Incarnation]
		if (!hasReport || !member.IsReachable) && member.Role == membership.RoleVoter && member.Incarnation != self {
			return time.Since(r.leadingSince) < reportLifetime
		}
	}
	return false
}

func (r *memberReports) deleteExpiredReports() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.reports, func(_ membership.Incarnation, report receivedReport) bool {
		return time.Since(report.receivedAt) > reportLifetime
	})
}

func (r *memberReports) isAnyLearnerGaining() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, report := range r.reports {
		if report.CatchUp != nil && report.CatchUp.SecondsLeft > 0 {
			return true
		}
	}
	return false
}

func buildMemberReport(status *api.Status) api.MemberReport {
	return api.MemberReport{
		Version: status.Version, MaxClusterVersion: changeset.LatestFormat, Disk: status.Disk, CatchUp: status.CatchUp,
		ClientTraffic: status.ClientTraffic,
	}
}
