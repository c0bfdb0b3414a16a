package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// shadowTable is named after its virtual table, followed by suffix.
type shadowTable struct{ virtualTable, suffix string }

// rtreeDeletion identifies the last deletion from the shadow table _rowid of an R-Tree.
type rtreeDeletion struct {
	key rowlock.Key
	// totalChanges is sqlite.Counters.TotalChanges, which increases at the end of each statement of the module.
	totalChanges int64
}

// recordChangedVirtualRow follows change in shadow. Some shadow tables have one row for each row of their virtual table.
// An R-Tree runs DELETE for a changed row, and REPLACE for a neighbor that only moves to another node.
func (s *Session) recordChangedVirtualRow(shadow shadowTable, change *rowchange.Change) {
	getKey := func(rowid int64) rowlock.Key {
		return rowchange.ExtendRowKey(hashTableName(shadow.virtualTable), query.NewInteger(rowid))
	}
	switch isInsertion := change.Operation == sqlite.ActionInsert; {
	case (shadow.suffix == "_content" || shadow.suffix == "_docsize") && !isInsertion:
		s.ChangedRows.AddKey(getKey(change.OldRowid))
	case shadow.suffix != "_rowid":
	case change.Operation == sqlite.ActionDelete:
		s.lastRtreeDeletion = rtreeDeletion{getKey(change.OldRowid), s.Counters().TotalChanges}
		s.ChangedRows.AddKey(s.lastRtreeDeletion.key)
	case isInsertion && s.lastRtreeDeletion == (rtreeDeletion{getKey(change.NewRowid), s.Counters().TotalChanges}):
		s.ChangedRows.RemoveLastKey(s.lastRtreeDeletion.key)
	}
}

// loadShadowTables lists the tables in which virtual tables store their data, until the schema changes.
// Unrelated rows of a virtual table share their rows, so those are never locked.
func (s *Session) loadShadowTables() error {
	if s.shadowTables != nil {
		return nil
	}
	names := map[string]shadowTable{}
	err := s.forEachSchemaRow("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0", func(row []query.Value) error {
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
