package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// An index has NULL first, and SQLite can move it to the end only for the first sort key. For a later
// key it sorts all rows that share the earlier ones, and after GROUP BY all groups, however small the
// LIMIT. This file adds a condition that finds the leading rows with a few index searches.

func (r *Relation) recordIndexKeys(index *syntax.CreateIndex) {
	var keys []*field
	for _, term := range index.Columns {
		column := r.findField(term.Expression.Token.Unquote())
		if term.Expression.Kind != syntax.ExpressionColumn || column == nil || index.Where != nil {
			break
		}
		keys = append(keys, column)
	}
	r.indexKeys = append(r.indexKeys, keys)
}

func (r *Relation) recordConstraintKeys() {
	for _, columns := range r.table.UniqueKeys {
		var keys []*field
		for _, column := range columns {
			keys = append(keys, r.findField(column.Name.Unquote()))
		}
		r.indexKeys = append(r.indexKeys, keys)
	}
}

// sortColumn is a term of ORDER BY that is a column of the table.
type sortColumn struct {
	field          *field
	sql, direction string
	isDescending   bool
	// movesNull is set if NULL can occur, and sorts elsewhere than in an index.
	movesNull bool
}

// withIndexOrder returns k with NULL where an index has it.
func (k sortColumn) withIndexOrder() sortColumn {
	if k.direction = ""; k.isDescending {
		k.direction = " DESC"
	}
	return k
}

// findSortColumns returns no keys unless all terms are columns of one table of core.
func (t *translator) findSortColumns(terms []syntax.OrderTerm, core *loweredCore) (table *source, keys []sortColumn) {
	for _, term := range terms {
		column := resultColumn{expression: term.Expression}
		if index := t.findSortedResult(term.Expression, core); index >= 0 {
			column = core.columns[index]
		}
		if column.expression != nil {
			column.reference = t.findOwnColumn(column.expression, core.scope)
		}
		if column.field == nil || table != nil && column.source != table {
			return nil, nil
		}
		direction := strings.ToUpper(t.formatDirection(term, column.field.isNotNull || column.field.typings.keepsSQLiteRules()))
		table, keys = column.source, append(keys, sortColumn{
			field: column.field, sql: column.source.sqlName + "." + column.field.sqlName, direction: direction, isDescending: term.IsDescending,
			movesNull: strings.HasSuffix(direction, "FIRST") && term.IsDescending || strings.HasSuffix(direction, "LAST") && !term.IsDescending,
		})
	}
	return table, keys
}

// findOwnColumn returns the column of s that e is, or the zero value.
func (t *translator) findOwnColumn(e *syntax.Expression, s *scope) reference {
	if e.Kind == syntax.ExpressionColumn {
		if column, owner := t.resolveColumn(e, s); owner == s {
			return column.reference
		}
	}
	return reference{}
}

// isFixedBy reports whether where requires that column equals a literal or parameter.
func (t *translator) isFixedBy(where *syntax.Expression, column reference, s *scope) bool {
	if where == nil {
		return false
	}
	switch e := removeParentheses(where); {
	case e.Kind != syntax.ExpressionBinary:
		return false
	case e.Name == "AND":
		return t.isFixedBy(e.Operands[0], column, s) || t.isFixedBy(e.Operands[1], column, s)
	default:
		return e.Name == "=" && t.findOwnColumn(e.Operands[0], s) == column && e.Operands[1].Kind <= syntax.ExpressionParameter
	}
}

// prefersOtherIndex reports whether SQLite may evaluate e, a condition, with another index than that of table on indexKeys.
func (t *translator) prefersOtherIndex(e *syntax.Expression, table *source, indexKeys []*field, s *scope) bool {
	if e == nil {
		return false
	}
	if column := t.findOwnColumn(e, s); column.field != nil && column != (reference{table, indexKeys[0]}) {
		return column.field == &rowIDField || column.field.computeValue != nil || column.field.isInUniqueKey && !slices.Contains(indexKeys, column.field) ||
			slices.ContainsFunc(column.source.indexKeys, func(keys []*field) bool { return slices.Index(keys, column.field) == 0 })
	}
	return e.Select != nil || slices.ContainsFunc(e.Operands, func(operand *syntax.Expression) bool { return t.prefersOtherIndex(operand, table, indexKeys, s) })
}

// isRepeatable reports whether the FROM and WHERE clauses of q are cheap to repeat, and alone determine its rows or groups.
func (q *loweredQuery) isRepeatable() bool {
	core := q.cores[0]
	return len(q.cores) == 1 && !q.isVolatile && core.from != "" && !core.scope.hasWindowCall && !core.tree.IsDistinct && core.tree.Having == nil &&
		!slices.ContainsFunc(core.tree.From, func(table *syntax.Source) bool { return keepsRightRows(table) || table.Nested != nil }) &&
		(len(core.scope.sources) == 1 && core.scope.sources[0].query != nil ||
			!slices.ContainsFunc(core.scope.sources, func(table *source) bool { return table.name != "" && table.fields[0].definition == nil }))
}

// restrictToLeadingRows changes only the speed of q.
func (t *translator) restrictToLeadingRows(q *loweredQuery, outer *scope) {
	core, s := q.cores[0], q.cores[0].scope
	if !t.isPostgreSQL || t.isDefinition || q.tree.Limit == nil || !q.isRepeatable() {
		return
	}
	table, keys := t.findSortColumns(q.tree.OrderBy, core)
	if !slices.ContainsFunc(keys, func(key sortColumn) bool { return key.movesNull }) || table.query != nil && s.hidesRelation(t.sourceNames) {
		return
	}
	var tableSQL string
	var hasRowID bool
	// A stored view can have a name that only SQLite resolves.
	if _ = catchError(func() { tableSQL, hasRowID = t.findRowID(table, keys[0].field) }); !hasRowID {
		return
	}
	isFixed := func(column *field) bool { return t.isFixedBy(core.tree.Where, reference{table, column}, s) }
	keys = slices.DeleteFunc(keys, func(key sortColumn) bool { return isFixed(key.field) })
	for _, indexKeys := range table.indexKeys {
		lastMoved, remaining := -1, slices.DeleteFunc(slices.Clone(indexKeys), isFixed)
		for index := 0; index < min(len(keys), len(remaining), maxSearchedKeyCount) && keys[index].field == remaining[index]; index++ {
			if keys[index].movesNull {
				lastMoved = index
			}
		}
		if lastMoved < 0 || lastMoved == 0 && !s.isAggregated || t.prefersOtherIndex(core.tree.Where, table, indexKeys, s) {
			continue
		}
		if tableSQL != "" {
			core.from, core.keepsStar = tableSQL+" AS "+table.sqlName, false
		}
		search := leadingSearch{
			translator: t, from: core.from, condition: cmp.Or(core.where.encloseAbove(bindingAnd), "1"), rowID: table.sqlName + "._rowid_",
			rowCount: t.lowerRowCount(q.tree.Limit, "limit_count", outer),
		}
		if limit := search.rowCount; q.tree.Offset != nil { // The cast saturates a sum that has overflowed.
			search.rowCount = "iif(" + limit + " < 0, -1, CAST(" + limit + " + max(0, " + t.lowerRowCount(q.tree.Offset, "offset_count", outer) + ") AS INTEGER))"
		}
		filter := " AND +(" + search.condition + ")" // A join still needs the condition, but it must not select an index.
		if !s.isAggregated {
			core.where = operand{sql: search.formatRowCondition(keys, lastMoved) + filter, binding: bindingAnd}
		} else if slices.Contains(s.groupColumns, reference{table, keys[0].field}) {
			core.where = operand{sql: search.formatGroupCondition(keys[0]) + filter, binding: bindingAnd}
		}
		return
	}
}

// maxSearchedKeyCount limits the nesting of a leadingSearch.
const maxSearchedKeyCount = 4

// leadingSearch finds a small superset of the first rowCount rows of from that satisfy condition. Its fields are SQL.
type leadingSearch struct {
	*translator
	from, condition, rowID, rowCount string
}

func (l leadingSearch) withCondition(condition string) leadingSearch {
	l.condition += " AND " + condition
	return l
}

func (l leadingSearch) formatQuery(result string, keys ...sortColumn) string {
	l.addWork(len(l.from) + len(l.condition))
	orderBy := formatList(keys, func(key sortColumn) string { return key.sql + key.direction })
	return "(SELECT " + result + " FROM " + l.from + " WHERE " + l.condition + formatClause("ORDER BY ", orderBy) + " LIMIT " + l.rowCount + ")"
}

// formatForEachValue returns a query of the rowids for which formatCondition holds, given each leading value of key.
func (l leadingSearch) formatForEachValue(key sortColumn, formatCondition func(leadingSearch) string) string {
	name := l.generateName("quorate_sort_key_")
	return "SELECT " + l.rowID + " FROM (SELECT DISTINCT " + name + " FROM " + l.formatQuery(key.sql+" AS "+name, key) + ") CROSS JOIN " + l.from +
		" WHERE " + formatCondition(l.withCondition(key.sql+" IS "+name))
}

// formatRowCondition restricts the rowid. lastMoved is the index of the last key that the index has and that moves NULL.
func (l leadingSearch) formatRowCondition(keys []sortColumn, lastMoved int) string {
	if lastMoved > 1 {
		return l.rowID + " IN (" + l.formatForEachValue(keys[0], func(inner leadingSearch) string { return inner.formatRowCondition(keys[1:], lastMoved-1) }) + ")"
	}
	// A leading row either leads in the order of the index too, or is of the kind that moves forward.
	indexOrder := slices.Concat([]sortColumn{keys[0], keys[1].withIndexOrder()}, keys[2:])
	moved := "SELECT * FROM " + l.withCondition("+"+keys[1].sql+" IS NOT NULL").formatQuery(l.rowID, indexOrder...)
	if keys[1].isDescending {
		moved = l.formatForEachValue(keys[0], func(inner leadingSearch) string {
			return l.rowID + " IN " + inner.withCondition(keys[1].sql+" IS NULL").formatQuery(l.rowID, keys[2:]...)
		})
	}
	return l.rowID + " IN (SELECT * FROM " + l.formatQuery(l.rowID, indexOrder...) + " UNION ALL " + moved + ")"
}

// formatGroupCondition restricts key, which is the first sort key and also a key of GROUP BY.
func (l leadingSearch) formatGroupCondition(key sortColumn) string {
	values := l.withCondition(key.sql+" IS NOT NULL").formatQuery("DISTINCT "+key.sql, key.withIndexOrder())
	rowIDs := "SELECT " + l.rowID + " FROM " + l.from + " WHERE " + l.condition + " AND " + key.sql
	return l.rowID + " IN (" + rowIDs + " IN " + values + " UNION ALL " + rowIDs + " IS NULL)"
}
