package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/archiver"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

// archiveFlushTimeout is how long a stopping leader waits for its archive.
const archiveFlushTimeout = 3 * time.Second

func (n *Node) findArchiveVeto(ctx context.Context) archiver.Veto {
	return archiver.FindBootstrapVeto(ctx, n.config.Archive, n.config.ClusterName, n.config.DiscardedClusterIDs)
}

// openArchiver precedes Run. An empty member may join its cluster at once, but creates none before it has read the archive.
func (n *Node) openArchiver() error {
	if n.config.Archive.Archive == nil {
		new(archiver.Backlog).Open(n.config.DataDirectory, archiver.LogBase{}) // This deletes the file of an earlier process.
		return nil
	}
	n.archiver = archiver.New(n.config.Archive, archiveSource{n}, n.config.Logger)
	n.archiver.Backlog.Open(n.config.DataDirectory, getLogBase(n.identity.Restored))
	progressName := fmt.Sprintf("%016x.archive-progress-1", xxh3.HashString(n.config.ClusterName+"/"+string(n.self.NodeID)))
	n.archiver.Progress.Open(filepath.Join(n.config.RuntimeDirectory, progressName), n.Incarnation())
	n.loadUsedArchiveRoot()
	n.machine.RetainLogFrom(1)
	if n.identity.Restored.LastIndex > 0 {
		return n.openRollbackCheck()
	}
	if len(n.config.Join) > 0 {
		n.setArchiveVeto("It has not yet read its archive, so it objects to the bootstrap of an empty cluster.")
	} else if veto := n.findArchiveVeto(context.Background()); veto.Reason != "" {
		return errors.New("the node is empty. " + veto.Reason)
	}
	return nil
}

func getLogBase(restored raft.Restored) archiver.LogBase {
	return archiver.LogBase{
		ClusterID: restored.HardState.ClusterID.String(), Index: uint64(restored.Base.Index), Term: uint64(restored.Base.Term),
	}
}

func (n *Node) setArchiveVeto(veto string) {
	n.archiveVeto.Store(&veto)
	n.replicator.SuspendBootstrap(veto != "")
}

func (n *Node) getArchiveVeto() string {
	if veto := n.archiveVeto.Load(); veto != nil {
		return *veto
	}
	return ""
}

// reviewArchiveVeto reads the archive until it permits a bootstrap or the node has found its cluster.
func (n *Node) reviewArchiveVeto(ctx context.Context) {
	for delay := time.Duration(0); n.getArchiveVeto() != "" && timeutil.Sleep(ctx, delay); delay = time.Second {
		veto := n.findArchiveVeto(ctx)
		if n.replicator.GetLogState().LastIndex > 0 || ctx.Err() != nil {
			return
		}
		if veto.Reason != "" && delay == 0 {
			n.config.Logger.Info("this node is empty and waits for its cluster", "detail", veto.Reason)
		}
		n.setArchiveVeto(veto.Reason)
		if veto.IsFinal {
			return
		}
	}
}

// runArchiver archives during each term that the node leads.
func (n *Node) runArchiver(ctx context.Context) {
	if n.archiver == nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { n.maintainArchiveBacklog(ctx) })
	for fetchedTerm := raft.Term(0); ctx.Err() == nil; {
		state := n.replicator.State()
		// A process that is not a voter may be a clone, whose view lists the original's members.
		if state.Term != fetchedTerm && state.LatestView.Members.HasVoter(n.self.Incarnation()) {
			fetchedTerm = state.Term
			archiveSource{n}.fetchStatus(ctx)
		}
		if state.CanExecute && !n.machine.IsLegacy() {
			n.archiveTerm(ctx, state)
		}
		select {
		case <-state.Changed:
		case <-time.After(reportInterval):
		case <-ctx.Done():
		}
	}
}

func (n *Node) archiveTerm(ctx context.Context, state *replicator.State) {
	leadership := archiver.Leadership{
		ClusterName: n.config.ClusterName, ClusterID: state.ClusterID.String(), Incarnation: n.self.Incarnation().String(), Term: uint64(state.Term),
		DiscardedClusterIDs: n.config.DiscardedClusterIDs,
	}
	leadership.Recoveries, leadership.RecoveryTimes = n.listRecoveries()
	if len(n.config.Join) == 0 {
		leadership.RestoredIndex = uint64(n.identity.Restored.LastIndex)
	}
	if n.identity.Restored.LastIndex == 0 && n.machine.HasAppliedOnlyChangesets() {
		leadership.EmptyAt = n.startTime
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for current := state; current.IsLeader && current.Term == state.Term && ctx.Err() == nil; current = n.replicator.State() {
			select {
			case <-current.Changed:
			case <-ctx.Done():
			}
		}
	}()
	n.archiver.Lead(ctx, leadership)
}

// listRecoveries returns archiver.Leadership.Recoveries and RecoveryTimes, from the retained membership events.
func (n *Node) listRecoveries() (recoveries map[string]archive.Entry, times []archive.Recovery) {
	recoveries = map[string]archive.Entry{}
	events, err := n.machine.ListHistory()
	if err != nil {
		n.config.Logger.Warn("reading the membership history failed", "error", err)
	}
	for _, event := range events {
		if clusterID, lastTerm, isRecovery := replica.ParseRecoveryReason(event.Reason); isRecovery {
			recoveries[clusterID] = archive.Entry{Index: event.Index, Term: uint64(lastTerm)}
			// A recovery has an event for each member, and a repeated command has the same index.
			times = slices.DeleteFunc(times, func(earlier archive.Recovery) bool { return earlier.Index == event.Index })
			times = append(times, archive.Recovery{Index: event.Index, Time: event.Time})
		}
	}
	return recoveries, times
}

// FlushArchive lets a leader that is about to stop archive its last writes.
func (n *Node) FlushArchive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, archiveFlushTimeout)
	defer cancel()
	for stopTime := time.Now(); n.archiver != nil && n.IsLeader() && n.archiver.GetStatus().CompleteUntil.Before(stopTime); {
		if !timeutil.Sleep(ctx, 10*time.Millisecond) {
			n.config.Logger.Warn("stopping before the archive is complete", "lag_seconds", n.archiver.GetStatus().LagSeconds)
			return
		}
	}
}

func (n *Node) getArchiveStatus() *api.Archive {
	if n.archiver == nil {
		return nil
	}
	return new(n.archiver.GetStatus())
}

// followArchive makes every member keep the entries that the archive lacks, because any may lead next.
func (n *Node) followArchive(reported *api.Archive) {
	if n.archiver == nil {
		return
	}
	if reported == nil {
		reported = n.getArchiveStatus()
		reported.Error = "the leader runs without --archive-url"
	}
	if !n.IsLeader() {
		n.archiver.AdoptStatus(*reported)
	}
	n.machine.RetainLogFrom(reported.ArchivedIndex)
	n.backlogProgress.hasReport.Store(true)
	if err := n.archiver.Progress.StoreStatus(n.archiver.GetStatus()); err != nil {
		n.config.Logger.Warn("storing the progress of the archive failed", "error", err)
	}
}
