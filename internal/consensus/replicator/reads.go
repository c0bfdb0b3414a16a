package replicator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/platform/inflight"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

// ErrNotServing means that this node is not the serving leader and did not execute the request.
var ErrNotServing = query.NewError(query.ClassUnavailable, "not executed: the node is not the serving leader")

// readBatch is the set of reads that one call of raft.Core.RequestRead serves.
type readBatch struct {
	hasReaders  atomic.Bool
	done        scheduler.Event
	isConfirmed bool // Valid once done is set.
}

type readQueue struct {
	// next collects arriving reads without a lock. Invariant: it is replaced before its confirmation
	// starts, so that starts after each of its reads arrived.
	next atomic.Pointer[readBatch]
	// pending has the batches that await a result from the replica, oldest first.
	pending       []*readBatch
	lastStartTime time.Duration
	// spacingTimer starts a batch that had to keep its distance from the previous one.
	spacingTimer *time.Timer
	isTimerSet   bool
}

// ConfirmRead returns nil once the local database has applied every entry that had committed when the
// call began. It returns ErrNotServing if the node is not an exact voter, lags, or gets no confirmation
// from a leader. A leader without a quorum steps down and a silent one is abandoned, which bounds the wait.
func (r *Replicator) ConfirmRead(ctx context.Context) error {
	defer latency.ReadConfirmation.RecordSince(timeutil.ReadMonotonicClock())
	batch := r.reads.next.Load()
	if !batch.hasReaders.Load() && batch.hasReaders.CompareAndSwap(false, true) {
		scheduler.Yield() // The requests that have already arrived join this batch.
		r.update(func(*replica.Replica) {})
	}
	if err := batch.done.Wait(ctx); err != nil {
		return query.NewError(query.ClassCanceled, "not executed: %v", err)
	}
	if !batch.isConfirmed {
		return ErrNotServing
	}
	return nil
}

// startBatch requests the confirmation of the waiting reads if it can, and appends a refused batch to finished.
func (q *readQueue) startBatch(core *replica.Replica, finished []*readBatch) []*readBatch {
	if !q.next.Load().hasReaders.Load() || core.IsReadWindowFull() {
		return finished
	}
	now, window := timeutil.ReadMonotonicClock(), core.GetReadWindow()
	if delay := q.lastStartTime + window.Spacing - now; delay > 0 && len(q.pending) > 0 {
		// On a short round trip, the result of the pending batch comes sooner than a timer.
		if window.Size > inflight.MinSize && !q.isTimerSet {
			q.isTimerSet = true
			q.spacingTimer.Reset(delay)
		}
		return finished
	}
	if q.isTimerSet {
		q.isTimerSet = false
		q.spacingTimer.Stop()
	}
	q.lastStartTime = now
	batch := q.next.Swap(new(readBatch))
	if core.RequestRead() != nil {
		return append(finished, batch)
	}
	q.pending = append(q.pending, batch)
	return finished
}

// collectResults appends the batches that have a result to finished.
func (q *readQueue) collectResults(core *replica.Replica, finished []*readBatch) []*readBatch {
	for result, isFinished := core.TakeReadResult(); isFinished; result, isFinished = core.TakeReadResult() {
		q.pending[0].isConfirmed = result.Err == nil
		finished = append(finished, q.pending[0])
		q.pending = slices.Delete(q.pending, 0, 1)
	}
	return finished
}

// refuseAll appends every batch to finished.
func (q *readQueue) refuseAll(finished []*readBatch) []*readBatch {
	finished = append(finished, q.pending...)
	q.pending = nil
	return append(finished, q.next.Swap(new(readBatch)))
}
