package session

import (
	"cmp"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// prepareVirtualTableDrop handles compileError, the failure of the first statement of text. SQLite
// cannot drop a virtual table without its module, and a restored database can hold one, such as an
// FTS4 table. For that DROP TABLE, the result edits the schema itself.
func (s *Session) prepareVirtualTableDrop(text string, compileError error) (*preparedStatement, error) {
	if compileError == nil || query.GetClass(compileError) != query.ClassSQL {
		return nil, compileError
	}
	statement, rest := syntax.CutStatement(text)
	tree, _ := syntax.SQLite.Parse(statement)
	drop, isDrop := tree.(*syntax.Drop)
	if !isDrop || !drop.Object.Is("TABLE") || !strings.EqualFold(cmp.Or(drop.Schema.Unquote(), "main"), "main") {
		return nil, compileError
	}
	var dropSQL string
	err := s.ForEachRow("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0 AND name = "+
		syntax.QuoteString(drop.Name.Unquote())+" COLLATE NOCASE", func(row []query.Value) error {
		dropSQL = buildVirtualTableDrop(string(row[0].Bytes()), string(row[1].Bytes()))
		return nil
	})
	if err != nil || dropSQL == "" {
		return nil, cmp.Or(err, compileError)
	}
	s.host.authorizeSchemaChange(sqlite.ActionDropTable, "", "main")
	return s.prepareAction(text, len(text)-len(rest), func() error { return s.ExecuteTrusted(dropSQL) })
}

// buildVirtualTableDrop redefines the table as a view, which has no pages either. DROP VIEW then
// updates the schema version, and makes a rollback reload the schema.
func buildVirtualTableDrop(name, definition string) string {
	statements := []string{
		flushVirtualTablesSQL,
		"PRAGMA writable_schema=ON",
		"UPDATE sqlite_schema SET type = 'view', sql = " + syntax.QuoteString("CREATE VIEW "+syntax.QuoteIdentifier(name)+" AS SELECT 1") +
			" WHERE type = 'table' AND name = " + syntax.QuoteString(name),
		"PRAGMA writable_schema=RESET",
		"DROP VIEW " + syntax.QuoteIdentifier(name),
	}
	for _, shadowName := range syntax.ListShadowTables(name, definition) {
		statements = append(statements, "DROP TABLE IF EXISTS "+syntax.QuoteIdentifier(shadowName))
	}
	return strings.Join(statements, ";")
}
