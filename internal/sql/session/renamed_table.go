package session

import "quorate/internal/sql/syntax"

// executeAndRecordRename is executeOrSubstitute. It adds a table that statement has renamed to
// Session.DroppedSchemaRowids, because rowchange.Moves selects tables by name.
func (r *scriptRun) executeAndRecordRename(statement *preparedStatement, sql string) error {
	if statement.alteredTable == "" {
		return r.executeOrSubstitute(statement, sql)
	}
	s, rowidSQL := r.session, "SELECT rowid FROM sqlite_schema WHERE type = 'table' AND name = "+syntax.QuoteString(statement.alteredTable)
	oldRowid, err := s.QueryInteger(rowidSQL)
	if err != nil {
		return err
	}
	if err := r.executeOrSubstitute(statement, sql); err != nil {
		return err
	}
	newRowid, err := s.QueryInteger(rowidSQL)
	if newRowid != oldRowid {
		s.transaction.droppedSchemaRowids = append(s.transaction.droppedSchemaRowids, oldRowid)
	}
	return err
}
