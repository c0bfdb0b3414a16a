package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// An index has NULL first, and SQLite can move it to the end only for the first sort key. For a later
// key it sorts all rows that share the earlier ones, however small the LIMIT. This file adds a condition
// that finds the leading rows with one index search for each value of the earlier keys.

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
	*field
	direction string
	// movesNull is set if NULL can occur, and sorts elsewhere than in an index.
	movesNull bool
}

// findSortColumns returns nil unless each term is a column of the single table of core.
func (t *translator) findSortColumns(terms []syntax.OrderTerm, core *loweredCore) (keys []sortColumn) {
	table := core.scope.sources[0]
	for _, term := range terms {
		var column *field
		if index := findResultIndex(term.Expression, core.names); index >= 0 {
			if result := core.rows[0][index]; result.owner == core.scope {
				column = table.findField(strings.Trim(strings.TrimPrefix(result.sql, table.sqlName+"."), "`"))
			}
		} else {
			column = t.findOwnColumn(term.Expression, core.scope)
		}
		if column == nil {
			return nil
		}
		direction := t.formatDirection(term, column.isNotNull)
		upperCase := strings.ToUpper(direction)
		movesNull := strings.HasSuffix(upperCase, "FIRST") && term.IsDescending || strings.HasSuffix(upperCase, "LAST") && !term.IsDescending
		keys = append(keys, sortColumn{column, direction, movesNull})
	}
	return keys
}

// findOwnColumn returns the column of s that e is, or nil.
func (t *translator) findOwnColumn(e *syntax.Expression, s *scope) *field {
	if e.Kind == syntax.ExpressionColumn {
		if column, owner := t.resolveColumn(e, s); owner == s {
			return column.field
		}
	}
	return nil
}

// isFixedBy reports whether where requires that column equals a literal or parameter.
func (t *translator) isFixedBy(where *syntax.Expression, column *field, s *scope) bool {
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

// prefersOtherIndex reports whether SQLite may evaluate e, a condition, with another index than that of indexKeys.
func (t *translator) prefersOtherIndex(e *syntax.Expression, indexKeys []*field, s *scope) bool {
	if e == nil {
		return false
	}
	if column := t.findOwnColumn(e, s); column != nil && column != indexKeys[0] {
		return column == &rowIDField || column.isInUniqueKey && !slices.Contains(indexKeys, column) ||
			slices.ContainsFunc(s.sources[0].indexKeys, func(keys []*field) bool { return slices.Index(keys, column) == 0 })
	}
	return e.Select != nil || slices.ContainsFunc(e.Operands, func(operand *syntax.Expression) bool { return t.prefersOtherIndex(operand, indexKeys, s) })
}

// restrictToLeadingRows changes only the speed of q.
func (t *translator) restrictToLeadingRows(q *loweredQuery, outer *scope) {
	core := q.cores[0]
	s := core.scope
	if !t.isPostgreSQL || t.isDefinition || q.tree.Limit == nil || len(q.tree.OrderBy) < 2 || len(q.cores) > 1 || q.isVolatile ||
		len(s.sources) != 1 || s.isAggregated || s.hasWindowCall || core.tree.IsDistinct || s.sources[0].findField("_rowid_") != &rowIDField {
		return
	}
	isFixed := func(column *field) bool { return t.isFixedBy(core.tree.Where, column, s) }
	keys := slices.DeleteFunc(t.findSortColumns(q.tree.OrderBy, core), func(key sortColumn) bool { return isFixed(key.field) })
	for _, indexKeys := range s.sources[0].indexKeys {
		searchedCount, remaining := 0, slices.DeleteFunc(slices.Clone(indexKeys), isFixed)
		for index := 0; index < min(len(keys), len(remaining)) && keys[index].field == remaining[index]; index++ {
			if keys[index].movesNull {
				searchedCount = index
			}
		}
		if searchedCount == 0 || t.prefersOtherIndex(core.tree.Where, indexKeys, s) {
			continue
		}
		rowCount := t.lowerRowCount(q.tree.Limit, "limit_count", outer)
		if q.tree.Offset != nil { // The cast saturates a sum that has overflowed.
			rowCount = "iif(" + rowCount + " < 0, -1, CAST(" + rowCount + " + " + t.lowerRowCount(q.tree.Offset, "offset_count", outer) + " AS INTEGER))"
		}
		condition := cmp.Or(core.where.encloseAbove(bindingAnd), "1")
		core.where = newOperation(types.Boolean, t.formatLeadingRows(core.from, condition, keys, searchedCount, rowCount))
		return
	}
}

// formatLeadingRows returns a condition for the rows of table that satisfy condition, or for a subset that has
// the first rowCount of them. It searches separately for each value of the first searchedCount keys.
func (t *translator) formatLeadingRows(table, condition string, keys []sortColumn, searchedCount int, rowCount string) string {
	t.addWork(len(condition))
	formatQuery := func(result string, keys []sortColumn) string {
		orderBy := formatList(keys, func(key sortColumn) string { return key.sqlName + key.direction })
		return "(SELECT " + result + " FROM " + table + " WHERE " + condition + " ORDER BY " + orderBy + " LIMIT " + rowCount + ")"
	}
	if searchedCount == 0 {
		return "_rowid_ IN " + formatQuery("_rowid_", keys)
	}
	name := t.generateName("quorate_sort_key_")
	values := "(SELECT DISTINCT " + name + " FROM " + formatQuery(keys[0].sqlName+" AS "+name, keys[:1]) + ")"
	return "_rowid_ IN (SELECT _rowid_ FROM " + values + " CROSS JOIN " + table + " WHERE " +
		t.formatLeadingRows(table, condition+" AND "+keys[0].sqlName+" IS "+name, keys[1:], searchedCount-1, rowCount) + ")"
}
