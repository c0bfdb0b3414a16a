package engine

import (
	"context"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
)

// loggedStatementBytes estimates the memory of a logged statement besides its encoding.
const loggedStatementBytes = 128

// Run runs one statement. The transaction survives an ordinary failure of the statement, and the
// cancellation of a read. It ends if a write is interrupted or if SQLite rolls back.
func (t *Transaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if err := t.lockForCall(ctx); err != nil {
		return err
	}
	defer t.unlockAfterCall()
	if err := t.acquirePriorityIfNeeded(statement.SQL); err != nil {
		return err
	}
	outcome, err := t.runLocked(statement, results)
	if err != nil {
		return err
	}
	outcome.LastInsertID = 0 // It is not validated at commit.
	return results.EndStatement(outcome)
}

// acquirePriorityIfNeeded takes the priority lock for a client that has just had a conflict, and for
// a statement that reveals a generated key, which any concurrent insert would invalidate.
func (t *Transaction) acquirePriorityIfNeeded(sql string) (err error) {
	if t.priority != nil || t.options.ReadOnly {
		return nil
	}
	if t.options.ConflictCount == 0 {
		// Run reports a compilation error as the result of the statement.
		if _, traits, _ := t.describeLocked(sql); traits&session.TraitReturnsInsertedKey == 0 {
			return t.endReason
		}
	}
	if t.priority, err = t.engine.gate.acquirePriority(t.ctx, t.options.ConflictCount); err != nil {
		return err
	}
	if t.engine.store.Sequence() == t.view.sequence {
		return nil
	}
	if err := t.moveToLatestVersion(); err != nil {
		return t.endLocked(err)
	}
	return nil
}

// moveToLatestVersion repeats the statements so far on the latest version.
func (t *Transaction) moveToLatestVersion() error {
	t.view.detach()
	if err := t.view.attach(t.engine.store.Acquire()); err != nil {
		return err
	}
	t.view.session.SetLimits(t.view.getReadLimits())
	failure, err := t.digester.replayTransaction(t.view.session, &t.log)
	if failure != nil {
		return failure
	}
	return err
}

func (t *Transaction) runLocked(statement *query.Statement, results query.ResultWriter) (query.Outcome, error) {
	connection, environment := t.view.session, t.log.environment
	environment.UnixMilliseconds, environment.Ordinal = time.Now().UnixMilli(), len(t.log.observations)
	if t.options.ReadOnly { // Nothing is logged, so the ordinal does not advance.
		environment = session.NewEnvironment(time.Now())
	}
	connection.SetLimits(t.view.getReadLimits())
	t.digester.startStatement(results, 0)
	outcome, err := connection.Run(statement, &environment, &t.digester)
	t.schemaVersion = 0

	observed := observation{unixMilliseconds: environment.UnixMilliseconds}
	isAbandoned := err != nil || connection.WasInterrupted()
	hasEffects := connection.StatementTraits()&session.TraitsWithEffects != 0
	switch {
	case connection.IsBroken() || !connection.InTransaction() || isAbandoned && hasEffects:
		_ = t.endLocked(query.NewError(query.ClassInvalid, "the transaction was rolled back when a statement failed"))
		return outcome, err
	case t.options.ReadOnly || isAbandoned && t.digester.rowCount == 0:
		return outcome, err
	case isAbandoned:
		observed.rowLimit = t.digester.rowCount
	default:
		t.digester.hashOutcome(outcome)
	}
	observed.digest = t.digester.digest
	if err := t.appendToLog(statement, observed); err != nil {
		return outcome, t.endLocked(err)
	}
	return outcome, err
}

func (t *Transaction) appendToLog(statement *query.Statement, observed observation) error {
	encoded := query.AppendStatement(make([]byte, 0, estimateEncodedBytes(statement)), statement)
	size := int64(len(encoded)) + loggedStatementBytes
	if t.logBytes+size > query.MaxRequestBytes {
		return query.NewError(query.ClassLimit, "the statements of the transaction exceed the limit of %d bytes", query.MaxRequestBytes)
	}
	if !t.engine.sessionMemory.TryAcquire(size) {
		return query.NewError(query.ClassOverloaded, "open transactions have exhausted their shared memory")
	}
	t.logBytes += size
	var logged query.Statement
	reader := codec.NewReader(encoded)
	query.ReadStatement(&reader, &logged)
	t.log.request.Statements = append(t.log.request.Statements, logged)
	t.log.observations = append(t.log.observations, observed)
	return nil
}
