package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// shadowTable is named after its virtual table, followed by suffix.
type shadowTable struct{ virtualTable, suffix string }

// recordChangedVirtualRow follows the deletion of rowid from shadow, or its update. Some shadow tables have one row
// for each row of their virtual table. That of an R-Tree is ignored, because a write also replaces the rows of its neighbors.
func (s *Session) recordChangedVirtualRow(shadow shadowTable, rowid int64) {
	if shadow.suffix == "_content" || shadow.suffix == "_docsize" {
		s.ChangedRows.AddKey(hashKeyValue(hashTableName(shadow.virtualTable), query.NewInteger(rowid)))
	}
}

// loadShadowTables lists the tables in which virtual tables store their data, until the schema changes.
// Unrelated rows of a virtual table share their rows, so those are never locked.
func (s *Session) loadShadowTables() error {
	if s.shadowTables != nil {
		return nil
	}
	names := map[string]shadowTable{}
	err := s.ForEachRow("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0", func(row []query.Value) error {
		for _, name := range syntax.ListShadowTables(string(row[0].Bytes()), string(row[1].Bytes())) {
			names[name] = shadowTable{name[:len(row[0].Bytes())], name[len(row[0].Bytes()):]}
		}
		return nil
	})
	if err == nil {
		s.shadowTables = names
	}
	return err
}
