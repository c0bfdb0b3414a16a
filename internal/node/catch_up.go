package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/timeutil"
)

const (
	sampleInterval = time.Second
	reportLifetime = 8 * reportInterval
)

type catchUpReport struct {
	progress   *api.CatchUp
	receivedAt time.Time
}

// catchUpTracker holds this node's replay rates and, on the leader, the progress that learners report.
type catchUpTracker struct {
	mutex sync.Mutex
	// Entries per second in the last sample: applied, and by which the lag shrank.
	applyRate, gainRate float64
	reports             map[membership.Incarnation]catchUpReport
}

func (t *catchUpTracker) storeReport(incarnation membership.Incarnation, progress *api.CatchUp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reports == nil {
		t.reports = map[membership.Incarnation]catchUpReport{}
	}
	t.reports[incarnation] = catchUpReport{progress, time.Now()}
}

func (t *catchUpTracker) getReport(incarnation membership.Incarnation) *api.CatchUp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reports[incarnation].progress
}

func (t *catchUpTracker) isAnyLearnerGaining() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, report := range t.reports {
		if report.progress != nil && report.progress.SecondsLeft > 0 {
			return true
		}
	}
	return false
}

func (t *catchUpTracker) addSample(previous, current *api.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reports, func(_ membership.Incarnation, report catchUpReport) bool {
		return time.Since(report.receivedAt) > reportLifetime
	})
	if current.SnapshotCount != previous.SnapshotCount {
		return
	}
	seconds := current.UptimeSeconds - previous.UptimeSeconds
	t.applyRate = (float64(current.AppliedIndex) - float64(previous.AppliedIndex)) / seconds
	t.gainRate = t.applyRate - (float64(findClusterIndex(current))-float64(findClusterIndex(previous)))/seconds
}

// findClusterIndex returns the highest index that status knows to be committed.
func findClusterIndex(status *api.Status) uint64 {
	index := status.CommitIndex
	for _, member := range status.Members {
		index = max(index, member.AppliedIndex)
	}
	return index
}

// sampleProgress turns counters into the rates of the status.
func (n *Node) sampleProgress(ctx context.Context) {
	for previous := n.GetStatus(); timeutil.Sleep(ctx, sampleInterval); {
		current := n.GetStatus()
		n.catchUp.addSample(&previous, &current)
		n.traffic.reads.summarize(current.UptimeSeconds - previous.UptimeSeconds)
		n.traffic.writes.summarize(current.UptimeSeconds - previous.UptimeSeconds)
		previous = current
	}
}

// describeCatchUp returns nil unless this node is catching up or is a learner.
func (n *Node) describeCatchUp(local *replica.Status, status *api.Status) *api.CatchUp {
	if progress := n.machine.GetSnapshotProgress(); progress != nil {
		return progress
	}
	progress := &api.CatchUp{Completed: status.AppliedIndex, Total: findClusterIndex(status)}
	n.catchUp.mutex.Lock()
	defer n.catchUp.mutex.Unlock()
	progress.RatePerSecond = n.catchUp.applyRate
	switch {
	case local.IsReady || local.IsLeader || local.Leader == nil || !local.MatchesRow:
		return nil
	case local.Phase == replica.PhaseStandby:
		progress.Phase = api.PhaseStandby
	case local.IsCaughtUp:
		progress.Phase = api.PhaseStabilizing
	case n.catchUp.gainRate > 0:
		progress.Phase, progress.SecondsLeft = api.PhaseReplay, float64(progress.Total-progress.Completed)/n.catchUp.gainRate
	default:
		progress.Phase, progress.SecondsLeft = api.PhaseReplay, -1
	}
	return progress
}
