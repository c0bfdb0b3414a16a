package types

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// NewBool returns a value of type boolean.
func NewBool(isTrue bool) Value {
	if isTrue {
		return query.NewInteger(1)
	}
	return query.NewInteger(0)
}

var boolCodec = &codec{
	parseText: func(_ *Context, t *Type, input []byte) (Value, error) {
		switch word := strings.ToLower(string(trimSpace(input))); {
		case word == "":
		case word == "1" || word == "on" || strings.HasPrefix("true", word) || strings.HasPrefix("yes", word):
			return NewBool(true), nil
		case word == "0" || word == "of" || word == "off" || strings.HasPrefix("false", word) || strings.HasPrefix("no", word):
			return NewBool(false), nil
		}
		return Value{}, newSyntaxError(t, input)
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		return NewBool(input[0] != 0), nil
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return append(output, "ft"[value.Integer()&1]), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return append(output, byte(value.Integer())), nil
	},
}

var integerCodec = &codec{parseText: parseIntegerText, parseBinary: parseIntegerBinary, appendText: appendIntegerText, appendBinary: appendIntegerBinary}

// FitsInteger reports whether number is in the range of t, which is smallint, integer or bigint.
func (t *Type) FitsInteger(number int64) bool {
	shift := 64 - 8*uint(t.Length)
	return number<<shift>>shift == number
}

// NewRangeError returns the error of a result that t cannot hold.
func (t *Type) NewRangeError() error {
	return query.NewSQLError(sqlstate.NumericValueOutOfRange, "%s out of range", t.SQLName)
}

func cutSign(text []byte) (rest []byte, isNegative bool) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

// cutRadix removes the prefix of a hexadecimal, octal or binary integer, and an underscore after it.
func cutRadix(text []byte) (digits []byte, radix uint64) {
	if len(text) < 3 || text[0] != '0' {
		return text, 10
	}
	index := strings.IndexByte("xob", text[1]|0x20)
	if index < 0 {
		return text, 10
	}
	if digits = text[2:]; digits[0] == '_' {
		digits = digits[1:]
	}
	return digits, [...]uint64{16, 8, 2}[index]
}

// decodeDigit returns the value of a hexadecimal digit, or 16.
func decodeDigit(character byte) uint64 {
	switch {
	case isDigit(character):
		return uint64(character - '0')
	case (character|0x20)-'a' < 6:
		return uint64((character|0x20)-'a') + 10
	}
	return 16
}

func parseIntegerText(_ *Context, t *Type, input []byte) (Value, error) {
	text, isNegative := cutSign(trimSpace(input))
	digits, radix := cutRadix(text)
	limit := uint64(math.MaxInt64) >> (64 - 8*uint(t.Length))
	var magnitude uint64
	for index, character := range digits {
		digit := decodeDigit(character)
		if digit >= radix {
			if character == '_' && index > 0 && index+1 < len(digits) && decodeDigit(digits[index+1]) < radix {
				continue
			}
			return Value{}, newSyntaxError(t, input)
		}
		high, low := bits.Mul64(magnitude, radix)
		if high != 0 || low > limit+1 {
			return Value{}, newInputRangeError(t, input)
		}
		magnitude = low + digit
	}
	switch {
	case len(digits) == 0:
		return Value{}, newSyntaxError(t, input)
	case isNegative && magnitude <= limit+1:
		return query.NewInteger(int64(-magnitude)), nil
	case magnitude <= limit:
		return query.NewInteger(int64(magnitude)), nil
	}
	return Value{}, newInputRangeError(t, input)
}

func newInputRangeError(t *Type, input []byte) error {
	return query.NewSQLError(sqlstate.NumericValueOutOfRange, `value "%s" is out of range for type %s`, abbreviateInput(input), t.SQLName)
}

func parseIntegerBinary(_ *Context, t *Type, input []byte) (Value, error) {
	if err := checkBinaryLength(t, input); err != nil {
		return Value{}, err
	}
	switch len(input) {
	case 2:
		return query.NewInteger(int64(int16(binary.BigEndian.Uint16(input)))), nil
	case 4:
		return query.NewInteger(int64(int32(binary.BigEndian.Uint32(input)))), nil
	}
	return query.NewInteger(int64(binary.BigEndian.Uint64(input))), nil
}

func appendIntegerText(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	return strconv.AppendInt(output, value.Integer(), 10), nil
}

func appendIntegerBinary(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
	switch t.Length {
	case 2:
		return binary.BigEndian.AppendUint16(output, uint16(value.Integer())), nil
	case 4:
		return binary.BigEndian.AppendUint32(output, uint32(value.Integer())), nil
	}
	return binary.BigEndian.AppendUint64(output, uint64(value.Integer())), nil
}
