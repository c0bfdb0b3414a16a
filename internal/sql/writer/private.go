package writer

import (
	"context"
	"errors"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

// StatementTimer lets the poll function of a private session enforce query.Request.StatementTimeout.
type StatementTimer struct{ running *runningWrite }

// CheckDeadline fails once the running statement of RunPrivately has exceeded its timeout.
func (t *StatementTimer) CheckDeadline() *query.Error {
	if t.running != nil && t.running.deadline > 0 && timeutil.ReadMonotonicClock() > t.running.deadline {
		return database.NewCanceledError(context.DeadlineExceeded)
	}
	return nil
}

// RunPrivately runs command as one transaction of connection, a session in session.ModeWrite on pages
// that only the caller uses. Unless the transaction commits, the caller must discard those pages. The
// error can be session.ErrNeedsJournal.
func (e *Epoch) RunPrivately(connection *session.Session, command *Command, limits sqlite.Limits, timer *StatementTimer) (Outcome, error) {
	runner := statementRunner{session: connection, running: runningWrite{write: &write{command: *command}}}
	timer.running = &runner.running
	defer func() { timer.running = nil }()
	unit := writeUnit{command: command, end: len(command.Request.Statements)}
	if command.HasFailedStatement() && !connection.HasJournal() {
		return Outcome{}, session.ErrNeedsJournal
	}
	err := connection.Begin()
	if err == nil {
		connection.SetLimits(limits)
		err = runner.runSelectedStatements(&unit, nil)
	}
	if err == nil {
		unit.isCommitting = true
		err = connection.Commit()
	}
	failure, isFailure := errors.AsType[*query.Error](err)
	if err != nil && !isFailure {
		return Outcome{}, err
	}
	return runner.takeOutcome(&unit, failure)
}

// takeOutcome follows the end of the only transaction of unit.
func (r *statementRunner) takeOutcome(unit *writeUnit, failure *query.Error) (Outcome, error) {
	if failure != nil {
		if isRestartRequest(failure) || isTransient(failure) {
			return Outcome{}, failure
		}
		unit.setFailure(failure)
	}
	r.recorder.recordOutcome(unit.outcome)
	return Outcome{Records: r.recorder.cloneRecords(), Failure: failure}, nil
}
