package types

import (
	"errors"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
)

// NewNumeric returns a value of type numeric. number must pass CheckRange.
func NewNumeric(number numeric.Number) Value {
	return query.NewTextBytes(number.AppendEncoded(make([]byte, 0, 16)))
}

// GetNumeric decodes a value of type numeric.
func GetNumeric(value Value) numeric.Number { return numeric.Decode(value.Bytes()) }

var numericCodec = &codec{
	parseText: func(_ *Context, t *Type, input []byte) (Value, error) {
		encoded, err := numeric.EncodeText(make([]byte, 0, 16), trimSpace(input))
		if errors.Is(err, numeric.ErrSyntax) {
			err = newSyntaxError(t, input)
		}
		return query.NewTextBytes(encoded), err
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		encoded, err := numeric.EncodeBinary(make([]byte, 0, 16), input)
		if err != nil {
			return Value{}, newBinaryError(t)
		}
		return query.NewTextBytes(encoded), nil
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return numeric.FormatText(output, value.Bytes()), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return numeric.FormatBinary(output, value.Bytes()), nil
	},
}

func applyNumericModifier(value Value, modifier Modifier) (Value, error) {
	number := GetNumeric(value)
	precision, scale := DecodeNumericModifier(modifier)
	constrained, err := number.Constrain(precision, scale)
	if err != nil || number.Scale() == scale {
		return value, err
	}
	return NewNumeric(constrained), nil
}
