package node

import (
	"context"
	"sync"
	"time"

	"quorate/api"
	"quorate/internal/consensus/replica"
	"quorate/internal/node/traffic"
	"quorate/internal/platform/timeutil"
)

// catchUpTracker holds this node's replay rates.
type catchUpTracker struct {
	mutex sync.Mutex
	// Entries per second in the last sample: applied, and by which the lag shrank.
	applyRate, gainRate float64
}

func (t *catchUpTracker) addSample(previous, current *api.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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
	for previous := n.GetStatus(); timeutil.Sleep(ctx, traffic.SampleInterval); {
		n.memberReports.deleteExpiredReports()
		current := n.GetStatus()
		n.catchUp.addSample(&previous, &current)
		current.ClientTraffic = n.traffic.Summarize(current.UptimeSeconds - previous.UptimeSeconds).Client
		n.statusHistory.AddStatus(&current, time.Now())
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
	case local.IsReady || local.IsLeader || local.Leader == nil || !local.IsMember:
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
