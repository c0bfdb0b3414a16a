package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/timeutil"
)

// ErrRedemptionFinished is returned by Run once a node with a sealed disk has stored the witnesses'
// verdict. The caller closes the node and opens it again at once.
var ErrRedemptionFinished = errors.New("the node must reopen after the verdict on its seal")

// Depart withdraws the node from consensus before a graceful stop, and waits until it knows whether Run
// must seal the disk. That takes one round trip unless a voter is silent.
func (n *Node) Depart(ctx context.Context) {
	n.replicator.Update(func(core *replica.Replica) { core.StartDeparture() })
	for isFinished := false; !isFinished && timeutil.Sleep(ctx, 2*time.Millisecond); {
		n.replicator.Update(func(core *replica.Replica) { _, isFinished = core.DepartureResult() })
	}
}

// finishEscrow runs once nothing writes to the log. It stores the verdict that runErr reports, or the
// seal that Depart decided on, and returns the error with which Run continues.
func (n *Node) finishEscrow(runErr error) error {
	if isRedeemed := errors.Is(runErr, raft.ErrSealRedeemed); isRedeemed || errors.Is(runErr, raft.ErrSealRefused) {
		n.config.Logger.Info("received the verdict on the seal", "keeps_incarnation", isRedeemed, "reason", runErr)
		if err := n.identity.FinishRedemption(isRedeemed); err != nil {
			return fmt.Errorf("store the verdict on the seal: %w", err)
		}
		return ErrRedemptionFinished
	}
	var witnesses []raft.WitnessID
	n.replicator.Update(func(core *replica.Replica) { witnesses, _ = core.DepartureResult() })
	if runErr != nil || witnesses == nil {
		return runErr
	}
	n.config.Logger.Warn("the cluster has no quorum until this node or a silent voter returns; sealing the disk, which may start on any host")
	if err := n.identity.Seal(witnesses); err != nil {
		return fmt.Errorf("seal the data directory: %w", err)
	}
	return nil
}
