package session

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// loadShadowTables lists the tables in which virtual tables store their data, until the schema changes.
// Unrelated rows of a virtual table share their rows, so those are never locked.
func (s *Session) loadShadowTables() error {
	if s.shadowTables != nil {
		return nil
	}
	names := map[string]bool{}
	err := s.ForEachRow("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0", func(row []query.Value) error {
		for _, name := range syntax.ListShadowTables(string(row[0].Bytes()), string(row[1].Bytes())) {
			names[name] = true
		}
		return nil
	})
	if err == nil {
		s.shadowTables = names
	}
	return err
}
