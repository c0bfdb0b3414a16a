package session

import (
	"fmt"

	"quorate/internal/sql/syntax"
)

// flushVirtualTablesSQL must precede a reset of the schema inside a transaction. The reset makes later
// statements open second instances of the virtual tables, which cannot see what the first ones buffer.
const flushVirtualTablesSQL = "SAVEPOINT flush; RELEASE flush"

// Substitute can give a schema change its effect in another way than SQLite would. It is called after sql,
// one statement, has been compiled and permitted. SQLite runs the statement unless it returns true.
type Substitute func(connection *Session, sql string) (isDone bool, err error)

// executeOrSubstitute runs statement, whose text is sql.
func (r *scriptRun) executeOrSubstitute(statement *preparedStatement, sql string) (err error) {
	s := r.session
	removal, err := s.prepareRebuildStep(statement, sql)
	if err != nil {
		return err
	}
	if statement.droppedTable != "" {
		if err := s.recordDroppedTable(statement.droppedTable); err != nil {
			return err
		}
	}
	if statement.traits&TraitChangesSchema == 0 {
		if err := r.executeRowChange(statement, sql); err != nil || r.deliveryError != nil {
			return err
		}
		return s.inheritSourceKey(statement)
	}
	counters, isDone := s.Counters(), false
	typing, err := s.readTableTyping(sql)
	if err != nil {
		return err
	}
	dependencies, err := s.prepareDependencyUpdate(sql)
	if err != nil {
		return err
	}
	if s.Substitute != nil {
		isDone, err = s.Substitute(s, sql)
	}
	if err == nil && !isDone {
		s.SetCounters(counters)
		err = r.executeStatement(statement)
	}
	if err == nil {
		err = s.restoreTableTyping(typing)
	}
	if err == nil {
		err = s.updateDependencies(dependencies)
	}
	if err == nil {
		err = s.completeRebuildStep(removal)
	}
	// SQLite and a substitute flush virtual tables at different times, and each flush changes the counters. Only the
	// replay of a 0.2.0 log, which chooses no rowids, needs them as SQLite leaves them.
	if err == nil && s.choosesRowids {
		s.SetCounters(counters)
	}
	return err
}

func (s *Session) recordDroppedTable(name string) error {
	schemaRowid, err := s.QueryInteger("SELECT rowid FROM sqlite_schema WHERE type = 'table' AND name = " + syntax.QuoteString(name))
	s.transaction.droppedSchemaRowids = append(s.transaction.droppedSchemaRowids, schemaRowid)
	return err
}

// DroppedSchemaRowids returns the rowids in sqlite_schema of the tables that the statements since Begin have
// tried to drop. SQLite can give such a rowid to the next object that is created.
func (s *Session) DroppedSchemaRowids() []int64 { return s.transaction.droppedSchemaRowids }

// ExecuteWithoutRowCheck runs sql, an ADD COLUMN, without checking the constraints on the existing rows.
func (s *Session) ExecuteWithoutRowCheck(sql string) error {
	s.host.skipsRowCheck = true
	defer func() { s.host.skipsRowCheck = false }()
	return s.Execute(sql)
}

// EditSchema runs sql, which may write sqlite_schema, and then reloads the schema. After an error the
// session must be closed.
func (s *Session) EditSchema(sql string) error {
	cookie, err := s.QueryInteger("PRAGMA schema_version")
	if err != nil {
		return err
	}
	s.transaction.traits |= TraitWrites | TraitStateful | TraitChangesSchema
	return s.ExecuteTrusted(fmt.Sprintf("%s; PRAGMA writable_schema=ON; %s; PRAGMA schema_version=%d; PRAGMA writable_schema=RESET",
		flushVirtualTablesSQL, sql, cookie+1))
}
