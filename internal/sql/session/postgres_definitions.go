package session

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// RedefineTables implements engine.Connection. Unlike EditSchema, it does not parse the definitions of all other tables again.
func (c *postgresConnection) RedefineTables(definitionsByName map[string]string) error {
	s, names := c.session, slices.Sorted(maps.Keys(definitionsByName))
	var edits strings.Builder
	literals := make([]string, len(names))
	for index, name := range names {
		literals[index] = syntax.QuoteString(name)
		fmt.Fprintf(&edits, "UPDATE sqlite_schema SET sql = %s WHERE name = %s;", syntax.QuoteString(definitionsByName[name]), literals[index])
	}
	var triggerCount int64
	cookie, err := s.QueryInteger(schemaCookieSQL)
	if err == nil && len(names) > 0 {
		triggerCount, err = s.QueryInteger("SELECT count(*) FROM sqlite_schema WHERE type = 'trigger' AND tbl_name IN (" + strings.Join(literals, ", ") + ")")
	}
	if err != nil {
		return err
	}
	if loadedCookie, found := s.GetLoadedCookie(); !found || int64(loadedCookie) != cookie || triggerCount > 0 {
		return s.EditSchema(edits.String())
	}
	s.transaction.traits |= TraitWrites | TraitStateful | TraitChangesSchema
	err = s.ExecuteTrusted(fmt.Sprintf("PRAGMA writable_schema=ON; %s PRAGMA writable_schema=OFF; %s=%d", &edits, schemaCookieSQL, cookie+1))
	if err == nil {
		err = s.ReloadTables(names, int32(cookie+1))
	}
	if err != nil {
		s.MarkBroken(err)
	}
	return err
}

// GetSchemaVersion implements engine.Connection.
func (c *postgresConnection) GetSchemaVersion() uint64 { return c.session.definitions.schemaVersion }
