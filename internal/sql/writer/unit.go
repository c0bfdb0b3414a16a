package writer

import (
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// writeUnit iterates over the transactions of a command: all its statements if it is atomic, and
// otherwise one at a time.
type writeUnit struct {
	command    *Command
	start, end int
	// counters is the connection state that the committed transactions of the command have left.
	counters sqlite.Counters
	// outcome belongs to the last statement that ran. It is not yet recorded, because a failure of
	// the commit replaces it.
	outcome query.Outcome
	// isCommitting is set once the statements of the selected transaction have succeeded.
	isCommitting bool
}

func (u *writeUnit) selectNextTransaction() bool {
	statementCount := len(u.command.Request.Statements)
	u.start, u.end, u.isCommitting = u.end, u.end+1, false
	if u.command.Request.Atomic {
		u.end = statementCount
	}
	return u.start < statementCount
}

// setFailure keeps the effects only if failure is that of the last statement.
func (u *writeUnit) setFailure(failure *query.Error) {
	if u.outcome.Error != failure {
		u.outcome.Effects = nil
	}
	u.outcome = query.Outcome{Error: failure, IsCommitFailure: u.isCommitting, Effects: u.outcome.Effects}
}

// runAlone runs each transaction of next in its own transaction of SQLite.
func (e *executor) runAlone(next *write, unit *writeUnit) error {
	// A command cannot be sealed before its end, and only undoCommand reverts the part that has committed.
	if !next.command.isAtomic() && e.countUnsealed() > 0 {
		return e.sealBatch()
	}
	if !next.command.isAtomic() {
		e.startUndo()
		defer e.discardUndo()
	}
	e.recorder.reset()
	var failure *query.Error
	for wasInterrupted := false; unit.selectNextTransaction(); {
		// Otherwise one request could exhaust the limits once for each of its statements.
		if !wasInterrupted {
			var err error
			if failure, wasInterrupted, err = e.runTransaction(next, unit); err != nil {
				return err
			}
		}
		switch {
		case e.deferWrite(failure):
			return nil
		case failure == errLongWrite:
			next.isLong = true
			return nil
		case failure == ErrStopped: // The earlier transactions of the command will be discarded.
			return nil
		case failure == errRowLocked && unit.start > 0:
			if err := e.undoCommand(); err != nil {
				return err
			}
			e.queue.reject(e.popWrite(), failure)
			return nil
		case failure != nil && unit.start == 0 && isTransient(failure):
			e.queue.reject(e.popWrite(), failure)
			return nil
		case failure != nil:
			unit.setFailure(failure)
			if syntax.GetAnalysis(&unit.command.Request.Statements[unit.start]).ChangesRows {
				unit.counters.Changes, unit.counters.HasChanges = 0, true
			}
		}
		e.recorder.recordOutcome(unit.outcome)
		e.running.hasCommitted = true
	}
	e.policy.ungroupedRunCount = max(e.policy.ungroupedRunCount-1, 0)
	e.policy.journaledRunCount = max(e.policy.journaledRunCount-1, 0)
	return e.completeWrite(unit, failure)
}

// completeWrite moves e.taken[0], whose transactions have ended, to e.executed.
func (e *executor) completeWrite(unit *writeUnit, failure *query.Error) error {
	completed := e.popWrite()
	e.setResult(completed, failure)
	e.executed = append(e.executed, completed)
	if effects := unit.outcome.Effects; unit.command.isAtomic() && failure != nil && effects != nil && effects.LockRequest != nil { // Its client repeats it under the same key.
		return nil
	}
	return e.storeKey(completed)
}

func (e *executor) setResult(completed *write, failure *query.Error) {
	if !completed.command.isTransaction() {
		completed.result.Records = e.recorder.cloneRecords()
	} else if failure != nil {
		completed.err = failure
	}
}

// runTransaction commits the selected transaction of unit, or rolls it back and returns its failure.
func (e *executor) runTransaction(next *write, unit *writeUnit) (failure *query.Error, wasInterrupted bool, err error) {
	resultBytes := len(e.recorder.Buffer)
	if err := e.prepareSession(unit.command); err != nil {
		e.closeSession()
		failure, err = splitError(err)
		return failure, true, err
	}
	e.running.write = next
	failure, err = splitError(e.runAndCommit(unit))
	e.running.write = nil
	if failure == nil {
		return nil, false, err
	}
	wasInterrupted = e.session.WasInterrupted() || isTransient(failure)
	e.rollBackTransaction()
	if failure != session.ErrNeedsJournal {
		return failure, wasInterrupted, nil
	}
	e.policy.journaledRunCount = runsAfterFailure
	e.recorder.truncate(resultBytes)
	return e.runTransaction(next, unit)
}

func (e *executor) runAndCommit(unit *writeUnit) error {
	if err := e.beginTransaction(false); err != nil {
		return err
	}
	if failure := e.checkCanceled(); failure != nil { // Short transactions never poll.
		return failure
	}
	if err := e.runUnlessRowLocked(unit); err != nil {
		return err
	}
	counters := e.session.Counters()
	unit.isCommitting = true
	if err := e.commitWithMoves(); err != nil {
		return err
	}
	e.RowFeed.endTransaction(true, e.database.PageChanges.WriteCount())
	unit.counters = counters
	if e.session.TransactionTraits()&session.TraitStateful != 0 {
		return e.recordSchemaChange(unit.command)
	}
	return nil
}

// recordSchemaChange follows the commit of a transaction that may have changed the schema.
func (e *executor) recordSchemaChange(command *Command) error {
	policy, traits := &e.policy, e.session.TransactionTraits()
	policy.isGroupable, policy.hasChangedSchema, policy.ungroupedRunCount = false, true, runsAfterFailure
	cookie, err := e.session.QueryInteger(schemaCookieSQL)
	if err != nil {
		return err
	}
	if err := e.onDrop(&Head{e}, e.session.DroppedSchemaRowids()); err != nil {
		return storeError{err} // The transaction has committed, so it must not be sealed alone.
	}
	if traits&(session.TraitChangesStatistics|session.TraitConfiguresVirtualTable) != 0 {
		e.closeSession() // A connection reads edited statistics only when it opens.
	}
	if cookie == policy.schemaCookie && traits&session.TraitChangesStatistics == 0 {
		return nil
	}
	policy.schemaCookie = cookie
	e.changeSchemaVersion(command)
	return wrapStoreError(e.state.Write(e.pages))
}

// runStatements is runSelectedStatements on the newest version.
func (e *executor) runStatements(unit *writeUnit) error {
	e.session.SetLimits(e.database.GetLimits(e.live.PageCount()))
	if !e.running.write.isStep { // A step may have edited the schema without changing its version yet.
		e.session.SetSchemaVersion(e.state.SchemaVersion())
	}
	e.session.Substitute, e.observer.violatedLock = e.running.options.Substitute, nil
	if err := e.runSelectedStatements(unit, e.startReadValidation(unit.command)); err != nil {
		return e.deferDamagedSchemaChange(err)
	}
	if failure := e.checkTableLocks(); failure != nil {
		return failure
	}
	if e.session.IsShared && (!e.session.Moves.IsEmpty() || e.session.CountDeferredViolations() != 0) { // Only its own commit applies or reports them.
		return session.ErrNeedsIsolation
	}
	return nil
}

// deferDamagedSchemaChange returns err, or ErrNeedsJob if the running write has changed the schema and failed on a damaged
// page. A job drops a table without reading it.
func (e *executor) deferDamagedSchemaChange(err error) error {
	if failure, found := errors.AsType[*query.Error](err); found && failure.SQLiteCode == sqlite.CodeCorrupt &&
		e.session.TransactionTraits()&session.TraitChangesSchema != 0 && !e.running.write.isStep && e.running.canBecomeJob() {
		return ErrNeedsJob
	}
	return err
}

// statementRunner runs the statements of commands on one session.
type statementRunner struct {
	session  *session.Session
	running  runningWrite
	recorder limitedRecorder
	digester Digester
}

// runSelectedStatements runs the selected statements of unit until one fails, and sets unit.outcome. filter may be nil.
func (r *statementRunner) runSelectedStatements(unit *writeUnit, filter ReplayFilter) error {
	if err := r.runClientStatements(unit, filter); err != nil || r.session.TransactionTraits()&session.TraitStateful == 0 {
		return err
	}
	environment := unit.command.Environment
	environment.Ordinal = len(unit.command.Request.Statements) + unit.end
	return r.session.FireDeferredTriggers(environment)
}

func (r *statementRunner) runClientStatements(unit *writeUnit, filter ReplayFilter) (err error) {
	connection, command := r.session, unit.command
	connection.SetCounters(unit.counters)
	if command.isTransaction() {
		return r.digester.ReplayTransaction(connection, command, filter)
	}
	environment := command.Environment
	for index := unit.start; ; index++ {
		environment.Ordinal = index
		resultBytes := len(r.recorder.Buffer)
		if resultBytes > query.MaxWriteResultBytes {
			return errResultLimit
		}
		r.running.startStatement()
		unit.outcome, err = connection.Run(&command.Request.Statements[index], &environment, &r.recorder)
		if errors.Is(err, errResultLimit) {
			r.recorder.truncate(resultBytes)
		}
		if unit.outcome.Error != nil {
			return unit.outcome.Error
		}
		if err != nil || index == unit.end-1 {
			return err
		}
		if connection.IsShared && !command.isAtomic() && connection.CountDeferredViolations() != 0 { // The next statement must not resolve them.
			return session.ErrNeedsIsolation
		}
		r.recorder.recordOutcome(unit.outcome)
	}
}
