package function

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// newRowCountCheck returns a function that fails with code if the count of clause is negative, and maps NULL to nullCount.
func newRowCountCheck(clause string, code sqlstate.Code, nullCount int64) Scalar {
	return Scalar{ArgumentCount: 1, AcceptsNull: true, Call: func(arguments []query.Value) (query.Value, error) {
		switch count := arguments[0]; {
		case count.Kind() == query.KindNull:
			return query.NewInteger(nullCount), nil
		case count.Kind() == query.KindInteger && count.Integer() < 0:
			return query.Value{}, sqlstate.NewError(code, "%s must not be negative, but is %d", clause, count.Integer()).
				WithHint("For no limit, write LIMIT NULL. For no offset, write OFFSET 0.")
		default:
			return count, nil
		}
	}}
}

func refuseDuplicateKey(rowCount query.Value) (query.Value, error) {
	return query.Value{}, sqlstate.NewError(sqlstate.CardinalityViolation,
		"ON CONFLICT DO UPDATE cannot affect a row a second time: %d proposed rows have the same key", rowCount.Integer()).
		WithHint("Send each key once, or combine the rows with GROUP BY.")
}
