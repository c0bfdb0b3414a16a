package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/archiver"
	"quorate/internal/node/router"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

// archiveFlushTimeout is how long a stopping leader waits for its archive.
const archiveFlushTimeout = 3 * time.Second

// archiveManager connects the archiver to the node. It runs it while the node leads, keeps the entries that the
// archive lacks, and objects to a bootstrap or a rolled-back disk that the archive contradicts.
type archiveManager struct {
	*subsystems
	disks   *diskMonitor
	reports *reportExchange
	logAges *logAgeGuard

	archiver        *archiver.Archiver // It is nil without an archive.
	backlogProgress backlogProgress
	// entrySupplier is the member that last answered archiveSource.fetchEntries, or nil.
	entrySupplier atomic.Pointer[membership.Incarnation]
	// archiveVeto is like Node.bootstrapVeto, and ends once the archive permits a bootstrap.
	archiveVeto atomic.Pointer[string]
	// rollbackCheck is nil if the disk needs no comparison with the archive. rollbackVeto says what the log lacks.
	rollbackCheck *archiver.RollbackCheck
	rollbackVeto  atomic.Pointer[string]

	calls struct {
		readEntries           router.PeerCall[entryRange, []archive.Entry]
		getFirstRetainedIndex router.PeerCall[none, uint64]
	}
}

func (a *archiveManager) registerMethods() {
	a.calls.readEntries = router.RegisterPeerMethod(a.router, "read-entries", func(ctx context.Context, _ *membership.Process, request entryRange) ([]archive.Entry, error) {
		return a.readCommittedEntries(ctx, request)
	})
	a.calls.getFirstRetainedIndex = router.RegisterPeerMethod(a.router, "first-retained-index-v1", func(context.Context, *membership.Process, none) (uint64, error) {
		return a.getFirstRetainedIndex(), nil
	})
}

func (a *archiveManager) run(ctx context.Context) error {
	return runTasks(ctx, a.runArchiver, a.reviewArchiveVeto, a.runRollbackCheck)
}

func (a *archiveManager) findArchiveVeto(ctx context.Context) archiver.Veto {
	return archiver.FindBootstrapVeto(ctx, a.config.Archive, a.config.ClusterName, a.config.DiscardedClusterIDs)
}

// openArchiver precedes Run. An empty member may join its cluster at once, but creates none before it has read the archive.
func (a *archiveManager) openArchiver() error {
	if a.config.Archive.Archive == nil {
		new(archiver.Backlog).Open(a.config.DataDirectory, archiver.LogBase{}) // This deletes the file of an earlier process.
		return nil
	}
	options := a.config.Archive
	options.ReadClock = a.machine.GetClock().Now
	a.archiver = archiver.New(options, archiveSource{a}, a.config.Logger)
	a.archiver.Backlog.Open(a.config.DataDirectory, getLogBase(a.identity.Restored))
	a.loadUsedArchiveRoot()
	a.machine.RetainLogFrom(1)
	if a.identity.Restored.LastIndex > 0 {
		return a.openRollbackCheck()
	}
	if len(a.config.Join) > 0 {
		a.setArchiveVeto("It has not yet read its archive, so it objects to the bootstrap of an empty cluster.")
	} else if veto := a.findArchiveVeto(context.Background()); veto.Reason != "" {
		return errors.New("the node is empty. " + veto.Reason)
	}
	return nil
}

func getLogBase(restored raft.Restored) archiver.LogBase {
	return archiver.LogBase{
		ClusterID: restored.HardState.ClusterID.String(), Index: uint64(restored.Base.Index), Term: uint64(restored.Base.Term),
	}
}

func (a *archiveManager) setArchiveVeto(veto string) {
	a.archiveVeto.Store(&veto)
	a.replicator.SuspendBootstrap(veto != "")
}

func (a *archiveManager) getArchiveVeto() string {
	if veto := a.archiveVeto.Load(); veto != nil {
		return *veto
	}
	return ""
}

// reviewArchiveVeto reads the archive until it permits a bootstrap or the node has found its cluster.
func (a *archiveManager) reviewArchiveVeto(ctx context.Context) {
	for delay := time.Duration(0); a.getArchiveVeto() != "" && timeutil.Sleep(ctx, delay); delay = time.Second {
		veto := a.findArchiveVeto(ctx)
		if a.replicator.GetLogState().LastIndex > 0 || ctx.Err() != nil {
			return
		}
		if veto.Reason != "" && delay == 0 {
			a.config.Logger.Info("this node is empty and waits for its cluster", "detail", veto.Reason)
		}
		a.setArchiveVeto(veto.Reason)
		if veto.IsFinal {
			return
		}
	}
}

// runArchiver archives during each term that the node leads.
func (a *archiveManager) runArchiver(ctx context.Context) {
	if a.archiver == nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.maintainArchiveBacklog(ctx) })
	for fetchedTerm := raft.Term(0); ctx.Err() == nil; {
		state := a.replicator.State()
		// A process that is not a voter may be a clone, whose view lists the original's members.
		if state.Term != fetchedTerm && state.LatestView.Members.HasVoter(a.self.Incarnation()) {
			fetchedTerm = state.Term
			archiveSource{a}.fetchStatus(ctx)
		}
		if state.CanExecute && !a.machine.IsLegacy() {
			a.archiveTerm(ctx, state)
		}
		select {
		case <-state.Changed:
		case <-time.After(reportInterval):
		case <-ctx.Done():
		}
	}
}

func (a *archiveManager) archiveTerm(ctx context.Context, state *replicator.State) {
	a.machine.WaitForClockQuorum(ctx)
	timeline := state.LatestView.GetTimeline()
	leadership := archiver.Leadership{
		ClusterName: a.config.ClusterName, ClusterID: state.ClusterID.String(), Incarnation: a.self.Incarnation().String(), Term: uint64(state.Term),
		Timeline: archive.Timeline{ID: timeline.ID, StartIndex: timeline.StartIndex}, DiscardedClusterIDs: a.config.DiscardedClusterIDs,
	}
	for _, replacedID := range state.CommittedView.ReplacedIDs {
		leadership.FencedClusterIDs = append(leadership.FencedClusterIDs, replacedID.String())
	}
	leadership.Recoveries, leadership.RecoveryTimes = a.listRecoveries()
	if len(a.config.Join) == 0 {
		leadership.RestoredIndex = uint64(a.identity.Restored.LastIndex)
	}
	if a.identity.Restored.LastIndex == 0 && a.machine.HasAppliedOnlyChangesets() {
		leadership.EmptyAt = a.machine.GetClock().Now().Add(-time.Since(a.startTime))
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for current := state; current.IsLeader && current.Term == state.Term && ctx.Err() == nil; current = a.replicator.State() {
			select {
			case <-current.Changed:
			case <-ctx.Done():
			}
		}
	}()
	a.archiver.Lead(ctx, leadership)
}

// listRecoveries returns archiver.Leadership.Recoveries and RecoveryTimes, from the retained membership events.
func (a *archiveManager) listRecoveries() (recoveries map[string]archive.Entry, times []archive.Recovery) {
	recoveries = map[string]archive.Entry{}
	events, err := a.machine.ListHistory()
	if err != nil {
		a.config.Logger.Warn("reading the membership history failed", "error", err)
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

// flushArchive lets a leader that is about to stop archive its last writes.
func (a *archiveManager) flushArchive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, archiveFlushTimeout)
	defer cancel()
	for stopTime := a.machine.GetClock().Now(); a.archiver != nil && a.IsLeader() && a.archiver.GetStatus().CompleteUntil.Before(stopTime); {
		if !timeutil.Sleep(ctx, 10*time.Millisecond) {
			a.config.Logger.Warn("stopping before the archive is complete", "lag_seconds", a.archiver.GetStatus().LagSeconds)
			return
		}
	}
}

func (a *archiveManager) getArchiveStatus() *api.Archive {
	if a.archiver == nil {
		return nil
	}
	return new(a.archiver.GetStatus())
}

// followArchive makes every member keep the entries that the archive lacks, because any may lead next.
func (a *archiveManager) followArchive(reported *api.Archive) {
	if a.archiver == nil {
		return
	}
	if reported == nil {
		reported = a.getArchiveStatus()
		reported.Error = "the leader runs without --archive-url"
	}
	if !a.IsLeader() {
		a.archiver.AdoptStatus(*reported)
	}
	a.machine.RetainLogFrom(reported.ArchivedIndex)
	a.backlogProgress.hasReport.Store(true)
}

// FlushArchive is archiveManager.flushArchive.
func (n *Node) FlushArchive(ctx context.Context) { n.archives.flushArchive(ctx) }
