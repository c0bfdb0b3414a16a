package node

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/archiver"
	"quorate/internal/platform/timeutil"
)

const (
	backlogBatchBytes = 4 << 20
	backlogRetryDelay = time.Second
	// maxBacklogFailureCount bounds the failed copies for which readiness waits, because a silent member may be dead.
	maxBacklogFailureCount = 3
)

// backlogProgress describes the first copy of the backlog after a start.
type backlogProgress struct {
	// hasReport is set once the node knows how far the leader has archived.
	hasReport atomic.Bool
	// isFinished is set once a caught-up node with a report has copied what it can.
	isFinished   atomic.Bool
	failureCount int
}

// recordCopy takes the result of fillArchiveBacklog on a caught-up node with a report. Only one goroutine may call it.
func (p *backlogProgress) recordCopy(err error) {
	isTransient := err != nil && (!errors.Is(err, archiver.ErrCompacted) || errors.Is(err, archiver.ErrMemberSilent))
	if isTransient {
		p.failureCount++
	}
	if !isTransient || p.failureCount >= maxBacklogFailureCount {
		p.isFinished.Store(true)
	}
}

// awaitsArchiveBacklog reports whether entries that the archive lacks could be lost if the operator
// restarted or replaced the next node now.
func (a *archiveManager) awaitsArchiveBacklog() bool {
	if a.archiver == nil || len(a.config.Join) == 0 || a.backlogProgress.isFinished.Load() {
		return false
	}
	archivedIndex, baseIndex := a.archiver.GetStatus().ArchivedIndex, uint64(a.replicator.GetLogState().BaseIndex)
	return baseIndex > 0 && (!a.backlogProgress.hasReport.Load() || archivedIndex <= baseIndex)
}

// maintainArchiveBacklog copies from other members the entries that the archive lacks and that this node
// skipped with a snapshot. Otherwise, replacing every node during an outage of the archive would lose them.
func (a *archiveManager) maintainArchiveBacklog(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		isBacklogKnown := a.backlogProgress.hasReport.Load() && a.replicator.State().IsCaughtUp
		err := a.fillArchiveBacklog(ctx)
		if isBacklogKnown {
			a.backlogProgress.recordCopy(err)
		}
		if err != nil && timeutil.Sleep(ctx, backlogRetryDelay) && !errors.Is(err, archiver.ErrCompacted) {
			a.config.Logger.Warn("copying the entries that the archive lacks failed", "error", err)
		}
	}
}

// getFirstRetainedIndex returns the lowest index in this node's backlog or log.
func (a *archiveManager) getFirstRetainedIndex() uint64 {
	firstIndex := uint64(a.replicator.GetLogState().BaseIndex) + 1
	if a.archiver == nil {
		return firstIndex
	}
	return min(firstIndex, cmp.Or(a.archiver.Backlog.GetFirstIndex(), firstIndex))
}

// findFirstRetainedIndex returns the lowest getFirstRetainedIndex of the members that answer.
func (a *archiveManager) findFirstRetainedIndex(ctx context.Context) uint64 {
	lowestIndex := a.getFirstRetainedIndex()
	for _, member := range a.replicator.State().CommittedView.Members {
		// A learner that waits for its snapshot has an empty log, which starts at index 1.
		if member.Role != membership.RoleVoter || member.Incarnation == a.self.Incarnation() {
			continue
		}
		if firstIndex, err := callMember(ctx, a.subsystems, member, a.calls.getFirstRetainedIndex, none{}); err == nil {
			lowestIndex = min(lowestIndex, firstIndex)
		}
	}
	return lowestIndex
}

func (a *archiveManager) fillArchiveBacklog(ctx context.Context) error {
	backlog := &a.archiver.Backlog
	for {
		state := a.replicator.GetLogState()
		archivedIndex, baseIndex := a.archiver.GetStatus().ArchivedIndex, uint64(state.BaseIndex)
		headroomBytes := a.disks.status.Load().HeadroomBytes
		if !a.backlogProgress.hasReport.Load() && headroomBytes > 0 {
			return nil
		}
		backlog.ClearIfStale(state.ClusterID.String(), baseIndex)
		// A new leader compares the last archived entry, so that one is needed too.
		if archivedIndex > baseIndex || headroomBytes <= 0 {
			backlog.Clear()
			return nil
		}
		lastIndex, sizeBytes := backlog.GetExtent()
		if lastIndex >= baseIndex || sizeBytes >= min(a.config.Tuning.MaxLogBytes, headroomBytes) {
			return nil
		}
		firstIndex := max(archivedIndex, lastIndex+1)
		if archivedIndex == 0 && lastIndex == 0 { // Every process started during the outage, so the archive may lack any entry.
			if firstIndex = a.findFirstRetainedIndex(ctx); firstIndex > baseIndex {
				return archiver.ErrCompacted
			}
		}
		entries, err := archiveSource{a}.ReadEntries(ctx, firstIndex, baseIndex, backlogBatchBytes)
		if err != nil {
			return err
		}
		if err := backlog.AppendEntries(state.ClusterID.String(), entries); err != nil {
			return err
		}
	}
}
