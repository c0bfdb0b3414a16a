package session

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// RedefineTables implements engine.Connection. Unlike EditSchema, it does not parse the definitions of all other tables again.
func (c *postgresConnection) RedefineTables(definitionsByName map[string]string) error {
	s, names := c.session, slices.Sorted(maps.Keys(definitionsByName))
	var edits strings.Builder
	var rowids []int64
	hasTrigger := false
	for _, name := range names {
		literal := syntax.QuoteString(name)
		err := s.ForEachRow("SELECT rowid, type FROM sqlite_schema WHERE tbl_name = "+literal, func(row []query.Value) error {
			kind := string(row[1].Bytes())
			if rowids, hasTrigger = append(rowids, row[0].Integer()), hasTrigger || kind == "trigger"; kind == "table" {
				fmt.Fprintf(&edits, "UPDATE sqlite_schema SET sql = %s WHERE rowid = %d;", syntax.QuoteString(definitionsByName[name]), row[0].Integer())
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	cookie, err := s.QueryInteger(schemaCookieSQL)
	if err != nil {
		return err
	} else if hasTrigger {
		return s.EditSchema(edits.String())
	}
	s.transaction.traits |= TraitWrites | TraitStateful | TraitChangesSchema
	s.markReparsedTables(names)
	// The query makes the loaded schema current.
	err = s.ExecuteTrusted(fmt.Sprintf("SELECT 1 FROM sqlite_schema LIMIT 1; PRAGMA writable_schema=ON; %s PRAGMA writable_schema=OFF; %s=%d",
		&edits, schemaCookieSQL, cookie+1))
	if err == nil {
		s.SetSchemaCookie(uint32(cookie + 1))
		err = s.UpdateSchema(names, rowids, len(names) > 0)
	}
	if err != nil {
		s.MarkBroken(err)
	}
	return err
}

// markReparsedTables makes TryToUpdateSchema restore the order of the tables' foreign keys, even if their definitions change back.
func (s *Session) markReparsedTables(names []string) {
	shared := s.definitions.snapshot
	if shared == nil || len(names) == 0 {
		return
	}
	marked := *shared
	marked.tables, marked.tablesByName = slices.Clone(shared.tables), maps.Clone(shared.tablesByName)
	for _, name := range names {
		if table := shared.tablesByName[name]; table != nil {
			changed := *table
			changed.hash = 0
			marked.tables[slices.Index(shared.tables, table)], marked.tablesByName[name] = &changed, &changed
		}
	}
	s.definitions.snapshot = &marked
}
