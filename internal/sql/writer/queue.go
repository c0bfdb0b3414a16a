package writer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/cpucache"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/idempotency"
)

const (
	// The backlog is every write that has been submitted and has not finished.
	maxBacklogCount = min(16384, idempotency.MaxUncommittedKeyCount-maxStepKeyCount)
	// maxStepKeyCount exceeds the number of jobs that can store an idempotency key at one time.
	maxStepKeyCount = 64
	maxBacklogBytes = 256 << 20
	// A canceled write that is already in a batch waits outcomeTimeout for its outcome.
	outcomeTimeout = 250 * time.Millisecond
)

// The phases of a write. Only phaseQueued can become phaseAbandoned.
const (
	phaseQueued int32 = iota
	// phaseExecuting lasts for as long as the executor may read the caller's memory.
	phaseExecuting
	phaseSealed
	phaseAbandoned
)

// write is one submitted command, or an update if that field is set.
type write struct {
	command      Command
	update       func(*executor) error
	key          idempotency.Key
	requestHash  uint64
	locks        lockAttempt
	sizeBytes    int64
	callerMemory cpucache.RangeList
	// An earlier attempt found that the write needs its own transaction, or its own batch.
	needsIsolation, isLong bool
	// isStep marks the work of a job, which is never refused.
	isStep bool
	// hasPriority marks a step that runs before the queued writes.
	hasPriority bool
	// isProbed says that the write went through the preexecutor.
	isProbed bool

	phase        atomic.Int32
	cancellation atomic.Pointer[query.Error]

	// The caller may read the result once done is set.
	result   Result
	err      error
	sealTime time.Duration // It is 0 for a write that was in no batch.
	done     scheduler.Event
}

func (w *write) hasKey() bool { return w.command.Request.IdempotencyKey != "" }

// writeQueue passes writes from their callers to the executor.
type writeQueue struct {
	signal                     chan struct{} // It wakes the executor.
	backlogCount, backlogBytes atomic.Int64
	// waitingCount counts the commands in phaseQueued. It has been positive since the monotonic time waitingSince.
	waitingCount, waitingSince atomic.Int64

	preexecutor *preexecutor
	// answeredCount and answeredNanoseconds total the writes that have a result and their latencies.
	answeredCount, answeredNanoseconds atomic.Int64

	// hasPrioritySteps says that prioritySteps is not empty.
	hasPrioritySteps atomic.Bool

	mutex         sync.Mutex
	isOpen        bool
	waiting       []*write
	prioritySteps []*write
	admission     admissionControl
}

func newWriteQueue(target *database.Database) writeQueue {
	return writeQueue{
		signal:      make(chan struct{}, 1),
		preexecutor: newPreexecutor(target),
	}
}

func (q *writeQueue) submit(ctx context.Context, submitted *write) (Result, error) {
	submitted.listCallerMemory()
	startTime := timeutil.ReadMonotonicClock()
	if err := q.admit(submitted, startTime); err != nil {
		if !errors.Is(err, ErrStopped) {
			time.AfterFunc(refusalDelay, submitted.done.Set)
			_ = submitted.done.Wait(ctx)
		}
		return Result{}, err
	}
	if submitted.isProbed = q.preexecutor.shouldRun(submitted, startTime); submitted.isProbed {
		q.preexecutor.loadPages(ctx, &submitted.command)
	}
	if err := q.enqueue(submitted); err != nil {
		q.finish(submitted)
		return Result{}, err
	}
	if cause := submitted.done.Wait(ctx); cause != nil {
		if err := q.cancel(ctx, submitted, cause); err != nil {
			return Result{}, err
		}
	}
	if submitted.sealTime != 0 {
		latency.WriteExecution.Record(submitted.sealTime - startTime)
		latency.WriteCommit.RecordSince(submitted.sealTime)
	}
	q.answeredCount.Add(1)
	q.answeredNanoseconds.Add(int64(timeutil.ReadMonotonicClock() - startTime))
	return submitted.result, submitted.err
}

// GetLatencyTotals returns the number of answered writes and the sum of their latencies.
func (w *Writer) GetLatencyTotals() (count uint64, seconds float64) {
	return uint64(w.queue.answeredCount.Load()), time.Duration(w.queue.answeredNanoseconds.Load()).Seconds()
}

// admit adds submitted to the backlog.
func (q *writeQueue) admit(submitted *write, now time.Duration) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return ErrStopped
	}
	count, size := q.backlogCount.Load(), q.backlogBytes.Load()
	isAdministrative := submitted.update != nil && count < maxBacklogCount
	if !submitted.isStep && (size+submitted.sizeBytes > maxBacklogBytes || !isAdministrative && !q.admission.admitWrite(now, count)) {
		return query.NewError(query.ClassOverloaded, "not executed: %d writes of %d bytes are already queued; retry after a delay", count, size)
	}
	q.backlogCount.Add(1)
	q.backlogBytes.Add(submitted.sizeBytes)
	return nil
}

// enqueue passes an admitted write to the executor.
func (q *writeQueue) enqueue(submitted *write) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return ErrStopped
	}
	if submitted.hasPriority {
		q.prioritySteps = append(q.prioritySteps, submitted)
		q.hasPrioritySteps.Store(true)
		q.wake()
		return nil
	}
	if submitted.update == nil {
		q.countWaitingWrite()
	}
	q.waiting = append(q.waiting, submitted)
	if len(q.waiting) == 1 {
		q.wake()
	}
	return nil
}

func (q *writeQueue) countWaitingWrite() {
	if q.waitingCount.Load() == 0 {
		q.waitingSince.Store(int64(timeutil.ReadMonotonicClock()))
	}
	q.waitingCount.Add(1)
}

// cancel returns nil if canceled has finished.
func (q *writeQueue) cancel(ctx context.Context, canceled *write, cause error) error {
	cancellation := database.NewCanceledError(cause)
	// blockWrite accesses these two fields in the opposite order, so at least one side sees the other's store.
	canceled.cancellation.Store(cancellation)
	if q.leaveQueuedPhase(canceled, phaseAbandoned) {
		return cancellation
	}
	ctx = context.WithoutCancel(ctx)
	for isSealed := false; !isSealed; {
		isSealed = canceled.phase.Load() == phaseSealed
		waitContext, stop := context.WithTimeout(ctx, outcomeTimeout)
		err := canceled.done.Wait(waitContext)
		stop()
		if err == nil {
			return nil
		}
	}
	return query.NewError(query.ClassOutcomeUnknown, "outcome unknown: the write was proposed, then %v", cause)
}

func (q *writeQueue) leaveQueuedPhase(queued *write, phase int32) bool {
	hasLeft := queued.phase.CompareAndSwap(phaseQueued, phase)
	if hasLeft && queued.update == nil {
		q.waitingCount.Add(-1)
	}
	return hasLeft
}

// finish answers the caller of finished.
func (q *writeQueue) finish(finished *write) {
	q.backlogCount.Add(-1)
	q.backlogBytes.Add(-finished.sizeBytes)
	finished.done.Set()
}

// reject answers a write that has had no effect, with an error that reveals nothing of the database.
func (q *writeQueue) reject(rejected *write, err error) {
	q.leaveQueuedPhase(rejected, phaseExecuting)
	rejected.result, rejected.err = Result{}, err
	q.finish(rejected)
}

func (q *writeQueue) wake() {
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

// takeWaiting returns the queued writes, and collects later ones in spare.
func (q *writeQueue) takeWaiting(spare []*write) []*write {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.waiting
	q.waiting = spare[:0]
	return taken
}

func (q *writeQueue) takePrioritySteps() []*write {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.prioritySteps
	q.prioritySteps = nil
	q.hasPrioritySteps.Store(false)
	return taken
}

func (q *writeQueue) open() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen = true
}

// close refuses later writes and returns the queued ones.
func (q *writeQueue) close() []*write {
	q.mutex.Lock()
	q.isOpen = false
	q.mutex.Unlock()
	return append(q.takePrioritySteps(), q.takeWaiting(nil)...)
}
