// Package function implements the SQL functions and collations that give SQLite values the
// behavior of PostgreSQL's types. Package translate writes the calls.
//
// Stored definitions contain these calls, so neither the name nor the result of a function can
// change. Every function is deterministic, and refuses a value that does not fit its argument type.
package function

import (
	"maps"

	"quorate/internal/query"
)

// Prefix starts the SQL name of every function and collation.
const Prefix = "pg_"

// Scalar is a function of one row.
type Scalar struct {
	ArgumentCount int
	// Call must not retain arguments. Unless AcceptsNull is set, a NULL argument yields NULL without a call.
	Call        func(arguments []query.Value) (query.Value, error)
	AcceptsNull bool
}

// Scalars holds the scalar functions by their names without Prefix.
var Scalars = func() map[string]Scalar {
	scalars := map[string]Scalar{}
	for _, group := range []map[string]Scalar{
		newConversionFunctions(), integerFunctions, floatFunctions, numericFunctions, timeFunctions, jsonFunctions,
	} {
		maps.Copy(scalars, group)
	}
	return scalars
}()

// reader converts an argument that is not NULL.
type reader[T any] func(query.Value) (T, error)

func readValue(value query.Value) (query.Value, error) { return value, nil }

func newUnary[T any](read reader[T], compute func(T) (query.Value, error)) Scalar {
	convert := newConversion(read, compute)
	return Scalar{ArgumentCount: 1, Call: func(arguments []query.Value) (query.Value, error) { return convert(arguments[0]) }}
}

func newBinary[L, R any](readLeft reader[L], readRight reader[R], compute func(L, R) (query.Value, error)) Scalar {
	return Scalar{ArgumentCount: 2, Call: func(arguments []query.Value) (query.Value, error) {
		left, err := readLeft(arguments[0])
		if err != nil {
			return query.Value{}, err
		}
		right, err := readRight(arguments[1])
		if err != nil {
			return query.Value{}, err
		}
		return compute(left, right)
	}}
}
