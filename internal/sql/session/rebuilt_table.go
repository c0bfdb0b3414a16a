package session

import (
	"strings"

	"quorate/internal/sql/rowid"
	"quorate/internal/sql/syntax"
)

// A migration rebuilds a table in one transaction: it drops the table, and renames a copy to its name.
// The copy inherits the dropped table's value in rowid.SequenceTable.

// recordDroppedKey precedes DROP TABLE. An untyped AUTOINCREMENT table loses its value, as in SQLite.
func (s *Session) recordDroppedKey(table string) error {
	if s.keepsLegacyBehavior() {
		return nil
	}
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

// inheritDroppedKey follows sql, a successful schema change.
func (s *Session) inheritDroppedKey(sql string) error {
	if len(s.transaction.droppedKeyByTable) == 0 {
		return nil
	}
	summary := syntax.SQLite.Summarize(sql)
	if !summary.RenamesTable {
		return nil
	}
	tokens := syntax.Tokenize(summary.Text)
	table := tokens[len(tokens)-1].Unquote()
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
