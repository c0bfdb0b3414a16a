package job

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// These errors end one attempt of a job, and never reach a client.
var (
	errConflict    = errors.New("a concurrent write invalidated the work of the job")
	errUnsupported = errors.New("the job cannot run the statement in this way")
)

// job is one long operation. Except where noted, only its own goroutine and its steps use it.
type job struct {
	manager *Manager
	epoch   *epoch
	id      string
	kind    api.JobKind

	ctx                context.Context
	cancel             context.CancelCauseFunc
	stopFollowingEpoch func() bool
	pacer              pacer
	share              idleShare
	// lock is the job's lock while it is in effect, and lockRequest, unless nil, holds its blocking timeout.
	lock        *writer.TableLock
	lockRequest *query.Request
	// rows is set if the job runs a client's statements.
	rows *writer.RowClaim
	// report is set if it runs one command.
	report *longWriteReport

	// batchedRequest is set for a batched statement, whose result others may read once done is closed.
	batchedRequest *query.Request
	result         writer.Result
	err            error
	done           chan struct{}
	// hasEnded is set in the step that ends or pauses a batched statement.
	hasEnded atomic.Bool
	// isSuspended is set while a cleanup waits for the end of its suspension. Any goroutine may use it.
	isSuspended atomic.Bool

	mutex  sync.Mutex // Guards the fields below.
	status api.Job
	// The time left is estimated from the progress since initialProgress was reported at initialTime.
	initialTime     time.Time
	initialProgress float64
}

func (j *job) isInCurrentEpoch() bool { return j.epoch.Context.Err() == nil }

// getCancellation returns the error for a statement whose ctx has ended.
func getCancellation(ctx context.Context) *query.Error {
	if failure, found := errors.AsType[*query.Error](context.Cause(ctx)); found {
		return failure
	}
	return database.NewCanceledError(ctx.Err())
}

// checkCanceled returns the reason to stop, if there is one.
func (j *job) checkCanceled() *query.Error {
	if j.ctx.Err() != nil {
		return getCancellation(j.ctx)
	}
	if j.lock != nil && j.lockRequest != nil {
		return j.epoch.CheckBlockingTimeout(j.lock, j.lockRequest)
	}
	return nil
}

func (j *job) sleep(duration time.Duration) error {
	if duration > 0 {
		timeutil.Sleep(j.ctx, duration)
	}
	if failure := j.checkCanceled(); failure != nil {
		return failure
	}
	return nil
}

// runStep runs a step whose outcome no client can observe, even if the job is canceled.
func (j *job) runStep(run func(*writer.Head) error) error {
	startTime := time.Now()
	report, runError, commitError := j.epoch.RunStep(run)
	if commitError != nil {
		return getEpochEnd(commitError)
	}
	j.pacer.recordStep(report, time.Since(startTime))
	return runError
}

// getEpochEnd returns the error for a step that has failed to commit, and had no effect that a client can observe.
func getEpochEnd(commitError error) error {
	if query.GetClass(commitError) == query.ClassOutcomeUnknown {
		return writer.ErrStopped
	}
	return commitError
}

// runPacedStep is runStep for one of many steps. It first yields to the clients' writes.
func (j *job) runPacedStep(run func(*writer.Head) error) error {
	delay := j.pacer.getDelay()
	if j.lock != nil {
		delay = 0
	}
	if err := j.sleep(delay); err != nil {
		return err
	}
	return j.runStep(run)
}

// runFinalStep gives command its effect through apply, unless it must not run, and returns its result.
// If apply fails, it must have changed nothing that a client can observe.
func (j *job) runFinalStep(command *writer.Command, apply func(*writer.Head) (writer.Outcome, error)) (writer.Result, error) {
	result, report, err := j.epoch.runFinalStep(writer.NewAnswer(command), apply)
	j.pacer.report.CommandCount = report.CommandCount
	return result, err
}

func (e *epoch) runFinalStep(answer *writer.Answer, apply func(*writer.Head) (writer.Outcome, error)) (writer.Result, writer.StepReport, error) {
	var records []byte
	var hasFailed bool
	report, runError, commitError := e.RunStep(func(head *writer.Head) (err error) {
		var isAnswered bool
		if records, isAnswered, err = answer.Find(head); isAnswered || err != nil {
			return err
		}
		outcome, err := apply(head)
		if hasFailed = err != nil; !hasFailed {
			records, err = answer.Store(head, outcome)
		}
		return err
	})
	switch {
	case commitError == nil:
		return e.NewResult(answer, report, records), report, runError
	case hasFailed:
		return writer.Result{}, report, getEpochEnd(commitError)
	}
	return writer.Result{}, report, commitError
}

// runFinalStepWithRowLocks is runFinalStep, but repeats apply after each wait for row locks.
func (j *job) runFinalStepWithRowLocks(command *writer.Command, apply func(*writer.Head) (writer.Outcome, error)) (writer.Result, error) {
	for {
		result, err := j.runFinalStep(command, apply)
		if !writer.IsRowLocked(err) {
			return result, err
		}
		if err := j.waitForRows(); err != nil {
			return writer.Result{}, err
		}
	}
}

// waitForRows follows an error for which writer.IsRowLocked is true.
func (j *job) waitForRows() error {
	if j.lock != nil { // The holder of the row may be waiting for it.
		j.undoInStep(j.unlockTables)
	}
	progress := j.getStatus().Progress
	j.reportProgress(phase{"waiting for a row lock", progress, progress}, 0, 0)
	err := j.rows.Wait(j.ctx)
	return cmp.Or(j.sleep(0), err)
}

// lockTables makes writes to tables wait, for at most the blocking timeout of request.
func (j *job) lockTables(head *writer.Head, tables map[string]bool, request *query.Request) {
	j.lockTablesAndRows(head, tables, nil, request)
}

// lockTablesAndRows also makes the writes wait that conflict with rows, which may be nil.
func (j *job) lockTablesAndRows(head *writer.Head, tables map[string]bool, rows *rowchange.Footprint, request *query.Request) {
	previous := j.lock
	j.lock, j.lockRequest = writer.NewTableLock(tables, previous), request
	// As in PostgreSQL, the other writes wait until the job ends. The default timeout protects only whole tables.
	if j.lock.Rows = rows; request.BlockingTimeout == 0 && (len(tables) == 0 || request.Statements[0].IsPostgres()) {
		j.lockRequest = nil
	}
	head.AddTableLock(j.lock)
	if previous != nil {
		head.RemoveTableLock(previous)
	}
}

func (j *job) unlockTables(head *writer.Head) {
	if j.lock != nil {
		head.RemoveTableLock(j.lock)
		j.lock = nil
	}
}

// undoInStep runs undo, which removes something that would also end with the epoch.
func (j *job) undoInStep(undo func(*writer.Head)) {
	_ = j.runStep(func(head *writer.Head) error { // It fails only if the epoch has ended.
		undo(head)
		return nil
	})
}

// acquireHead pins the newest version.
func (j *job) acquireHead() (version *pagestore.Version, err error) {
	err = j.runStep(func(head *writer.Head) error {
		version = head.AcquireVersion()
		return nil
	})
	if err != nil && version != nil {
		version.Release()
	}
	return version, err
}

func (j *job) newConnection(mode session.Mode) *database.Connection {
	return j.manager.database.NewConnection(mode, j.checkCanceled, j.checkCanceled)
}

func closeConnection(connection *database.Connection) {
	connection.Detach()
	connection.Close()
}

// inspectHead calls inspect with a connection to the newest version.
func (j *job) inspectHead(mode session.Mode, inspect func(*database.Connection) error) error {
	version, err := j.acquireHead()
	if err != nil {
		return err
	}
	connection := j.newConnection(mode)
	defer closeConnection(connection)
	if err := connection.Attach(version); err != nil {
		return err
	}
	return inspect(connection)
}
