package types

import (
	"cmp"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var enumCodec = &codec{parseText: parseEnum, parseBinary: parseEnum, appendText: appendEnum, appendBinary: appendEnum}

func parseEnum(_ *Context, t *Type, input []byte) (Value, error) {
	for _, label := range t.Labels {
		if label.Name == string(input) {
			return query.NewReal(label.Position), nil
		}
	}
	if err := CheckEncoding(input); err != nil {
		return Value{}, err
	}
	return Value{}, query.NewSQLError(sqlstate.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, t.SQLName, abbreviateInput(input))
}

func appendEnum(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
	position := GetFloat(value)
	index, found := slices.BinarySearchFunc(t.Labels, position, func(label EnumLabel, position float64) int {
		return cmp.Compare(label.Position, position)
	})
	if !found {
		return output, query.NewSQLError(sqlstate.InvalidBinaryRepresentation, "invalid internal value for enum %s: %g", t.SQLName, position)
	}
	return append(output, t.Labels[index].Name...), nil
}
