package session

import (
	"strings"

	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// A migration rebuilds a table in one transaction: it drops the table, and renames a copy to its name,
// or it renames the table first. The copy inherits the old table's value in rowid.SequenceTable.

// tableRemoval is a statement that frees the name of table. newName is "" for DROP TABLE.
type tableRemoval struct{ table, newName string }

// prepareRebuildStep precedes statement, whose text is sql. The result is zero unless it drops or renames a table.
func (s *Session) prepareRebuildStep(statement *preparedStatement, sql string) (removal tableRemoval, _ error) {
	if s.transaction.traits&TraitChangesSchema == 0 || s.keepsLegacyBehavior() {
		return removal, nil
	}
	s.transaction.rebuilds.recordSourceTables(statement)
	removal.table = statement.droppedTable
	if statement.alteredTable != "" {
		if summary := syntax.SQLite.Summarize(sql); summary.RenamesTable {
			tokens := syntax.Tokenize(summary.Text)
			removal = tableRemoval{statement.alteredTable, strings.Clone(tokens[len(tokens)-1].Unquote())}
		}
	}
	if removal.table == "" {
		return removal, nil
	}
	if err := s.recordRemovedTyping(removal.table); err != nil {
		return removal, err
	}
	return removal, s.recordDroppedKey(removal.table)
}

// completeRebuildStep follows a successful schema change.
func (s *Session) completeRebuildStep(removal tableRemoval) error {
	if removal.newName == "" {
		formerName, found := s.transaction.formerNameByTable[strings.ToLower(removal.table)]
		if !found {
			return nil
		}
		if err := s.recordRenamedTableDrop(removal.table, formerName); err != nil {
			return err
		}
		return s.inheritDroppedKey(formerName)
	}
	if s.transaction.formerNameByTable == nil {
		s.transaction.formerNameByTable = map[string]string{}
	}
	s.transaction.formerNameByTable[strings.ToLower(removal.newName)] = removal.table
	s.transaction.rebuilds.recordRename(removal.table, removal.newName)
	return s.inheritDroppedKey(removal.newName)
}

// inheritSourceKey follows a row change. A table inherits its key as soon as statement inserts into it from
// the table that had its name, because the transaction may keep that table.
func (s *Session) inheritSourceKey(statement *preparedStatement) error {
	if len(s.transaction.formerNameByTable) == 0 {
		return nil
	}
	for _, source := range statement.usedTables {
		formerName, found := s.transaction.formerNameByTable[strings.ToLower(source)]
		for _, write := range statement.writes {
			if found && write.action == sqlite.ActionInsert && strings.EqualFold(write.table, formerName) {
				return s.inheritDroppedKey(write.table)
			}
		}
	}
	return nil
}

// recordDroppedKey precedes DROP TABLE and RENAME TO. An untyped AUTOINCREMENT table loses its value, as in SQLite.
func (s *Session) recordDroppedKey(table string) error {
	if exists, err := s.hasSequenceTable(); !exists {
		return err
	}
	key, err := s.QueryInteger("SELECT CAST(seq AS INTEGER) FROM " + rowid.SequenceTable + " WHERE name = " + syntax.QuoteString(table))
	if key <= 0 || err != nil {
		return err
	}
	if column, isTyped, err := s.findReusableKey(table); column == "" && !isTyped {
		return err
	}
	if s.transaction.droppedKeyByTable == nil {
		s.transaction.droppedKeyByTable = map[string]int64{}
	}
	s.transaction.droppedKeyByTable[strings.ToLower(table)] = key
	return nil
}

// inheritDroppedKey gives table the key that recordDroppedKey has recorded for its name.
func (s *Session) inheritDroppedKey(table string) error {
	key, found := s.transaction.droppedKeyByTable[strings.ToLower(table)]
	if !found {
		return nil
	}
	s.catalog.Clear()
	column, _, err := s.findReusableKey(table)
	if err != nil {
		return err
	}
	if relation, _ := s.catalog.GetRelation(table); column != "" || relation != nil && relation.HasAutoincrement() {
		return s.retireKey(table, key)
	}
	return nil
}
