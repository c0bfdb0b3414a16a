package session

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// columnAlteration replaces the definition of a column in sqlite_schema, as libSQL does. Unlike libSQL,
// it refuses a definition that the existing rows do not satisfy.
type columnAlteration struct {
	session *Session
	syntax.AlterColumn
	// table and column are quoted.
	table, column string
	// oldType and newType are the declared types in upper case. buildDefinition sets them.
	oldType, newType string
}

// prepareColumnAlteration returns the statement for parsed, which has the first length bytes of text.
func (s *Session) prepareColumnAlteration(parsed syntax.AlterColumn, text string, length int) (*preparedStatement, error) {
	a := &columnAlteration{
		session: s, AlterColumn: parsed,
		table: syntax.QuoteWithBackticks(parsed.Table.Unquote()), column: syntax.QuoteWithBackticks(parsed.Column.Unquote()),
	}
	// Compiling this checks both names, and shows the authorizer and its observer that the table changes.
	if _, err := s.describeColumns("ALTER TABLE " + a.table + " RENAME COLUMN " + a.column + " TO " + a.column); err != nil {
		return nil, err
	}
	return s.prepareAction(text, length, a.run)
}

func (a *columnAlteration) newError(format string, arguments ...any) error {
	return query.NewError(query.ClassInvalid, "cannot alter column %.64q of table %.64q: %s",
		a.Column.Unquote(), a.Table.Unquote(), fmt.Sprintf(format, arguments...))
}

func (a *columnAlteration) run() error {
	s := a.session
	counters := s.Counters()
	defer func() {
		if !s.IsBroken() {
			s.SetCounters(counters)
		}
	}()
	condition := " WHERE type = 'table' AND name = " + syntax.QuoteString(a.Table.Unquote()) + " COLLATE NOCASE"
	var oldDefinition string
	err := s.ForEachRow("SELECT sql FROM sqlite_schema"+condition, func(row []query.Value) error {
		oldDefinition = string(row[0].Bytes())
		return nil
	})
	if err != nil {
		return err
	}
	newDefinition, changesDefault, err := a.buildDefinition(oldDefinition)
	if err == nil {
		err = a.checkConversion()
	}
	if err == nil && changesDefault {
		err = a.storeDefaults()
	}
	if err != nil {
		return err
	}
	setDefinition := func(definition string) error {
		return s.EditSchema("UPDATE sqlite_schema SET sql = " + syntax.QuoteString(definition) + condition)
	}
	if err = setDefinition(newDefinition); err == nil {
		err = a.checkRows()
	}
	if err == nil && hasRealAffinity(a.oldType) != hasRealAffinity(a.newType) { // Stored generated columns now have other inputs.
		err = a.storeDefaults()
	}
	if err == nil {
		err = a.checkReferences()
	}
	if err != nil && !s.IsBroken() && !s.WasInterrupted() { // An interactive transaction continues.
		return cmp.Or(setDefinition(oldDefinition), err)
	}
	return err
}

// buildDefinition also reports whether the new definition can give another default value.
func (a *columnAlteration) buildDefinition(oldDefinition string) (definition string, changesDefault bool, _ error) {
	const rebuildAdvice = "create a new table and copy the rows"
	catalog := &a.session.catalog
	switch isTyped, err := catalog.IsTyped(a.Table.Unquote()); {
	case err != nil:
		return "", false, err
	case isTyped:
		return "", false, a.newError("the table has enforced types; " + rebuildAdvice)
	case !strings.EqualFold(a.Column.Unquote(), a.NewName.Unquote()):
		return "", false, a.newError("use RENAME COLUMN to change its name")
	}
	oldColumn := a.findColumn(oldDefinition)
	if oldColumn == nil {
		return "", false, a.newError("its definition cannot be parsed; " + rebuildAdvice)
	}
	definition = oldDefinition[:oldColumn.Name.EndOffset()] + " " + strings.TrimSpace(a.Clauses) + oldDefinition[oldColumn.End:]
	newColumn := a.findColumn(definition)
	if newColumn == nil || strings.TrimSpace(definition[newColumn.End:]) != strings.TrimSpace(oldDefinition[oldColumn.End:]) {
		return "", false, a.newError("syntax error in %.200q", a.Clauses)
	}
	a.oldType, a.newType = strings.ToUpper(oldColumn.Type.GetText(oldDefinition)), strings.ToUpper(newColumn.Type.GetText(definition))
	changesType := a.oldType != a.newType
	if oldColumn.Generated != nil || newColumn.Generated != nil || changesType && oldColumn.IsPrimaryKey ||
		!hasSameKeyClauses(oldColumn, newColumn) {
		return "", false, a.newError("a key, collation or generated column cannot change in place; " + rebuildAdvice)
	}
	changesDefault = changesType || getDefaultText(oldColumn, oldDefinition) != getDefaultText(newColumn, definition)
	if err := a.checkDefinition(definition); err != nil {
		return "", false, err
	}
	definition, err := translate.MarkDefinition(definition, false, catalog)
	return definition, changesDefault, err
}

func (a *columnAlteration) findColumn(definition string) *syntax.ColumnDefinition {
	parsed, _ := syntax.SQLite.Parse(definition)
	if table, isTable := parsed.(*syntax.CreateTable); isTable {
		for _, column := range table.Columns {
			if strings.EqualFold(column.Name.Unquote(), a.Column.Unquote()) {
				return column
			}
		}
	}
	return nil
}

func getDefaultText(column *syntax.ColumnDefinition, definition string) string {
	if column.Default == nil {
		return ""
	}
	return column.Default.GetText(definition)
}

// hasSameKeyClauses compares the parts of two column definitions on which the b-trees of a table depend.
func hasSameKeyClauses(left, right *syntax.ColumnDefinition) bool {
	return slices.Equal(left.KeyKeywords, right.KeyKeywords) && left.IsDescending == right.IsDescending &&
		strings.EqualFold(left.Collation.Unquote(), right.Collation.Unquote())
}

// checkDefinition lets SQLite compile definition, since no connection could load a schema with an invalid one.
func (a *columnAlteration) checkDefinition(definition string) error {
	s := a.session
	s.host.isTrusted = true
	defer func() { s.host.isTrusted = false }()
	_, err := s.describeColumns("CREATE TEMP" + syntax.RequoteDefinition(definition)[len("CREATE"):])
	if failure := syntax.SQLite.Summarize("ALTER TABLE t ADD " + a.column + " " + a.Clauses).TypeNameError; err == nil && failure != nil {
		return failure
	}
	return err
}

// storeDefaults rewrites the rows, because one that is older than its column reads the default from the schema.
func (a *columnAlteration) storeDefaults() error {
	const settingTriggers = 1003 // SQLITE_DBCONFIG_ENABLE_TRIGGER
	a.session.Configure(settingTriggers, false)
	if a.oldType == a.newType { // No value changes, and a migration may have dropped the index of a parent key.
		a.session.Configure(sqlite.SettingForeignKeys, false)
		defer a.session.restoreForeignKeys()
	}
	err := a.session.Execute("UPDATE OR ABORT " + a.table + " SET " + a.column + " = " + a.column)
	if !a.session.IsBroken() {
		a.session.Configure(settingTriggers, true)
	}
	return err
}

// checkRows finds a violated constraint, and a value that the affinity of its column would have converted.
func (a *columnAlteration) checkRows() error {
	return a.refuseViolations("SELECT integrity_check FROM pragma_integrity_check(" + syntax.QuoteString(a.Table.Unquote()) + ") WHERE integrity_check <> 'ok'")
}

// refuseViolations fails if sql returns a row, which describes a violation.
func (a *columnAlteration) refuseViolations(sql string) error {
	return a.session.ForEachRow(sql, func(row []query.Value) error {
		return a.newError("an existing row does not fit the new definition: %s", row[0].Bytes())
	})
}

func containsAny(text string, substrings ...string) bool {
	return slices.ContainsFunc(substrings, func(substring string) bool { return strings.Contains(text, substring) })
}

func hasRealAffinity(typeName string) bool {
	return containsAny(typeName, "REAL", "FLOA", "DOUB") && !containsAny(typeName, "INT", "CHAR", "CLOB", "TEXT", "BLOB") //nolint:misspell // SQLite matches this prefix.
}

// checkConversion finds a value that the new type would read differently. integrity_check cannot, because
// SQLite stores the whole numbers of a REAL column as integers.
func (a *columnAlteration) checkConversion() error {
	var condition string
	switch wasReal := hasRealAffinity(a.oldType); {
	case !wasReal && hasRealAffinity(a.newType):
		condition = "typeof(%[1]s) = 'integer' AND +%[1]s <> %[1]s + 0.0"
	case wasReal && (a.newType == "" || a.newType == "ANY" || strings.Contains(a.newType, "BLOB")):
		condition = "typeof(%[1]s) = 'real' AND %[1]s = CAST(%[1]s AS INTEGER)"
	default:
		return nil
	}
	return a.refuseViolations(fmt.Sprintf("SELECT 'the value ' || %[1]s || ' would change' FROM %[2]s WHERE "+condition, a.column, a.table))
}

// checkReferences checks the tables with a foreign key that the new definition can have added or affected.
func (a *columnAlteration) checkReferences() error {
	changesType := a.oldType != a.newType
	if !changesType && !strings.Contains(strings.ToUpper(a.Clauses), "REFERENCES") {
		return nil
	}
	return a.refuseViolations(fmt.Sprintf(`WITH affected AS MATERIALIZED (
			SELECT DISTINCT child.name, reference.id FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
			WHERE child.type = 'table' AND (child.name = %[1]s COLLATE NOCASE AND reference."from" = %[2]s COLLATE NOCASE
				OR %[3]t AND reference."table" = %[1]s COLLATE NOCASE AND reference."to" = %[2]s COLLATE NOCASE))
		SELECT 'a foreign key has no row in ' || parent FROM affected, pragma_foreign_key_check(affected.name) WHERE fkid = affected.id`,
		syntax.QuoteString(a.Table.Unquote()), syntax.QuoteString(a.Column.Unquote()), changesType))
}
