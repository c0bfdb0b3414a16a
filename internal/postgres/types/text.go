package types

import (
	"fmt"
	"strconv"

	"quorate/internal/query"
)

var textCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) { return query.NewTextBytes(input), nil },
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return query.NewTextBytes(input), CheckEncoding(input)
	},
	appendText: appendBytes, appendBinary: appendBytes,
}

func appendBytes(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	return append(output, value.Bytes()...), nil
}

var nameCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		if len(input) > MaxNameBytes {
			return query.NewText(TruncateName(string(input[:MaxNameBytes+1]), MaxNameBytes)), nil
		}
		return query.NewTextBytes(input), nil
	},
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		if len(input) > MaxNameBytes {
			return Value{}, query.NewSQLError("42622", "identifier too long")
		}
		return query.NewTextBytes(input), CheckEncoding(input)
	},
	appendText: appendBytes, appendBinary: appendBytes,
}

// NewChar returns a value of type "char": a text of one byte, or an empty one for 0.
func NewChar(character byte) Value {
	return query.NewTextBytes([]byte{character}[:min(character, 1)])
}

// GetChar is the inverse of NewChar.
func GetChar(value Value) byte {
	if len(value.Bytes()) == 0 {
		return 0
	}
	return value.Bytes()[0]
}

var charCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		if len(input) == 4 && input[0] == '\\' {
			if number, err := strconv.ParseUint(string(input[1:]), 8, 9); err == nil {
				return NewChar(byte(number)), nil
			}
		}
		return query.NewTextBytes(input[:min(len(input), 1)]), nil
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		return NewChar(GetChar(query.NewTextBytes(input))), checkBinaryLength(t, input)
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		if character := GetChar(value); character >= 0x80 {
			return fmt.Appendf(output, `\%03o`, character), nil
		}
		return append(output, value.Bytes()...), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return append(output, GetChar(value)), nil
	},
}

func parseVoid(*Context, *Type, []byte) (Value, error)                       { return query.NewText(""), nil }
func appendVoid(_ *Context, _ *Type, output []byte, _ Value) ([]byte, error) { return output, nil }

var voidCodec = &codec{parseText: parseVoid, parseBinary: parseVoid, appendText: appendVoid, appendBinary: appendVoid}
