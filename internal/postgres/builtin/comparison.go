package builtin

import (
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// orderTests tells for each comparison operator whether it holds for the orders -1, 0 and 1.
var orderTests = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
	"<>": {true, false, true}, ">=": {false, true, true}, ">": {false, false, true},
}

// getEncodingFamily returns the same type for all types whose stored values can be compared with each other.
func getEncodingFamily(t *types.Type) *types.Type {
	switch t {
	case types.Int2, types.Int4, types.XID:
		return types.Int8
	case types.Float4:
		return types.Float8
	case types.Name:
		return types.Text
	}
	return t
}

// findCollation returns the collation of a type, or of all types that a pseudo-type stands for.
func findCollation(t *types.Type) (_ types.Collation, isSupported bool) {
	switch t {
	case types.AnyArray, types.AnyRange, types.AnyMultirange:
		return types.CollationArray, true
	case types.AnyEnum:
		return types.CollationBinary, true
	}
	return t.Collation, t.IsSupported()
}

func (t *table) addComparisons() {
	for _, operator := range slices.Concat(t.operators, t.extensionOperators) {
		name := operator.Name
		if len(name) > 2 && name[0] == '~' && name[len(name)-1] == '~' { // ~<~ and the like compare bytes, as the collation C does.
			name = name[1 : len(name)-1]
		}
		holds, isComparison := orderTests[name]
		collation, isSupported := findCollation(operator.Right)
		if !isComparison || !isSupported || getEncodingFamily(operator.Left) != getEncodingFamily(operator.Right) {
			continue
		}
		if operator.Left == types.SearchQuery { // PostgreSQL ignores weights, and orders by checksums.
			continue
		}
		if operator.Left == types.OIDVector && holds[0] != holds[2] { // Unlike arrays, these are ordered by their length first.
			continue
		}
		f := operator.Function
		f.Native, f.NeedsTypes = name, false
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			return types.NewBool(holds[collation.CompareValues(a[0], a[1])+1]), nil
		}
	}
	for _, f := range t.matchFunctions("min max") {
		if _, isSupported := findCollation(f.ArgumentTypes[0]); isSupported {
			f.Native = f.Name
		}
	}
	for _, f := range t.matchFunctions("count row_number rank() dense_rank() percent_rank() cume_dist() ntile lag lead first_value last_value nth_value") {
		f.Native = f.Name
	}
	for name, native := range map[string]string{"bool_and": "min", "every": "min", "bool_or": "max", "sum(int2)": "sum", "sum(int4)": "sum"} {
		t.matchFunctions(name)[0].Native = native
	}
	t.addAggregate("any_value", func(*Function) Accumulator { return &reduction{combine: returnFirst} })
	for name, countsNulls := range map[string]bool{"num_nulls": true, "num_nonnulls": false} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			var count int64
			for _, value := range a {
				if isNull(value) == countsNulls {
					count++
				}
			}
			return query.NewInteger(count), nil
		})
	}
}
