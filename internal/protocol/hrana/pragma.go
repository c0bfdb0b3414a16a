package hrana

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/syntax"
)

// streamPragma is a setting that migration tools send outside a transaction. In SQLite it belongs to the
// connection. The engine's settings last for one transaction, so the stream repeats them in each.
type streamPragma struct {
	name         string
	defaultValue bool
}

const (
	pragmaForeignKeys = iota
	pragmaDeferForeignKeys
	pragmaLegacyAlterTable
)

var streamPragmas = []streamPragma{
	pragmaForeignKeys:      {"foreign_keys", true},
	pragmaDeferForeignKeys: {"defer_foreign_keys", false},
	pragmaLegacyAlterTable: {"legacy_alter_table", false},
}

// findStreamPragma returns an index in streamPragmas, or -1.
func findStreamPragma(name string) int {
	return slices.IndexFunc(streamPragmas, func(pragma streamPragma) bool { return strings.EqualFold(pragma.name, name) })
}

func (s *portableState) isPragmaChanged(index int) bool { return s.changedPragmas&(1<<index) != 0 }

func (s *portableState) hasForeignKeysOff() bool { return s.isPragmaChanged(pragmaForeignKeys) }

// setPragma takes a statement of kindPragma with an operand.
func (s *portableState) setPragma(parsed classification) {
	s.changedPragmas &^= 1 << parsed.pragmaIndex
	if syntax.IsPragmaEnabled(parsed.operand) != streamPragmas[parsed.pragmaIndex].defaultValue {
		s.changedPragmas |= 1 << parsed.pragmaIndex
	}
}

// takePragmaScript returns the statements that start a transaction that may write. As in SQLite,
// defer_foreign_keys applies to that transaction only.
func (s *portableState) takePragmaScript() (script string) {
	for index, pragma := range streamPragmas {
		if s.isPragmaChanged(index) {
			script += "PRAGMA " + pragma.name + "=" + strconv.FormatBool(!pragma.defaultValue) + ";"
		}
	}
	s.changedPragmas &^= 1 << pragmaDeferForeignKeys
	return script
}

// rewritePragma applies a statement of kindPragma to the stream, and replaces its text with whatever the
// database must still run, which may be nothing. It returns the resulting kind of any statement.
func (e *exchange) rewritePragma(current *step, parsed classification, isInTransaction bool) statementKind {
	if parsed.kind != kindPragma {
		return parsed.kind
	}
	index, pragma := parsed.pragmaIndex, streamPragmas[parsed.pragmaIndex]
	switch {
	case parsed.operand == "" && e.stream.isPragmaChanged(index):
		current.replaceText("SELECT " + strconv.FormatBool(!pragma.defaultValue) + " AS " + pragma.name)
	case parsed.operand == "":
	case isInTransaction && index == pragmaForeignKeys && e.stream.hasForeignKeysOff():
		// Drizzle turns them on between the table rebuilds of a migration, and relies on SQLite to ignore that.
		current.replaceText("")
	case isInTransaction:
		return kindWrite
	default:
		e.stream.setPragma(parsed)
		current.replaceText("")
	}
	return kindRead
}
