package node

import (
	"context"
	"fmt"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/raft"
	"quorate/internal/node/archiver"
	"quorate/internal/platform/timeutil"
)

// openRollbackCheck precedes Run. A process without a row in its view may run on an old image, which only the
// archive can reveal. An ordinary restart keeps its row, and so skips the comparison.
func (a *archiveManager) openRollbackCheck() error {
	view := a.replicator.State().LatestView
	if a.config.AcceptDataLoss || view.Index == 0 || view.HasIncarnation(a.self.Incarnation()) {
		return nil
	}
	a.rollbackCheck = &archiver.RollbackCheck{Options: a.config.Archive, ClusterID: view.ClusterID.String()}
	a.replicator.RequireCommit(raft.UnknownCommit)
	if len(a.config.Join) > 0 {
		return nil
	}
	ctx := context.Background()
	if a.compareWithArchive(ctx); a.rollbackVeto.Load() != nil {
		timeutil.Sleep(ctx, a.rollbackCheck.GetInterval()) // The history of a clone's original advances meanwhile.
		a.compareWithArchive(ctx)
	}
	if veto := a.rollbackVeto.Load(); veto != nil {
		return fmt.Errorf("%w: %s", identity.ErrDataLoss, *veto)
	}
	a.rollbackCheck = nil
	return nil
}

// runRollbackCheck reads the archive until the process has had a leader.
func (a *archiveManager) runRollbackCheck(ctx context.Context) {
	defer a.rollbackVeto.Store(nil)
	for a.rollbackCheck != nil && ctx.Err() == nil && a.replicator.GetStatistics().LeaderChangeCount == 0 {
		a.compareWithArchive(ctx)
		timeutil.Sleep(ctx, a.rollbackCheck.GetInterval())
	}
}

// compareWithArchive updates the replica's required commit, and rollbackVeto. An unreadable archive proves
// no loss, and does not withdraw an earlier proof.
func (a *archiveManager) compareWithArchive(ctx context.Context) {
	end, err := a.rollbackCheck.ReadEnd(ctx)
	if err != nil && a.rollbackVeto.Load() != nil {
		return
	}
	if err != nil && ctx.Err() == nil {
		a.config.Logger.Warn("the archive is unreadable, so a rollback of the disks would go unnoticed", "error", err)
	}
	log := a.replicator.GetLogState()
	last, archived := raft.Position{Index: log.LastIndex, Term: log.LastTerm}, raft.Position{Index: raft.Index(end.Index), Term: raft.Term(end.Term)}
	a.replicator.RequireCommit(archived)
	if last.Reaches(archived) {
		if end.History != "" { // The archive shows that no later write existed.
			a.logAges.confirmLogAge()
		}
		a.rollbackVeto.Store(nil)
		return
	}
	evidence := fmt.Sprintf("has index %d of term %d, and this node's log ends at index %d of term %d", end.Index, end.Term, last.Index, last.Term)
	if end.IsSuccessor {
		evidence = "belongs to a cluster that replaced the one on this disk"
	}
	remedy := "stop the nodes and run `quorate recover --force` on the newest of these disks"
	if len(a.config.Join) == 0 {
		remedy = "start once with --accept-data-loss"
	}
	a.rollbackVeto.Store(new(fmt.Sprintf("The archive's history %s %s. Nothing is served without a disk that has those entries. If every disk "+
		"was rolled back, bring back the newer ones, restore the archive into an empty cluster, or %s.", end.History, evidence, remedy)))
}
