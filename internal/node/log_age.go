package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/changeset"
)

// DefaultMaxColdStartAge is the default of Config.MaxColdStartAge.
const DefaultMaxColdStartAge = time.Hour

const (
	maxTimeRecordInterval = time.Minute
	// timeRecordsPerAge keeps the last record of a running cluster well within a shorter Config.MaxColdStartAge.
	timeRecordsPerAge = 10
	// resumeTimeout allows for the probes, the election and the membership change of a cold start.
	resumeTimeout = 5 * time.Second
)

// logAgeGuard keeps the time in the log, and keeps a cold start from old disk images waiting for an operator.
type logAgeGuard struct {
	*subsystems
	// oldLogTime is the last time in the log while its age needs a confirmation, and otherwise nil.
	oldLogTime atomic.Pointer[time.Time]
}

// judgeLogAge precedes Run.
func (g *logAgeGuard) judgeLogAge() {
	view := g.replicator.State().LatestView
	lastTime, format := g.readLastTime(g.identity.Restored.Base.Index, g.identity.Restored.LastIndex)
	g.machine.GetClock().ObserveCommit(lastTime.UnixMilli())
	if view.Index == 0 || !view.NeedsRelease060() && max(format, g.machine.GetClusterVersion()) < changeset.Format060 {
		return // An earlier release recorded no time while it was idle.
	}
	g.replicator.EnableTimelines()
	if view.ChangedAt.After(lastTime) {
		lastTime = view.ChangedAt
	}
	isExempt := len(g.config.Join) == 0 || g.config.BootstrapExpect > 0 || g.config.MaxColdStartAge == 0
	if isExempt || time.Since(lastTime) <= g.config.MaxColdStartAge {
		g.confirmLogAge()
		return
	}
	g.oldLogTime.Store(&lastTime)
	g.replicator.SetLogAge(raft.LogAgeOld)
}

// readLastTime returns the time of the last entry that has one, or zero, and the cluster version that this entry proves.
func (g *logAgeGuard) readLastTime(baseIndex, lastIndex raft.Index) (_ time.Time, clusterVersion uint64) {
	for index := lastIndex; index > baseIndex; index-- {
		entries, err := g.identity.ReadEntries(index, index, 0)
		if err != nil { // Applying the entry reports the damage.
			break
		}
		if recorded, isRecord := entries[0].ParseTimeRecord(); isRecord {
			return recorded, changeset.Format060
		}
		if entries[0].Kind == raft.EntryCommand {
			header, _, _ := changeset.SplitEntry(entries[0].Data) // An entry of release 0.2.0 shows no version.
			return time.UnixMilli(header.UnixMilliseconds), header.Format
		}
	}
	return time.Time{}, 0
}

func (g *logAgeGuard) confirmLogAge() {
	g.oldLogTime.Store(nil)
	g.replicator.SetLogAge(raft.LogAgeConfirmed)
}

// run makes an idle leader record the time. The changesets of a busy one have it.
func (g *logAgeGuard) run(ctx context.Context) error {
	interval := maxTimeRecordInterval
	if g.config.MaxColdStartAge > 0 {
		interval = min(interval, g.config.MaxColdStartAge/timeRecordsPerAge)
	}
	lastIndex, changedAt := raft.Index(0), time.Now()
	for len(g.config.Join) > 0 && timeutil.Sleep(ctx, min(interval, reportInterval)) {
		state := g.replicator.GetLogState()
		if state.IsCaughtUp {
			g.oldLogTime.Store(nil)
		}
		if !g.UsesRelease060() {
			continue
		}
		g.replicator.EnableTimelines()
		if state.LastIndex != lastIndex {
			lastIndex, changedAt = state.LastIndex, time.Now()
		} else if time.Since(changedAt) >= interval {
			g.replicator.ProposeTimeRecord()
		}
	}
	return nil
}

// explainWait returns the sentences that a status needs while the age of the log may delay a cold start, or "".
func (g *logAgeGuard) explainWait(local *replica.Status) string {
	lastTime := g.oldLogTime.Load()
	if lastTime == nil || local.Leader != nil || local.Phase == replica.PhaseFenced {
		return ""
	}
	return fmt.Sprintf(" Its log ends at %s, so this disk could be an old image, and a cold start from such disks waits for an operator. "+
		"If the cluster has accepted no write since then, run `quorate resume`.", archive.FormatTime(*lastTime))
}

// resumeCluster accepts the age of the logs until this process exits, and waits for the cold start.
func (n *Node) resumeCluster(ctx context.Context) error {
	n.logAges.confirmLogAge()
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	for n.replicator.State().Leader == nil {
		if !timeutil.Sleep(ctx, changePollInterval) {
			return query.NewError(query.ClassUnavailable, "the age of the logs is accepted, but the cluster has no leader yet. %s", n.GetStatus().Reason)
		}
	}
	return nil
}
