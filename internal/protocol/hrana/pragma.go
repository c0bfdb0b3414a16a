package hrana

import (
	"strconv"

	"quorate/internal/clientsession"
)

func (s *portableState) hasForeignKeysOff() bool {
	return s.pragmas.Has(clientsession.PragmaForeignKeys)
}

// rewritePragma applies a statement of kindPragma to the stream, and replaces its text with whatever the
// database must still run, which may be nothing. It returns the resulting kind of any statement.
func (e *exchange) rewritePragma(current *step, parsed classification, isInTransaction bool) statementKind {
	if parsed.kind != kindPragma {
		return parsed.kind
	}
	switch pragma := parsed.pragma; {
	case parsed.operand == "" && e.stream.pragmas.Has(pragma):
		current.replaceText("SELECT " + strconv.FormatBool(!pragma.IsOnByDefault()) + " AS " + pragma.String())
	case parsed.operand == "":
	case isInTransaction && pragma == clientsession.PragmaForeignKeys && e.stream.hasForeignKeysOff():
		// Drizzle turns them on between the table rebuilds of a migration, and relies on SQLite to ignore that.
		current.replaceText("")
	case isInTransaction:
		return kindWrite
	default:
		e.stream.pragmas.Apply(parsed.pragma, parsed.operand)
		current.replaceText("")
	}
	return kindRead
}
