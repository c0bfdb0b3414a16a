package writer

import (
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sequence"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

const (
	// maxSealDelay is how long a write that has run waits for queued ones, if the pipeline has room.
	maxSealDelay                = 250 * time.Microsecond
	queuedWritesPerBatchedWrite = 4
	// maxBatchWrites is the size at which a batch is sealed although the pipeline is full.
	maxBatchWrites = 512
)

// Batch is a sealed change and the writes that wait for it.
type Batch struct {
	Change *pagestore.Change
	// IsVerification is set by Writer.RequestVerification.
	IsVerification bool

	executor *executor
	writes   []*write
}

// Finish answers the writes: with their results if the change was published at index, and otherwise
// with err. It must be called exactly once.
func (b *Batch) Finish(index uint64, err error) {
	e := b.executor
	if err == nil {
		e.committedIndex.Store(index)
	}
	e.unfinishedCount.Add(-1)
	if e.isWaitingForRoom.Load() {
		e.queue.wake()
	}
	for _, finished := range b.writes {
		finished.result.Index = index
		if err != nil {
			finished.result, finished.err = Result{}, err
		}
		e.queue.finish(finished)
	}
}

// executor is the goroutine that runs writes from one Writer.Start to the next Writer.Stop. Its methods
// return only local failures of the page store.
type executor struct {
	*Writer
	batches chan *Batch
	done    chan struct{}
	// idleTime is StepReport.IdleTime.
	idleTime time.Duration
	failure  error
	polling  scheduler.PollingLoop

	isStopping, isWaitingForRoom atomic.Bool
	unfinishedCount              atomic.Int32
	window                       batchWindow

	pages   *pagestore.Writer
	state   database.State
	records database.Records
	// sealedSequence identifies the last version that lacks the unsealed writes.
	sealedSequence uint64
	// changesetCount counts the changesets up to that version.
	changesetCount uint64
	live           livePages

	epoch        *Epoch
	jobRecords   database.Records
	jobDatabase  JobDatabase
	observer     rowObserver
	stagingOwner *Staging
	commandCount uint64
	// pendingHashes caches the request hash of each idempotency key in jobRecords. It is nil after they change.
	pendingHashes map[string]uint64
	// trackedTables caches Head.ListTrackedTables in the same way.
	trackedTables []string
	sequenceRows  []sequence.Row // The buffer of storeSequences.

	// taken holds the writes that have left the queue and have not run.
	taken []*write
	// blocked holds the writes that wait for a TableLock.
	blocked []*write
	// executed holds the writes whose changes are in pages, and group those in the open transaction.
	executed, group []*write
	firstWriteTime  time.Duration // When the first of these writes started.
	isVerification  bool

	statementRunner // Its session is opened on demand.
	journal         *sqlite.TemporaryFile
	policy          transactionPolicy
	// isLocked is isLockedForRunningWrite, whose conversion would allocate for each write.
	isLocked   func(rowlock.Request) bool
	validation readValidation
}

func newExecutor(w *Writer) (e *executor, err error) {
	catalog := w.database.Catalog()
	e = &executor{
		Writer: w, batches: make(chan *Batch, maxBacklogCount), done: make(chan struct{}),
		pages: w.database.Store.Writer(), state: catalog.State, records: catalog.Records,
		journal: sqlite.NewTemporaryFile(w.database.TemporaryDirectory), sealedSequence: w.database.Store.Sequence(),
	}
	e.jobDatabase.executor, e.window.getWindow = e, w.options.GetBatchWindow
	e.isLocked = e.isLockedForRunningWrite
	e.live = livePages{writer: e.pages, state: &e.state, budget: w.options.GrowthBudget, changes: w.database.PageChanges, sealedSequence: &e.sealedSequence}
	if e.live.redirection, err = w.database.LoadRedirection(e.pages, &e.state); err != nil {
		return nil, err
	}
	if changesets := w.options.Changesets; changesets != nil {
		e.changesetCount = changesets.GetChangesetCount()
	}
	e.jobRecords, err = database.ReadJobRecords(e.pages)
	return e, err
}

func (e *executor) run() {
	e.failure = e.runWrites()
	e.database.PageChanges.StopRecording()
	e.epoch.end(ErrStopped)
	e.closeSession()
	for _, unsealed := range slices.Concat(e.executed, e.group, e.taken, e.blocked, e.queue.close()) {
		e.queue.reject(unsealed, ErrStopped)
	}
	close(e.batches)
	e.BatchSealed.Notify()
	close(e.done)
}

func (e *executor) runWrites() (err error) {
	if e.state.IsLegacy {
		err = e.runMigration()
	}
	var buffer []*write
	for err == nil && !e.isStopping.Load() {
		if len(e.taken) == 0 {
			buffer = e.queue.takeWaiting(buffer)
			e.taken = buffer
		}
		if e.queue.hasPrioritySteps.Load() {
			e.insertPrioritySteps()
		}
		now := timeutil.ReadMonotonicClock()
		switch {
		case e.shouldSeal(now):
			err = e.sealBatch()
		case len(e.taken) > 0:
			e.polling.RenewTimeSlice(now)
			err = e.runNextWrite(now)
		default:
			e.waitForWork()
		}
	}
	return err
}

// insertPrioritySteps puts those steps before the writes of e.taken that have not started.
func (e *executor) insertPrioritySteps() {
	index := 0
	for index < len(e.taken) && e.taken[index].phase.Load() == phaseExecuting {
		index++
	}
	e.taken = slices.Concat(e.taken[:index], e.queue.takePrioritySteps(), e.taken[index:])
}

func (e *executor) countUnsealed() int { return len(e.executed) + len(e.group) }

func (e *executor) shouldSeal(now time.Duration) bool {
	count := e.countUnsealed()
	return count >= e.options.MaxBatchWrites || count > 0 && (len(e.taken) == 0 || e.isSealDue(now)) && e.hasRoom()
}

// isSealDue lets batches grow with the queue: each seal has a fixed cost, which all queued writes pay.
func (e *executor) isSealDue(now time.Duration) bool {
	return now-e.firstWriteTime > maxSealDelay && int64(e.countUnsealed())*queuedWritesPerBatchedWrite >= e.queue.waitingCount.Load()
}

func (e *executor) waitForWork() {
	hasUnsealed := e.countUnsealed() > 0
	e.isWaitingForRoom.Store(hasUnsealed)
	if !hasUnsealed || e.prepareToWaitForRoom() {
		startTime := timeutil.ReadMonotonicClock()
		e.polling.PollUntil(func() bool { return len(e.queue.signal) > 0 })
		<-e.queue.signal
		e.idleTime += timeutil.ReadMonotonicClock() - startTime
	}
	e.isWaitingForRoom.Store(false)
}

func (e *executor) sealBatch() error {
	if err := e.commitGroup(); err != nil || len(e.executed) == 0 {
		return err
	}
	if err := e.storeSequences(); err != nil {
		return err
	}
	if e.epoch.BeforeSeal != nil {
		if err := e.epoch.BeforeSeal(&Head{e}); err != nil {
			return err
		}
	}
	if e.epoch.JobState != nil {
		if err := e.epoch.JobState.BeforeSeal(&Head{e}); err != nil {
			return err
		}
	}
	if e.isSessionOversized() {
		e.closeSession()
	}
	if err := e.keys.Flush(); err != nil {
		return err
	}
	batch := &Batch{Change: e.pages.Seal(), IsVerification: e.isVerification, executor: e, writes: e.executed}
	e.sealedSequence = batch.Change.Result.Sequence()
	e.changesetCount++
	e.window.lastSealTime = timeutil.ReadMonotonicClock()
	for _, sealed := range batch.writes {
		sealed.command, sealed.update, sealed.sealTime = Command{}, nil, e.window.lastSealTime
		sealed.phase.Store(phaseSealed)
	}
	e.executed, e.isVerification = make([]*write, 0, len(batch.writes)), false
	e.unfinishedCount.Add(1)
	e.batches <- batch
	e.BatchSealed.Notify()
	return nil
}

// runNextWrite makes one attempt at e.taken[0]. The write stays in e.taken until it has a result, and
// an attempt that discards the open transaction puts the writes of e.group back before it.
func (e *executor) runNextWrite(now time.Duration) error {
	next := e.taken[0]
	if !e.queue.leaveQueuedPhase(next, phaseExecuting) && next.phase.Load() == phaseAbandoned {
		e.queue.finish(e.popWrite())
		return nil
	}
	if e.countUnsealed() == 0 {
		e.firstWriteTime = now
	} else if next.isLong {
		return e.sealBatch()
	}
	if next.update != nil {
		return e.runUpdate(next)
	}
	e.prefetchQueuedWrites()
	if isAnswered, err := e.answerWithoutRunning(next); isAnswered || err != nil {
		return err
	}
	e.queue.preexecutor.policy.recordWrite(now, next.isProbed, e.pages.GetDeviceReads())
	e.running = runningWrite{startTime: now}
	defer e.clearLongWrite()
	e.commandCount++
	return e.runCommand(next)
}

func (e *executor) popWrite() *write {
	popped := e.taken[0]
	e.taken = e.taken[1:]
	return popped
}
