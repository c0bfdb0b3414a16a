package replicator

import (
	"context"
	"sync/atomic"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/eventloop"
	"quorate/internal/sql/query"
)

// ErrNotServing means that this node is not the serving leader and did not execute the request.
var ErrNotServing = query.NewError(query.ClassUnavailable, "not executed: the node is not the serving leader")

// readBatch is the set of reads that one confirmation round serves.
type readBatch struct {
	hasReaders atomic.Bool
	done       eventloop.Event
	round      raft.Round
	term       raft.Term // The confirmed term, or 0 after a failure. Valid once done is set.
}

// readQueue keeps at most one round in flight, so batches grow with the load.
type readQueue struct {
	// next collects arriving reads without a lock. Invariant: it is replaced before its round
	// starts, so the round starts after each of its reads arrived.
	next     atomic.Pointer[readBatch]
	inFlight *readBatch
}

func newReadBatch() *readBatch {
	batch := &readBatch{}
	batch.done.Initialize()
	return batch
}

// ConfirmLeadership returns nil if a quorum acknowledged this node as the leader of term after the
// call began, and ErrNotServing otherwise. A leader without a quorum steps down, which bounds the wait.
func (r *Replicator) ConfirmLeadership(ctx context.Context, term raft.Term) error {
	batch := r.reads.next.Load()
	if !batch.hasReaders.Load() && batch.hasReaders.CompareAndSwap(false, true) {
		r.Update(func(*replica.Replica) {})
	}
	if err := batch.done.Wait(ctx); err != nil {
		return query.NewError(query.ClassCanceled, "not executed: %v", err)
	}
	if batch.term != term {
		return ErrNotServing
	}
	return nil
}

// advance starts the next round if it can. The caller wakes the finished batch, outside the lock.
func (q *readQueue) advance(core *replica.Replica, state *raft.State) (finished *readBatch) {
	if batch := q.inFlight; batch != nil {
		if !state.IsLeader || state.Term != batch.term {
			batch.term = 0
		} else if state.ConfirmedRound < batch.round {
			return nil
		}
		finished, q.inFlight = batch, nil
	}
	if batch := q.next.Load(); batch.hasReaders.Load() {
		q.next.Store(newReadBatch())
		q.startRound(core, state, batch)
	}
	return finished
}

func (q *readQueue) startRound(core *replica.Replica, state *raft.State, batch *readBatch) {
	if round, _, err := core.RequestRead(); err == nil && state.IsLeader {
		batch.round, batch.term, q.inFlight = round, state.Term, batch
		return
	}
	batch.done.Set()
}

// finishIfConfirmed follows the TakeMessages call that starts the round of q.inFlight. A sole voter is
// its own quorum, so no reply would wake its readers.
func (q *readQueue) finishIfConfirmed(core *replica.Replica) {
	if batch := q.inFlight; batch != nil && core.State().ConfirmedRound >= batch.round {
		q.inFlight = nil
		batch.done.Set()
	}
}
