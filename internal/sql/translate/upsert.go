package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
)

// requireDistinctKeys makes rowsSQL, the values of columns, fail if two rows have the same conflict target
// of DO UPDATE. SQLite would update one row twice. It returns rowsSQL if columns do not determine that key.
func (t *translator) requireDistinctKeys(rowsSQL string, columns []*field, upserts []syntax.Upsert, target writeTarget) string {
	if t.isDefinition || len(upserts) != 1 || upserts[0].Assignments == nil || upserts[0].Target == nil {
		return rowsSQL
	}
	definition := *t
	definition.isDefinition = true
	keys, conditions := []string{"NULL"}, []string{"1"}
	if where := upserts[0].TargetWhere; where != nil && t.findOmittedField(where, columns, target.table) == nil {
		conditions[0] = definition.lowerCondition(where, target.scope).enclose()
	}
	for _, term := range upserts[0].Target {
		if omitted := t.findOmittedField(term.Expression, columns, target.table); omitted == nil {
			key := definition.lowerIndexKey(term.Expression, target.scope).sql
			keys, conditions = append(keys, key), append(conditions, "("+key+") IS NOT NULL")
		} else if !isColumnKey(term.Expression) || !hasLiteralDefault(omitted.definition) {
			return rowsSQL
		}
	}
	const name = "`quorate proposed rows`"
	return "WITH " + name + " " + formatFields(columns) + " AS MATERIALIZED (" + rowsSQL + ") SELECT * FROM " + name +
		" WHERE (SELECT " + function.Prefix + "refuse_duplicate_key(count(*)) FROM " + name + " AS " + target.table.sqlName +
		" WHERE " + strings.Join(conditions, " AND ") + " GROUP BY " + strings.Join(keys, ", ") + " HAVING count(*) > 1) IS NULL"
}

// findOmittedField returns a field of table that e names and that is not in columns, or nil.
func (t *translator) findOmittedField(e *syntax.Expression, columns []*field, table *source) *field {
	for _, token := range syntax.Tokenize(e.GetText(t.text)) {
		if column := table.findField(token.Unquote()); column != nil && !slices.Contains(columns, column) {
			return column
		}
	}
	return nil
}

// hasLiteralDefault reports whether all rows that omit column get one value that is not NULL.
func hasLiteralDefault(column *syntax.ColumnDefinition) bool {
	return column != nil && column.Default != nil && column.Default.Kind == syntax.ExpressionLiteral && !column.Default.Token.Is("NULL")
}
