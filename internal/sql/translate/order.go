package translate

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/syntax"
)

// formatDirection makes NULL the greatest value, as in PostgreSQL. keepsNullOrder should be set for a key
// that is never NULL, because SQLite can read only one column of an index in that order.
func (t *translator) formatDirection(term syntax.OrderTerm, keepsNullOrder bool) string {
	switch direction := formatClause("", term.Direction.GetText(t.text)); {
	case keepsNullOrder, term.HasNullOrder, !t.isPostgreSQL:
		return direction
	case term.IsDescending:
		return direction + " NULLS FIRST"
	default:
		return direction + " NULLS LAST"
	}
}

func (t *translator) lowerSortKeys(terms []syntax.OrderTerm, s *scope) string {
	return formatList(terms, func(term syntax.OrderTerm) string {
		key := t.lowerValue(term.Expression, s)
		return t.prepareSortKey(key).sql + t.formatDirection(term, t.reliesOnNotNull(key) || key.typings.keepsSQLiteRules())
	})
}

func (t *translator) lowerResultOrder(e *syntax.Expression, q *loweredQuery) (sql string, keepsNullOrder bool) {
	key, collation := splitCollation(e)
	for _, core := range q.cores {
		// With a collation, PostgreSQL sees an expression of the input columns.
		isInput := slices.Contains(bytewiseCollations, foldName(collation)) && len(q.cores) == 1 && t.findReference(core.scope.sources, "", foldName(key.Token)).match == matchExact
		if index := t.findSortedResult(key, core); index >= 0 && !isInput {
			if key.Kind == syntax.ExpressionColumn && t.isPostgreSQL {
				core.checkResultName(index)
			}
			sorted := operand{isNotNull: q.fields[index].isNotNull}
			if len(q.cores) == 1 {
				sorted.column = core.rows[0][index].column
			}
			return t.formatResultKey(q, core.rows[0][index], index, collation), t.reliesOnNotNull(sorted) || q.fields[index].typings.keepsSQLiteRules()
		}
	}
	s := q.cores[0].scope
	s.qualifiesNames = t.isDefinition && key.Kind == syntax.ExpressionColumn // RENAME COLUMN could give it the name of a result column.
	value := t.lowerValue(e, s)
	s.qualifiesNames = false
	if index := slices.IndexFunc(q.cores[0].rows[0], func(result operand) bool { return value.isVolatile && result.sql == value.sql }); index >= 0 && t.isPostgreSQL {
		return t.lowerResultOrder(&syntax.Expression{Token: syntax.Token{Kind: syntax.KindNumber, Text: strconv.Itoa(index + 1)}}, q)
	}
	sql = formatKey(t.prepareSortKey(value))
	// If a cast has vanished, SQLite would take the remaining name for that of a result column.
	if name, _, _ := strings.Cut(sql, " COLLATE "); containsName(q.cores[0].names, strings.Trim(name, "`")) {
		sql = "+" + sql
	}
	return sql, len(q.cores) == 1 && t.reliesOnNotNull(value) || value.typings.keepsSQLiteRules()
}

// findSortedResult is findResultIndex, but prefers an input column to a result column in another case.
func (t *translator) findSortedResult(key *syntax.Expression, core *loweredCore) int {
	index, name := findResultIndex(key, core.names), foldName(key.Token)
	if index >= 0 && key.Kind == syntax.ExpressionColumn && !t.isPostgreSQL && core.columns != nil { // SQLite derives no name from an expression.
		if aliasIndex := t.findAlias(key, core.scope); aliasIndex >= 0 {
			return slices.Index(core.columns, resultColumn{expression: core.scope.aliases[aliasIndex].Expression})
		}
		if e := core.columns[index].expression; e != nil && removeParentheses(e).Kind != syntax.ExpressionColumn && t.findReference(core.scope.sources, "", name).match != matchNone {
			return -1
		}
	}
	if index < 0 || key.Kind != syntax.ExpressionColumn || !t.isPostgreSQL || core.names[index] == name {
		return index
	}
	input := t.findReference(core.scope.sources, "", name)
	if input.match != matchExact || input.field.name == core.names[index] && core.rows[0][index].owner != nil {
		return index
	}
	return -1
}

// checkResultName refuses the name of the result column at index if another expression has it too.
func (c *loweredCore) checkResultName(index int) {
	for other, name := range c.names {
		left, right := c.rows[0][index].sql, c.rows[0][other].sql
		if name == c.names[index] && left != right && c.scope.normalizeSQL(left) != c.scope.normalizeSQL(right) {
			panic(newAmbiguityError(name))
		}
	}
}

// formatResultKey returns the sort key for result, the column of q at index.
func (t *translator) formatResultKey(q *loweredQuery, result operand, index int, collation syntax.Token) string {
	ordinal := operand{valueType: result.valueType, sql: strconv.Itoa(index + 1)}
	switch {
	case collation.Kind != syntax.KindEnd:
		return t.collateText(ordinal, collation).sql
	case len(q.cores) > 1:
		return ordinal.sql
	case result.form != formStored:
		return t.prepareSortKey(ordinal).sql
	}
	if prepared := t.prepareSortKey(result); prepared.sql != result.sql {
		return prepared.sql
	}
	return ordinal.sql
}

// prepareSortKey is prepareKey for ORDER BY. Trailing zeros do not change the order of two different numbers as text.
func (t *translator) prepareSortKey(value operand) operand {
	value.hasUnknownScale = false
	return t.prepareKey(value, true)
}
