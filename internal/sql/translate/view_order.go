package translate

import (
	"slices"

	"quorate/internal/sql/syntax"
)

// A leadingSearch needs the rowids and indexes of a table. This file passes both through the views and
// subqueries that only filter, join and rename its rows.

// exposeRowID gives derived, a view or subquery, the indexes of the table from which column comes. It returns
// a subquery that equals derived but also has the _rowid_ of that table, or "" if there is none.
func (t *translator) exposeRowID(derived *source, column *field) string {
	q := derived.query
	core, s := q.cores[0], q.cores[0].scope
	if !q.isRepeatable() || s.isAggregated || q.with != "" || q.suffix != "" || len(core.columns) != len(derived.fields) || derived.findField("_rowid_") != nil ||
		q.storedText != "" && slices.ContainsFunc(core.tree.Columns, func(result syntax.ResultColumn) bool { return result.Expression == nil }) {
		return ""
	}
	var origin reference
	fieldsByOrigin := map[reference]*field{}
	for index, result := range core.columns {
		if result.expression != nil {
			result.reference = t.findOwnColumn(result.expression, s)
		}
		if result.field != nil {
			fieldsByOrigin[result.reference], derived.fields[index].isInUniqueKey = &derived.fields[index], result.field.isInUniqueKey
		}
		if column == &derived.fields[index] {
			origin = result.reference
		}
	}
	if origin.field == nil {
		return ""
	}
	table := origin.source
	tableSQL, hasRowID := t.findRowID(table, origin.field)
	if !hasRowID {
		return ""
	}
	for _, indexKeys := range table.indexKeys {
		var keys []*field
		for _, key := range indexKeys {
			if !t.isFixedBy(core.tree.Where, reference{table, key}, s) {
				keys = append(keys, fieldsByOrigin[reference{table, key}]) // A nil element matches no sort key.
			}
		}
		if len(keys) > 0 && !t.prefersOtherIndex(core.tree.Where, table, indexKeys, s) {
			derived.indexKeys = append(derived.indexKeys, keys)
		}
	}
	name, columns := t.generateName("quorate_view_"), formatList(derived.fields, func(result field) string { return result.sqlName })
	return "(WITH " + name + " (" + columns + ", _rowid_) AS (" + q.formatWithRowID(table, tableSQL) + ") SELECT * FROM " + name + ")"
}

// findRowID reports whether table has a _rowid_ for the rows of column. If sql is set, it must replace table.
func (t *translator) findRowID(table *source, column *field) (sql string, hasRowID bool) {
	switch {
	case table.isNullable:
		return "", false
	case table.query == nil:
		return "", table.findField("_rowid_") == &rowIDField
	default:
		sql = t.exposeRowID(table, column)
		return sql, sql != ""
	}
}

// formatWithRowID returns q with the _rowid_ of table as its last column. tableSQL is the result of findRowID.
func (q *loweredQuery) formatWithRowID(table *source, tableSQL string) string {
	core := *q.cores[0]
	if q.storedText != "" {
		editor, qualifier := textEditor{text: q.storedText, span: q.tree.Span}, quoteToken(table.token)
		editor.replaceSpan(syntax.Span{Start: core.tree.ColumnsEnd, End: core.tree.ColumnsEnd}, ", "+qualifier+"._rowid_")
		if tableSQL != "" {
			editor.replaceSpan(core.tree.From[0].Span, tableSQL+" AS "+qualifier)
		}
		return editor.getResult()
	}
	core.keepsStar, core.rows = false, [][]operand{append(slices.Clip(core.rows[0]), operand{sql: table.sqlName + "._rowid_"})}
	if tableSQL != "" {
		core.from = tableSQL + " AS " + table.sqlName
	}
	return (&loweredQuery{tree: q.tree, cores: []*loweredCore{&core}}).formatSQL(false)
}

// hidesRelation reports whether a WITH clause around s defines one of names, which would capture it in the text of a view.
func (s *scope) hidesRelation(names []string) bool {
	for ; s != nil; s = s.outer {
		if slices.ContainsFunc(s.commonTables, func(table *commonTable) bool { return containsName(names, table.Name.Unquote()) }) {
			return true
		}
	}
	return false
}
