package engine

import (
	"errors"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

// writeUnit iterates over the transactions of a command: all its statements if it is atomic, and
// otherwise one at a time.
type writeUnit struct {
	command    *sqlCommand
	start, end int
	// counters is the connection state that the committed transactions of the command have left.
	counters         sqlite.Counters
	hasExceededLimit bool
	// outcome belongs to the last statement that ran. It is not yet recorded, because a failure of
	// the commit replaces it.
	outcome query.Outcome
}

func (u *writeUnit) advance() bool {
	statementCount := len(u.command.request.Statements)
	u.start, u.end = u.end, u.end+1
	if u.command.request.Atomic {
		u.end = statementCount
	}
	return u.start < statementCount
}

// attemptUnit runs and commits unit. If unit.outcome has an error, the caller must roll back.
func (w *sqlWriter) attemptUnit(connection *session.Session, unit *writeUnit, limits sqlite.Limits) error {
	if err := connection.Begin(); err != nil {
		return err
	}
	if err := w.runStatements(connection, unit, limits); err != nil || unit.outcome.Error != nil {
		return err
	}
	counters := connection.Counters()
	err := connection.Commit()
	if failure, found := errors.AsType[*query.Error](err); found {
		unit.outcome = query.Outcome{Error: failure}
		return nil
	}
	unit.counters = counters
	return err
}

// runStatements runs the statements of unit until one fails, and sets unit.outcome.
func (w *sqlWriter) runStatements(connection *session.Session, unit *writeUnit, limits sqlite.Limits) (err error) {
	connection.SetLimits(limits)
	connection.SetCounters(unit.counters)
	command := unit.command
	if command.isTransaction() {
		unit.outcome.Error, err = w.digester.replayTransaction(connection, command)
		return err
	}
	environment := command.environment
	for index := unit.start; ; index++ {
		environment.Ordinal = index
		resultBytes := len(w.recorder.Buffer)
		if resultBytes > query.MaxWriteResultBytes {
			unit.outcome = query.Outcome{Error: errResultLimit}
			return nil
		}
		unit.outcome, err = connection.Run(&command.request.Statements[index], &environment, &w.recorder)
		if err != nil && errors.Is(err, errResultLimit) {
			w.recorder.truncate(resultBytes)
			unit.outcome, err = query.Outcome{Error: errResultLimit}, nil
		}
		if err != nil || unit.outcome.Error != nil || index == unit.end-1 {
			return err
		}
		w.recorder.recordOutcome(unit.outcome)
	}
}

var errResultLimit = query.NewError(query.ClassLimit, "results of a write exceed the limit of %d bytes", query.MaxWriteResultBytes)

// limitedRecorder records the results of one command, up to query.MaxWriteResultBytes of rows.
type limitedRecorder struct {
	query.Recorder
}

func (r *limitedRecorder) reset() {
	const maxReusedBytes = 1 << 20
	if r.Buffer = r.Buffer[:0]; cap(r.Buffer) > maxReusedBytes {
		r.Buffer = nil
	}
}

func (r *limitedRecorder) truncate(length int) { r.Buffer = r.Buffer[:length] }

// WriteRow implements query.ResultWriter.
func (r *limitedRecorder) WriteRow(row []query.Value) error {
	if len(r.Buffer)+estimateValueBytes(row) > query.MaxWriteResultBytes {
		return errResultLimit
	}
	return r.Recorder.WriteRow(row)
}

func (r *limitedRecorder) recordOutcome(outcome query.Outcome) {
	_ = r.EndStatement(outcome) // A Recorder never fails.
}
