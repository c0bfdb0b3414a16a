package shell

import (
	"fmt"
	"slices"

	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// isPostgres reports whether the statements are in the dialect of a PostgreSQL database.
func (s *Shell) isPostgres() bool {
	return s.options.Database != "" && s.options.Database != query.DefaultDatabase
}

const postgresTablesQuery = `SELECT relname FROM pg_catalog.pg_class AS c JOIN pg_catalog.pg_namespace AS n ON n.oid = c.relnamespace
	WHERE relkind IN ('r', 'v') AND nspname = 'public' AND relname LIKE $1 ORDER BY relname`

// sqliteCommands holds the commands that generate SQL in SQLite's dialect.
var sqliteCommands = []string{".schema", ".import", ".copy"}

func (s *Shell) checkCommand(name string) error {
	if s.isPostgres() && slices.Contains(sqliteCommands, name) {
		return fmt.Errorf(`%s needs the database %s; for a PostgreSQL database, use psql's \d and \copy`, name, query.DefaultDatabase)
	}
	return nil
}

// findStatementStart returns the offset of the first token of text that is no semicolon, or -1.
func (b *inputBuffer) findStatementStart(text string) int {
	if !b.isPostgres {
		return syntax.FindStatementStart(text)
	}
	scanner := scan.NewScanner(text)
	token := scanner.Next()
	for token.IsPunctuation(';') {
		token = scanner.Next()
	}
	if token.Kind == scan.End {
		return -1
	}
	return token.Offset
}

// cutPostgresStatement is cutItem for a statement.
func cutPostgresStatement(text string) (statement, rest string, isTerminated bool) {
	statement, rest, offset := scan.CutStatement(text)
	scanner := scan.NewScanner(text[offset+len(statement):])
	return statement, rest, scanner.Next().IsPunctuation(';')
}
