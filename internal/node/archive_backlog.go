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
func (n *Node) awaitsArchiveBacklog() bool {
	if n.archiver == nil || len(n.config.Join) == 0 || n.backlogProgress.isFinished.Load() {
		return false
	}
	archivedIndex, baseIndex := n.archiver.GetStatus().ArchivedIndex, uint64(n.replicator.GetLogState().BaseIndex)
	return baseIndex > 0 && (!n.backlogProgress.hasReport.Load() || archivedIndex <= baseIndex)
}

// maintainArchiveBacklog copies from other members the entries that the archive lacks and that this node
// skipped with a snapshot. Otherwise, replacing every node during an outage of the archive would lose them.
func (n *Node) maintainArchiveBacklog(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		isBacklogKnown := n.backlogProgress.hasReport.Load() && n.replicator.State().IsCaughtUp
		err := n.fillArchiveBacklog(ctx)
		if isBacklogKnown {
			n.backlogProgress.recordCopy(err)
		}
		if err != nil && timeutil.Sleep(ctx, backlogRetryDelay) && !errors.Is(err, archiver.ErrCompacted) {
			n.config.Logger.Warn("copying the entries that the archive lacks failed", "error", err)
		}
	}
}

// getFirstRetainedIndex returns the lowest index in this node's backlog or log.
func (n *Node) getFirstRetainedIndex() uint64 {
	firstIndex := uint64(n.replicator.GetLogState().BaseIndex) + 1
	if n.archiver == nil {
		return firstIndex
	}
	return min(firstIndex, cmp.Or(n.archiver.Backlog.GetFirstIndex(), firstIndex))
}

// findFirstRetainedIndex returns the lowest getFirstRetainedIndex of the members that answer.
func (n *Node) findFirstRetainedIndex(ctx context.Context) uint64 {
	lowestIndex := n.getFirstRetainedIndex()
	for _, member := range n.replicator.State().CommittedView.Members {
		// A learner that waits for its snapshot has an empty log, which starts at index 1.
		if member.Role != membership.RoleVoter || member.Incarnation == n.self.Incarnation() {
			continue
		}
		if firstIndex, err := callMember(ctx, n, member, n.methods.getFirstRetainedIndex, none{}); err == nil {
			lowestIndex = min(lowestIndex, firstIndex)
		}
	}
	return lowestIndex
}

func (n *Node) fillArchiveBacklog(ctx context.Context) error {
	backlog := &n.archiver.Backlog
	for {
		state := n.replicator.GetLogState()
		archivedIndex, baseIndex := n.archiver.GetStatus().ArchivedIndex, uint64(state.BaseIndex)
		headroomBytes := n.disk.Load().HeadroomBytes
		if !n.backlogProgress.hasReport.Load() && headroomBytes > 0 {
			return nil
		}
		backlog.ClearIfStale(state.ClusterID.String(), baseIndex)
		// A new leader compares the last archived entry, so that one is needed too.
		if archivedIndex > baseIndex || headroomBytes <= 0 {
			backlog.Clear()
			return nil
		}
		lastIndex, sizeBytes := backlog.GetExtent()
		if lastIndex >= baseIndex || sizeBytes >= min(n.config.Tuning.MaxLogBytes, headroomBytes) {
			return nil
		}
		firstIndex := max(archivedIndex, lastIndex+1)
		if archivedIndex == 0 && lastIndex == 0 { // Every process started during the outage, so the archive may lack any entry.
			if firstIndex = n.findFirstRetainedIndex(ctx); firstIndex > baseIndex {
				return archiver.ErrCompacted
			}
		}
		entries, err := archiveSource{n}.ReadEntries(ctx, firstIndex, baseIndex, backlogBatchBytes)
		if err != nil {
			return err
		}
		if err := backlog.AppendEntries(state.ClusterID.String(), entries); err != nil {
			return err
		}
	}
}
