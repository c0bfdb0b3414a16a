package engine

import (
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/procedural"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
)

// A statement that defers a constraint trigger makes its transaction stateful, so the commit runs it again. The
// triggers then fire in one more statement, which precedes the checks of locks and of deferred keys.

// deferredRecorder lets a procedural.DeferredLog follow the savepoints of the connection.
type deferredRecorder struct{ *procedural.DeferredLog }

func (deferredRecorder) RecordChange(*rowchange.Change) {}

// Subscribe must be called for a connection that can write.
func (e *Executor) Subscribe(changes *rowchange.Recorder) {
	changes.Subscribe(&e.Violations)
	changes.Subscribe(deferredRecorder{&e.routines.Deferred})
}

func (e *Executor) isTriggerDeferred(trigger *catalog.Trigger) bool {
	return e.isDeferred(&catalog.Constraint{OID: trigger.OID, IsInitiallyDeferred: trigger.IsInitiallyDeferred})
}

func (h routineHost) TryToDefer(trigger *catalog.Trigger) (isDeferred bool, definer catalog.OID, err error) {
	if !h.isTriggerDeferred(trigger) {
		return false, 0, nil
	}
	if source := h.statement; h.transaction.finalStatement == nil {
		h.transaction.finalStatement = &query.Statement{
			SQL: "SET CONSTRAINTS ALL IMMEDIATE", Analysis: query.Analysis{IsKnown: true, MayWrite: true}, Settings: source.Settings, SessionID: source.SessionID,
			DeniesSchemaChange: source.DeniesSchemaChange, TransactionTime: source.TransactionTime, StatementTime: source.StatementTime,
		}
	}
	return true, h.names.definer, h.requestAccess(AccessTransaction, "a write")
}

// FindFinalStatement returns the statement that must run before the commit, or nil.
func (e *Executor) FindFinalStatement() *query.Statement {
	if !e.routines.Deferred.HasPending() {
		return nil
	}
	return e.transaction.finalStatement
}

// listConstraintTriggers returns them as constraints with the OIDs of the triggers.
func (e *Executor) listConstraintTriggers() (keys []catalog.TableConstraint) {
	for _, trigger := range catalog.ListObjects[*catalog.Trigger](e.names.scope.Database) {
		if trigger.IsConstraint {
			keys = append(keys, catalog.TableConstraint{Table: e.names.scope.FindRelationByOID(trigger.Table), Constraint: trigger.DescribeConstraint()})
		}
	}
	return keys
}
