package transaction

import (
	"context"
	"errors"
	"math/rand/v2"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// protectedResults withholds the rows of a statement until the keys that it has generated are protected.
// A write with RETURNING makes all its changes before its first row.
type protectedResults struct {
	query.ResultWriter
	claims      *claims
	isProtected bool
}

func (p *protectedResults) BeginRows(columns []query.Column) error {
	if err := p.claims.protectRowids(); err != nil {
		return err
	}
	p.isProtected = true
	return p.ResultWriter.BeginRows(columns)
}

// Run runs one statement. The transaction survives a failure or cancellation of the statement, which then
// has no effect. It ends at a conflict, at OR ROLLBACK, and if a write exceeds a limit or is abandoned after its first row.
func (t *Transaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if err := t.lockForCall(ctx); err != nil {
		return err
	}
	defer t.unlockAfterCall()
	t.claims.setSessionID(statement)
	t.claims.owner.Timeout, t.claims.skipsAdvisoryLocks = statement.LockTimeout, false
	if t.options.Isolation == service.IsolationReadCommitted && statement.LockTimeout <= 0 {
		t.claims.owner.Timeout = rowlock.UnlimitedTimeout
	}
	if t.readCommitted.isActive {
		defer func() { t.readCommitted.sequenceValues = nil }()
		err := t.runReadCommittedLocked(statement, results)
		if errors.Is(err, errNeedsSerializable) {
			err = t.continueAsSerializableLocked()
		}
		if err != nil || t.readCommitted.isActive {
			return explainDeadlock(err, statement)
		}
	}
	return explainDeadlock(t.runSerializableLocked(statement, results), statement)
}

// takesStagedRows reports whether statement reads tables that a load has filled after the transaction began.
func takesStagedRows(statement *query.Statement) bool {
	return statement.Load.Action == query.LoadInsert
}

func (t *Transaction) runSerializableLocked(statement *query.Statement, results query.ResultWriter) error {
	if err := t.checkRestoreLocked(statement); err != nil {
		return err
	}
	if takesStagedRows(statement) {
		if err := t.attachLatestLocked(nil); err != nil {
			return t.failLocked(err)
		}
	}
	for { // Each repetition has locked a further row.
		if err := t.connectLocked(); err != nil {
			return err
		}
		outcome, err := t.runLocked(statement, results)
		if err == nil {
			t.disconnectLocked()
			return results.EndStatement(outcome)
		}
		if errors.Is(err, errMustWait) {
			err = t.waitForLocksLocked()
		}
		if err != nil {
			return err
		}
	}
}

func (t *Transaction) runLocked(statement *query.Statement, results query.ResultWriter) (query.Outcome, error) {
	connection, environment := t.connection.Session, t.newEnvironment(statement)
	environment.Ordinal = len(t.log.Observations)
	isLogged := !t.options.ReadOnly || t.options.IsResumable
	if !isLogged { // Nothing is logged, so the ordinal does not advance.
		environment.Ordinal = rand.Int()
	}
	connection.SetLimits(t.connection.GetLimits())
	t.results = protectedResults{ResultWriter: results, claims: &t.claims}
	t.connection.digester.StartStatement(&t.results, 0)
	if !t.options.ReadOnly {
		connection.StartTracking()
	}
	outcome, err := connection.Run(statement, &environment, &t.connection.digester)
	connection.StopTracking()
	t.schemaVersion = 0
	if err == nil && !t.results.isProtected && !connection.WasInterrupted() {
		err = t.claims.protectRowids()
	}

	if !t.options.ReportsLastInsertID {
		outcome.LastInsertID = 0
	}
	observed := writer.Observation{UnixMilliseconds: environment.UnixMilliseconds, LastInsertID: outcome.LastInsertID, Rowids: t.claims.rowids.TakeLog()}
	observed.Rowids = connection.AppendSequenceValues(observed.Rowids, statement)
	isAbandoned := err != nil || connection.WasInterrupted()
	isCanceled := err != nil && !connection.WasInterrupted() || outcome.Error != nil && outcome.Error.Class == query.ClassCanceled
	hasEffects := connection.StatementTraits()&session.TraitsWithEffects != 0
	switch {
	case errors.Is(err, errMustWait):
		if hasEffects {
			t.discardCopyLocked()
		}
		return outcome, err
	case err != nil && endsTransaction(err):
		return outcome, t.endLocked(err)
	case outcome.Error != nil && outcome.Error.Class == query.ClassUnavailable:
		return outcome, t.endLocked(outcome.Error)
	case isCanceled && hasEffects && t.connection.digester.RowCount() == 0:
		t.discardCopyLocked()
		return outcome, err
	case connection.IsBroken() || !connection.InTransaction() || isAbandoned && hasEffects:
		_ = t.endLocked(errStatementEndedTransaction)
		return outcome, err
	case outcome.Effects != nil && outcome.Effects.LockRequest != nil && outcome.Error != nil: // Only its repetition is logged.
		if hasEffects {
			t.discardCopyLocked()
		}
		return outcome, err
	case !isLogged || isAbandoned && t.connection.digester.RowCount() == 0:
		return outcome, err
	case isAbandoned:
		observed.RowLimit = t.connection.digester.RowCount()
	default:
		t.connection.digester.HashOutcome(outcome)
	}
	t.recordTraitsLocked()
	observed.Digest, observed.HasFailed = t.connection.digester.Digest(), outcome.Error != nil
	if err := t.appendToLog(statement, observed, false); err != nil {
		return outcome, t.endLocked(err)
	}
	if t.hasLoggedLastRun {
		t.recordInputLocked(len(t.log.Observations) - 1)
	}
	if observed.HasFailed && !environment.UndoesFailures {
		t.enableSavepointsLocked()
		if hasEffects {
			t.discardCopyLocked()
		}
	}
	return outcome, err
}
