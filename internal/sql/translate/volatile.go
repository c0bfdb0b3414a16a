package translate

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// SQLite may copy or move an expression as if it always had the same value. This file keeps it from
// doing so with a volatile function, which PostgreSQL evaluates once for each row of its own query.

var volatileNames = indexByName(map[string]bool{"random randomblob gen_random_uuid": true})

// SQLite neither flattens a subquery with these clauses, nor pushes a condition into it.
const barrierLimit, barrierOffset = " LIMIT 9223372036854775807", " OFFSET 0"

// formatBarrier returns such a subquery of tableSQL.
func formatBarrier(tableSQL string, fields []field) string {
	columns := formatList(fields, func(column field) string { return column.sqlName + " AS " + column.sqlName })
	return "SELECT " + columns + " FROM " + tableSQL + barrierLimit + barrierOffset
}

// addBarrier adds these clauses to sql, which is q.formatSQL(true).
func (q *loweredQuery) addBarrier(sql string) string {
	switch {
	case q.tree.Offset != nil:
		return sql
	case q.tree.Limit != nil:
		return sql + barrierOffset
	case q.tree.Cores[len(q.cores)-1].Rows != nil: // VALUES takes no LIMIT.
		return formatBarrier("("+sql+")", q.fields)
	default:
		return sql + barrierLimit + barrierOffset
	}
}

// formatSubquery returns the query for use as a table.
func (q *loweredQuery) formatSubquery() string {
	if q.isVolatile {
		return q.addBarrier(q.formatSQL(true))
	}
	return q.formatSQL(true)
}

// hideFromPlanner keeps SQLite from evaluating one side of a comparison only once, to search an index.
func hideFromPlanner(e *syntax.Expression, condition operand) operand {
	if condition.Kind != types.Boolean || condition.binding != bindingOperator || e.Kind == syntax.ExpressionRow {
		return condition
	}
	return newOperation(types.Boolean, "+"+condition.enclose())
}

func (t *translator) refuseVolatileCall(hasCall bool, clause string) {
	if hasCall && t.isPostgreSQL {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "a volatile function, such as random(), is not supported in %s", clause).
			WithHint("Compute the value as a column of a subquery, and use that column."))
	}
}

// randomSQL scales as many random bits as a double precision number holds to the range from 0 up to 1.
const randomSQL = "(random() & 9007199254740991) / 9007199254740992.0"

var errRandomInteger = sqlstate.NewError(sqlstate.FeatureNotSupported, "random() is a fraction from 0 up to 1, but is used like SQLite's 64-bit integer").
	WithHint("For an integer below n, write floor(random() * n). For 63 random bits, write random() & 9223372036854775807.")

func lowerRandom(*translator, *call) operand { return newOperation(types.Float, randomSQL) }

// isPlainRandom recognizes random() and abs(random()).
func isPlainRandom(value operand) bool {
	return value.sql == randomSQL || value.sql == "abs("+randomSQL+")"
}

// adaptRandom gives value, an operand of operator, SQLite's meaning if PostgreSQL has that operator only for integers.
func adaptRandom(operator string, value, other operand) operand {
	switch {
	case !isPlainRandom(value):
	case slices.Contains([]string{"%", "&", "|", "<<", ">>"}, operator):
		return operand{valueType: newType(types.Integer), sql: strings.Replace(value.sql, randomSQL, "random()", 1)}
	case operator == "/" && other.constant != nil && other.Kind.IsNumber() && !other.isNull():
		if math.Abs(requireSuccess(types.Float.ConvertValue(*other.constant)).Real()) >= 1<<62 {
			panic(errRandomInteger)
		}
	}
	return value
}
