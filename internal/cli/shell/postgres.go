package shell

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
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

// neutralWords can follow the verb of a transaction command without asking for more than one atomic request does.
var neutralWords = strings.Fields("work transaction isolation level serializable repeatable read committed uncommitted write not deferrable")

// classifyPostgresBoundary reports whether sql begins or ends a queued transaction. The server refuses the other commands.
func classifyPostgresBoundary(sql string) (_ query.Verb, isBoundary bool) {
	analysis, scanner := scan.Classify(sql).Analysis, scan.NewScanner(sql)
	isBoundary = analysis.Verb == query.VerbBegin || analysis.EndsTransaction
	scanner.Next()
	for token := scanner.Next(); isBoundary && token.Kind != scan.End; token = scanner.Next() {
		isBoundary = token.IsPunctuation(',') || token.IsPunctuation(';') || slices.ContainsFunc(neutralWords, token.IsWord)
	}
	return analysis.Verb, isBoundary
}

// applySavepointCommand edits the queue, because a request for a PostgreSQL database has no savepoints. As at ROLLBACK,
// the statements that are undone never run.
func (t *queuedTransaction) applySavepointCommand(verb query.Verb, sql string) error {
	var names []string
	scanner := scan.NewScanner(sql)
	scanner.Next()
	for token := scanner.Next(); token.Kind != scan.End && !token.IsPunctuation(';'); token = scanner.Next() {
		names, _ = types.SplitIdentifiers(token.Text, ',')
	}
	if len(names) != 1 {
		t.isIncomplete = true
		return fmt.Errorf("%q names no savepoint", sql)
	}
	switch index := t.savepoints.Find(names[0], false); {
	case verb == query.VerbSavepoint:
		t.savepoints.Push(names[0], len(t.statements))
	case index < 0:
		t.isIncomplete = true
		return fmt.Errorf("savepoint %q does not exist", names[0])
	case verb == query.VerbRelease:
		t.savepoints.Release(index)
	default:
		t.statements = t.statements[:t.savepoints.RollBackTo(index)]
	}
	return nil
}
