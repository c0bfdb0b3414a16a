package translate

import (
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// SQLite ignores the case of a quoted name too. This file refuses the statements in which it would take
// two of PostgreSQL's names for one.

func (t *translator) checkDistinctNames(left, right syntax.Token) {
	t.addWork(nameComparisonWork)
	if t.isPostgreSQL && strings.EqualFold(left.Unquote(), right.Unquote()) && foldName(left) != foldName(right) {
		panic(newCaseError(left.Text, right.Text))
	}
}

func newCaseError(left, right string) *sqlstate.Error {
	return sqlstate.NewError(sqlstate.FeatureNotSupported, "the names %.64s and %.64s differ only in case", left, right).WithHint("Rename one of them.")
}

// getFoldedName returns the name that f has in PostgreSQL.
func (f *field) getFoldedName() string {
	if f.definition != nil {
		return foldName(f.definition.Name)
	}
	return f.name
}

// checkJoinedName examines the columns of sources that USING or NATURAL would merge with column.
func (t *translator) checkJoinedName(sources []*source, column *field) {
	if !t.isPostgreSQL {
		return
	}
	for _, table := range sources {
		for index := range table.fields {
			other := &table.fields[index]
			if other.name != column.name && strings.EqualFold(other.name, column.name) && other.getFoldedName() != column.getFoldedName() {
				panic(newCaseError(other.name, column.name))
			}
		}
	}
}

// formatNameCheck returns the precondition of a statement with IF EXISTS or IF NOT EXISTS, or "". It fails
// if SQLite would find an object that has another name in PostgreSQL.
func (t *translator) formatNameCheck(statement syntax.Statement) string {
	var name syntax.Token
	isConditional, isDrop := false, false
	switch statement := statement.(type) {
	case *syntax.Drop:
		name, isConditional, isDrop = statement.Name, statement.IfExists, true
	case *syntax.CreateTable:
		name, isConditional = statement.Name, statement.IfNotExists
	case *syntax.CreateIndex:
		name, isConditional = statement.Name, statement.IfNotExists
	}
	if !isConditional || t.isSQLiteClient {
		return ""
	}
	// A stored statement has the name right after its keywords, of which CREATE VIRTUAL TABLE are the longest.
	const foldedNameSQL = `iif(instr(sql, '"' || name || '"') BETWEEN 1 AND 22 OR instr(name, '"'), name, lower(name))`
	spelling := syntax.QuoteString(name.Unquote())
	failure := newFailure(sqlstate.FeatureNotSupported, "the name "+name.Text+" differs only in case from an existing one"+
		sqlstate.HintSeparator+"Spell and quote it as SELECT sql FROM sqlite_schema shows it.")
	sql := "SELECT " + failure.sql + " FROM main.sqlite_schema WHERE name = " + spelling + " COLLATE NOCASE AND " + foldedNameSQL + " <> " + syntax.QuoteString(foldName(name))
	if !isDrop { // ALTER TABLE quotes a new name that the client has not quoted.
		sql += " AND name <> " + spelling
	}
	return sql
}
