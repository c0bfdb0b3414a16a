package job

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// addColumn is the substitute for ADD COLUMN. SQLite checks every row if the column has a CHECK constraint
// or the table is STRICT. If the constraints refer to no other column, one row gives the same result,
// because all have the default value. A violation fails with errUnsupported, so that SQLite reports it.
func addColumn(connection *session.Session, sql string, added *syntax.AddColumn) (isDone bool, err error) {
	definition := added.Column
	if definition.Name.Kind == syntax.KindEnd || definition.Generated != nil {
		return false, nil
	}
	target, err := describeTable(connection, added.Table.Unquote())
	if errors.Is(err, errUnsupported) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	name := syntax.QuoteIdentifier(definition.Name.Unquote())
	// SQLite would compile "IS NULL" on a NOT NULL column to false.
	violations := []string{fmt.Sprintf(`typeof(%s) = 'null' AND (SELECT "notnull" FROM pragma_table_xinfo(%s) ORDER BY cid DESC)`, name, syntax.QuoteString(target.name))}
	for _, check := range definition.Checks {
		if target.isReferencedBy(check) {
			return false, nil
		}
		violations = append(violations, "NOT ("+check.GetText(sql)+")")
	}
	if declared := strings.ToLower(definition.Type.GetText(sql)); target.isStrict && declared != "any" {
		// The storage class "integer" also starts with the declared type "int".
		violations = append(violations, fmt.Sprintf("%[1]s IS NOT NULL AND instr(typeof(%[1]s), %[2]s) <> 1", name, syntax.QuoteString(declared)))
	}
	if err := connection.ExecuteWithoutRowCheck(sql); err != nil {
		return false, err
	}
	isViolated, err := connection.QueryInteger(fmt.Sprintf("SELECT (%s) IS 1 FROM %s LIMIT 1", strings.Join(violations, " OR "), target.quoteName()))
	if isViolated != 0 {
		return false, errUnsupported
	}
	return true, err
}

// isReferencedBy reports whether expression may name a column of t.
func (t *table) isReferencedBy(expression *syntax.Expression) bool {
	return slices.ContainsFunc(expression.AppendColumnNames(nil), func(name string) bool { return containsName(rowidNames, name) || t.hasColumn(name) })
}
