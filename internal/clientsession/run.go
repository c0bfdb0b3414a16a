package clientsession

import (
	"context"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
)

const codeBusy = 5 // SQLITE_BUSY

// RowWriter is a query.ResultWriter without the outcome.
type RowWriter interface {
	BeginRows(columns []query.Column) error
	WriteRow(row []query.Value) error
}

// outcomeRecorder passes on the rows of one statement, unless rows is nil, and keeps its outcome.
type outcomeRecorder struct {
	rows    RowWriter
	outcome query.Outcome
	// hasColumns lasts until the next call.
	hasColumns bool
}

func (r *outcomeRecorder) BeginRows(columns []query.Column) error {
	if r.hasColumns = true; r.rows == nil {
		return nil
	}
	return r.rows.BeginRows(columns)
}

func (r *outcomeRecorder) WriteRow(row []query.Value) error {
	if r.rows == nil {
		return nil
	}
	return r.rows.WriteRow(row)
}

func (r *outcomeRecorder) EndStatement(outcome query.Outcome) error {
	r.outcome = outcome
	return nil
}

// IsBusy reports whether failure is a conflict, or a lock that was not granted.
func IsBusy(failure *query.Error) bool {
	return failure.Class == query.ClassConflict || failure.SQLiteCode&0xff == codeBusy
}

// CanReadLocally reports whether Run and OpenCursor accept a statement in PostgreSQL's dialect that neither writes
// nor locks although s is not open.
func (s *Session) CanReadLocally() bool {
	return s.transaction == nil && s.isolation == service.IsolationReadCommitted
}

// Run runs one statement of the current transaction. s must be open unless CanReadLocally applies. The error is that
// of the call, or else outcome.Error. rows may be nil.
func (s *Session) Run(ctx context.Context, statement *query.Statement, rows RowWriter) (query.Outcome, error) {
	if err := s.prepareCall(ctx, statement); err != nil {
		return query.Outcome{}, err
	}
	outcome, err := s.sendStatement(ctx, statement, rows, statement.Analysis.MayWrite)
	if NeedsLockAnswer(outcome) && s.LockHolder != nil {
		if err = errLateLockCall; !s.recorder.hasColumns {
			outcome, err = s.answerLockCalls(ctx, statement, outcome, rows)
		}
	}
	if s.Policy.reportsCounters {
		s.Counters.recordOutcome(&statement.Analysis, outcome, err)
	}
	s.effects.recordOutcome(outcome)
	return outcome, err
}

// RunInternal runs a statement in the open transaction whose result the client does not receive.
func (s *Session) RunInternal(ctx context.Context, statement *query.Statement, rows RowWriter) error {
	err := s.CheckUsable()
	if err == nil {
		s.BufferActiveCursor()
		_, err = s.sendStatement(ctx, statement, rows, true)
	}
	return err
}

// prepareCall makes the transaction, if there is one, ready for statement, and completes statement.
func (s *Session) prepareCall(ctx context.Context, statement *query.Statement) error {
	if err := s.CheckUsable(); err != nil {
		return err
	}
	if s.transaction != nil {
		s.BufferActiveCursor()
		if err := s.sendSavepoints(ctx); err != nil {
			return err
		}
	}
	if !statement.IsPostgres() {
		return s.Counters.addToTransaction(statement, s.Policy.reportsCounters)
	}
	s.startClock()
	s.completePostgresStatement(statement)
	return nil
}

func (s *Session) completePostgresStatement(statement *query.Statement) {
	statement.SessionID = s.ID
	if !s.beginTime.IsZero() {
		statement.TransactionTime, statement.StatementTime = s.beginTime.UnixMicro(), time.Now().UnixMicro()
	}
}

func (s *Session) sendStatement(ctx context.Context, statement *query.Statement, rows RowWriter, isWrite bool) (_ query.Outcome, err error) {
	s.recorder, s.statement[0] = outcomeRecorder{rows: rows}, *statement
	if s.transaction != nil {
		err = s.transaction.Run(ctx, &s.statement[0], &s.recorder)
	} else {
		s.request.Statements = s.statement[:]
		err = s.Database.Query(ctx, &s.request, &s.recorder)
	}
	outcome, hasCallFailed := s.recorder.outcome, err != nil
	s.recorder, s.statement[0], s.request.Statements = outcomeRecorder{hasColumns: s.recorder.hasColumns}, query.Statement{}, nil
	if !hasCallFailed && outcome.Error != nil {
		err = outcome.Error
	}
	// After a failed call, the effect of a write is unknown.
	if err != nil && s.Policy.followsSQLite && (hasCallFailed && isWrite || IsBusy(query.ConvertError(err))) {
		s.Abort(err)
	}
	return outcome, err
}

// Describe prepares statement against the schema that the next statement would see.
func (s *Session) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	if s.transaction == nil {
		return s.Database.Describe(ctx, statement)
	}
	s.BufferActiveCursor()
	return s.transaction.Describe(ctx, statement)
}

// StartRequest precedes the AddToRequest calls of a request that is a whole transaction.
func (s *Session) StartRequest() { s.Counters.current = counterSet{} }

// AddToRequest completes the next statement of a request from the state of s.
func (s *Session) AddToRequest(statement *query.Statement) error {
	if !statement.IsPostgres() {
		return s.Counters.addToRequest(statement)
	}
	s.completePostgresStatement(statement)
	return nil
}

// RecordOutcome takes the outcome of a statement of a request.
func (s *Session) RecordOutcome(analysis *query.Analysis, outcome query.Outcome) {
	if outcome.Error == nil {
		s.Counters.recordOutcome(analysis, outcome, nil)
	} else if s.Policy.followsSQLite {
		s.Counters.recordOutcome(analysis, outcome, outcome.Error)
	}
	s.effects.recordOutcome(outcome)
}
