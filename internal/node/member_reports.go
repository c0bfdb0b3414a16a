package node

import (
	"maps"
	"sync"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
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
