package function

import (
	"bytes"
	"math"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// requireSQLiteResult has the arguments typed result, SQLite's result and table name. It returns the first.
func requireSQLiteResult(arguments []query.Value) (query.Value, error) {
	if isSameResult(arguments[0], arguments[1]) {
		return arguments[0], nil
	}
	table := syntax.QuoteIdentifier(string(arguments[2].Bytes()))
	return query.Value{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "table %s has no typing marker, and PostgreSQL's types give %.64q where SQLite gives %.64q",
		table, types.FormatValue(arguments[0]), types.FormatValue(arguments[1])).
		WithHint(FormatMarkerHint(table))
}

// FormatMarkerHint returns the advice for an error on a table without a typing marker.
func FormatMarkerHint(quotedTable string) string {
	return "Run once: ALTER TABLE " + quotedTable + " ADD CONSTRAINT quorate_typed CHECK (1) for PostgreSQL's results, or ALTER TABLE " +
		quotedTable + " ADD CONSTRAINT quorate_untyped CHECK (1) for SQLite's."
}

// isSameResult ignores floating-point error. A number equals its text, which is the exact form of a numeric.
func isSameResult(left, right query.Value) bool {
	const maxRelativeError = 1e-13
	isNumber := func(value query.Value) bool {
		return value.Kind() == query.KindInteger || value.Kind() == query.KindReal
	}
	if !isNumber(left) && !isNumber(right) {
		return left.Kind() == right.Kind() && bytes.Equal(left.Bytes(), right.Bytes())
	}
	leftNumber, leftError := strconv.ParseFloat(string(types.FormatValue(left)), 64)
	rightNumber, rightError := strconv.ParseFloat(string(types.FormatValue(right)), 64)
	return leftError == nil && rightError == nil && (leftNumber == rightNumber || math.Abs(leftNumber/rightNumber-1) <= maxRelativeError)
}
