package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

const proposedRowsName = "`quorate proposed rows`"

// requireDistinctKeys makes rowsSQL, the values of columns, fail if two rows have the same conflict target
// of DO UPDATE. SQLite would update one row twice.
func (t *translator) requireDistinctKeys(rowsSQL string, columns []*field, upserts []syntax.Upsert, target writeTarget) string {
	if t.isDefinition && !t.isPostgreSQL || len(upserts) != 1 || upserts[0].Assignments == nil || upserts[0].Target == nil {
		return rowsSQL
	}
	definition, s := t.newTargetTranslator(&upserts[0], target), &scope{sources: []*source{target.table}}
	keys, conditions := []string{"NULL"}, []string{"1"}
	if where := upserts[0].TargetWhere; where != nil {
		conditions[0] = definition.lowerCondition(where, s).enclose()
	}
	for _, term := range upserts[0].Target {
		key := definition.lowerIndexKey(term.Expression, s).sql
		if name, collation := splitCollation(term.Expression); isColumnKey(name) {
			if column := target.table.findField(name.Token.Unquote()); column != nil && column.definition != nil {
				key = s.useReference(reference{target.table, column}, false).sql + formatClause("COLLATE ", lowerCollation(cmp.Or(collation, column.definition.Collation)))
			}
		}
		keys, conditions = append(keys, key), append(conditions, "("+key+") IS NOT NULL")
	}
	table := proposedRowsName
	if slices.ContainsFunc(s.ungrouped, func(used reference) bool { return !slices.Contains(columns, used.field) }) {
		table = t.completeProposedRows(columns, target.table)
	}
	return "WITH " + proposedRowsName + " " + formatFields(columns) + " AS MATERIALIZED (" + rowsSQL + ") SELECT * FROM " + proposedRowsName +
		" WHERE (SELECT " + function.Prefix + "refuse_duplicate_key(count(*)) FROM " + table + " AS " + target.table.sqlName +
		" WHERE " + strings.Join(conditions, " AND ") + " GROUP BY " + strings.Join(keys, ", ") + " HAVING count(*) > 1) IS NULL"
}

// refuseChangedConflictKeys examines an INSERT of several rows. A later one could conflict with the new key of an updated row.
func (t *translator) refuseChangedConflictKeys(upserts []syntax.Upsert) {
	if !t.isPostgreSQL || !slices.ContainsFunc(upserts, func(upsert syntax.Upsert) bool { return upsert.Assignments != nil }) {
		return
	}
	if len(upserts) > 1 || upserts[0].Target == nil { // requireDistinctKeys checks one named key.
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "an INSERT of several rows with DO UPDATE needs exactly one ON CONFLICT clause with a conflict target").
			WithHint("Write ON CONFLICT (columns), or insert one row with each statement."))
	}
	for _, assignment := range upserts[0].Assignments {
		for index, column := range assignment.Columns {
			value := assignment.Value
			if value.Kind == syntax.ExpressionRow && len(value.Operands) == len(assignment.Columns) {
				value = value.Operands[index]
			}
			isInTarget := slices.ContainsFunc(upserts[0].Target, func(term syntax.OrderTerm) bool { return containsColumn(term.Expression, column) })
			if isInTarget && !isSameColumn(value, column) {
				panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "an INSERT of several rows cannot change column %.64s of its conflict target", column.Text).
					WithHint("Insert one row with each statement."))
			}
		}
	}
}

func isSameColumn(e *syntax.Expression, name syntax.Token) bool {
	return e.Kind == syntax.ExpressionColumn && strings.EqualFold(e.Token.Unquote(), name.Unquote())
}

func containsColumn(e *syntax.Expression, name syntax.Token) bool {
	return e != nil && (isSameColumn(e, name) || slices.ContainsFunc(e.Operands, func(operand *syntax.Expression) bool { return containsColumn(operand, name) }))
}

// completeProposedRows returns a subquery that adds the defaults and generated columns of table to columns.
func (t *translator) completeProposedRows(columns []*field, table *source) string {
	defaults, generated := "", []string(nil)
	for index := range table.fields {
		switch column := &table.fields[index]; {
		case column.definition == nil, slices.Contains(columns, column):
		case column.definition.Generated != nil:
			generated = append(generated, column.definition.Generated.GetText(table.text)+" AS "+column.sqlName)
		default:
			defaults += ", " + t.lowerStoredDefault(column, table.text).sql + " AS " + column.sqlName
		}
	}
	sql := "(SELECT *" + defaults + " FROM " + proposedRowsName + ")"
	for _, result := range generated { // Each can use the earlier ones.
		sql = "(SELECT *, " + result + " FROM " + sql + ")"
		t.addWork(len(sql))
	}
	return sql
}

// newTargetTranslator returns a translator for the conflict target of upsert. That only names an index, so it
// has SQLite's meaning if an index was stored with that meaning.
func (t *translator) newTargetTranslator(upsert *syntax.Upsert, target writeTarget) translator {
	own := *t
	own.isDefinition = true
	stored := translator{translation: t.translation, text: t.text, isDefinition: true}
	if target.relation.hasIndexExpression && !own.matchesUniqueIndex(upsert, target) && stored.matchesUniqueIndex(upsert, target) {
		return stored
	}
	return own
}

func (t *translator) matchesUniqueIndex(upsert *syntax.Upsert, target writeTarget) bool {
	parts := []string{t.lowerCondition(upsert.TargetWhere, target.scope).sql}
	for _, term := range upsert.Target {
		if !isColumnKey(term.Expression) {
			parts = append(parts, t.lowerIndexKey(term.Expression, target.scope).sql)
		}
	}
	return slices.ContainsFunc(target.relation.uniqueIndexTexts, func(text string) bool {
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
	})
}
