package statemachine

import (
	"context"
	"errors"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/pipeline"
	"quorate/internal/platform/scheduler"
	"quorate/internal/sql/writer"
)

// proposer is the task that encodes the writer's batches and appends them to the log, so that the
// writer can execute the next batch meanwhile.
type proposer struct {
	batches <-chan *writer.Batch
	cancel  context.CancelFunc
	// done is closed when the term has ended or the writer or the proposer has failed.
	done    chan struct{}
	failure error
}

func (d *localDatabase) StartExecution(term raft.Term) error {
	batches, err := d.machine.Jobs.Start()
	if err != nil {
		return err
	}
	d.machine.options.Logger.Debug("writer started")
	ctx, cancel := context.WithCancel(context.Background())
	d.proposer = proposer{batches: batches, cancel: cancel, done: make(chan struct{})}
	go scheduler.Run(scheduler.PriorityPeer, func() {
		defer close(d.proposer.done)
		if err := d.machine.proposeBatches(scheduler.WrapContext(ctx), term, batches); !errors.Is(err, replicator.ErrNotServing) {
			d.proposer.failure = err
		}
	})
	return nil
}

func (d *localDatabase) StopExecution() error {
	d.proposer.cancel()
	err := d.machine.Writer.Stop()
	<-d.proposer.done
	for batch := range d.proposer.batches {
		batch.Finish(0, pipeline.ErrNotCommitted)
	}
	err = errors.Join(err, d.proposer.failure)
	d.proposer = proposer{}
	return err
}

func (m *Machine) proposeBatches(ctx context.Context, term raft.Term, batches <-chan *writer.Batch) error {
	encoder := m.newEncoder()
	propose := func(entry []byte) error { return m.replicator.Propose(ctx, term, entry) }
	for isFirst := true; ; isFirst = false {
		batch, isOpen, _ := scheduler.Receive(context.Background(), batches, &m.Writer.BatchSealed) // The context never ends.
		if !isOpen {
			return nil
		}
		if isFirst {
			m.options.Logger.Debug("first batch sealed")
		}
		header := m.pipeline.Seal(batch)
		header.Format, header.IsVerification, header.UnixMilliseconds = m.chooseEntryFormat(term), batch.IsVerification, m.stampCommit(ctx, isFirst)
		if err := encoder.Encode(batch.Change, header, propose); err != nil {
			m.pipeline.WithdrawLast()
			return err
		}
	}
}
