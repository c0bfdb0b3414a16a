package node

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/raft"
	"quorate/internal/node/archiver"
	"quorate/internal/platform/timeutil"
)

// openRollbackCheck precedes Run. A process without a row in its view may run on an old image, which only the
// archive can reveal. An ordinary restart keeps its row, and so never waits for the archive.
func (n *Node) openRollbackCheck() error {
	view := n.replicator.State().LatestView
	if n.config.AcceptDataLoss || view.Index == 0 || view.HasIncarnation(n.self.Incarnation()) {
		return nil
	}
	n.rollbackCheck = &archiver.RollbackCheck{Options: n.config.Archive, ClusterID: view.ClusterID.String()}
	n.replicator.RequireCommit(raft.UnknownCommit)
	if len(n.config.Join) > 0 {
		return nil
	}
	ctx := context.Background()
	if n.compareWithArchive(ctx); n.rollbackVeto.Load() != nil {
		timeutil.Sleep(ctx, n.rollbackCheck.GetInterval()) // The history of a clone's original advances meanwhile.
		n.compareWithArchive(ctx)
	}
	if veto := n.rollbackVeto.Load(); veto != nil {
		return errors.Join(fmt.Errorf("%w: %s", identity.ErrDataLoss, *veto), n.identity.WithdrawNewToken())
	}
	n.rollbackCheck = nil
	return nil
}

// runRollbackCheck reads the archive until the process has had a leader.
func (n *Node) runRollbackCheck(ctx context.Context) {
	defer n.rollbackVeto.Store(nil)
	for n.rollbackCheck != nil && ctx.Err() == nil && n.replicator.GetStatistics().LeaderChangeCount == 0 {
		n.compareWithArchive(ctx)
		timeutil.Sleep(ctx, n.rollbackCheck.GetInterval())
	}
}

// compareWithArchive updates the replica's required commit, and rollbackVeto. An unreadable archive proves
// no loss, and does not withdraw an earlier proof.
func (n *Node) compareWithArchive(ctx context.Context) {
	end, err := n.rollbackCheck.ReadEnd(ctx)
	if err != nil && n.rollbackVeto.Load() != nil {
		return
	}
	if err != nil && ctx.Err() == nil {
		n.config.Logger.Warn("the archive is unreadable, so a rollback of the disks would go unnoticed", "error", err)
	}
	log := n.replicator.GetLogState()
	last, archived := raft.Position{Index: log.LastIndex, Term: log.LastTerm}, raft.Position{Index: raft.Index(end.Index), Term: raft.Term(end.Term)}
	n.replicator.RequireCommit(archived)
	if last.Reaches(archived) {
		n.rollbackVeto.Store(nil)
		return
	}
	evidence := fmt.Sprintf("has index %d of term %d, and this node's log ends at index %d of term %d", end.Index, end.Term, last.Index, last.Term)
	if end.IsSuccessor {
		evidence = "belongs to a cluster that replaced the one on this disk"
	}
	remedy := "stop the nodes and run `quorate recover --force` on the newest of these disks"
	if len(n.config.Join) == 0 {
		remedy = "start once with --accept-data-loss"
	}
	n.rollbackVeto.Store(new(fmt.Sprintf("The archive's history %s %s. Nothing is served without a disk that has those entries. If every disk "+
		"was rolled back, bring back the newer ones, restore the archive into an empty cluster, or %s.", end.History, evidence, remedy)))
}
