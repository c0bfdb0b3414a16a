package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/escrow"
	"quorate/internal/platform/timeutil"
)

// ErrRedemptionFinished is returned by Run once a node with an escrowed disk has stored the witnesses'
// verdict. The caller closes the node and opens it again at once.
var ErrRedemptionFinished = errors.New("the node must reopen after the verdict on its shutdown record")

// Depart withdraws the node from consensus before a graceful stop, and waits until it knows whether Run
// must write a shutdown record. That takes one round trip unless a voter is silent.
func (n *Node) Depart(ctx context.Context) {
	n.replicator.StartDeparture()
	for isFinished := false; !isFinished && timeutil.Sleep(ctx, 2*time.Millisecond); {
		_, isFinished = n.replicator.GetDepartureResult()
	}
}

// finishEscrow runs once nothing writes to the log. It stores the verdict that runErr reports, or the
// shutdown record that Depart decided on, and returns the error with which Run continues.
func (n *Node) finishEscrow(runErr error) error {
	if isRedeemed := errors.Is(runErr, escrow.ErrRedeemed); isRedeemed || errors.Is(runErr, escrow.ErrRefused) {
		n.config.Logger.Info("received the verdict on the shutdown record", "keeps_incarnation", isRedeemed, "reason", runErr)
		if err := n.identity.FinishRedemption(isRedeemed); err != nil {
			return fmt.Errorf("store the verdict on the shutdown record: %w", err)
		}
		return ErrRedemptionFinished
	}
	witnesses, _ := n.replicator.GetDepartureResult()
	if runErr != nil || witnesses == nil {
		return runErr
	}
	n.config.Logger.Warn("the cluster has no quorum until this node or a silent voter returns; writing a shutdown record, with which the disk may start on any host")
	if err := n.identity.WriteShutdownRecord(witnesses); err != nil {
		return fmt.Errorf("write the shutdown record: %w", err)
	}
	return nil
}
