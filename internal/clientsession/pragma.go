package clientsession

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/syntax"
)

// Pragma is a setting that migration tools send outside a transaction. In SQLite it belongs to the connection. The
// engine's settings last for one transaction, so a session repeats them in each. Batons hold the constants.
type Pragma uint8

// The settings.
const (
	PragmaForeignKeys Pragma = iota
	PragmaDeferForeignKeys
	PragmaLegacyAlterTable
)

var pragmaNames = []string{"foreign_keys", "defer_foreign_keys", "legacy_alter_table"}

// FindPragma returns the Pragma with the given name, in any case.
func FindPragma(name string) (_ Pragma, found bool) {
	index := slices.IndexFunc(pragmaNames, func(candidate string) bool { return strings.EqualFold(candidate, name) })
	return Pragma(index), index >= 0
}

// String returns the name of p.
func (p Pragma) String() string { return pragmaNames[p] }

// IsOnByDefault returns the value of p in a new session.
func (p Pragma) IsOnByDefault() bool { return p == PragmaForeignKeys }

// IsChangedBy reports whether operand, the argument of a PRAGMA statement, differs from the default of p.
func (p Pragma) IsChangedBy(operand string) bool {
	return syntax.IsPragmaEnabled(operand) != p.IsOnByDefault()
}

// PragmaSet has the bit of each Pragma that does not have its default value.
type PragmaSet uint64

// Has reports whether pragma is changed.
func (s PragmaSet) Has(pragma Pragma) bool { return s&(1<<pragma) != 0 }

// Apply takes a PRAGMA statement with an operand.
func (s *PragmaSet) Apply(pragma Pragma, operand string) {
	if *s &^= 1 << pragma; pragma.IsChangedBy(operand) {
		*s |= 1 << pragma
	}
}

// TakeScript returns the statements that start a transaction that may write. As in SQLite, defer_foreign_keys
// applies to that transaction only.
func (s *PragmaSet) TakeScript() (script string) {
	for pragma := range Pragma(len(pragmaNames)) {
		if s.Has(pragma) {
			script += "PRAGMA " + pragma.String() + "=" + strconv.FormatBool(!pragma.IsOnByDefault()) + ";"
		}
	}
	*s &^= 1 << PragmaDeferForeignKeys
	return script
}
