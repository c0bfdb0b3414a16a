package types

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// storedNaN stands for NaN, which SQLite would turn into NULL. As a text, it sorts after every number.
var storedNaN = []byte("NaN")

// NewFloat returns a value of type double precision, or of type real if a float32 can hold number.
func NewFloat(number float64) Value {
	if number != number {
		return query.NewTextBytes(storedNaN)
	}
	return query.NewReal(number)
}

// GetFloat decodes a value of type real or double precision.
func GetFloat(value Value) float64 {
	switch value.Kind() {
	case query.KindReal:
		return value.Real()
	case query.KindInteger: // SQLite may return an integer for an equal real.
		return float64(value.Integer())
	}
	return math.NaN()
}

var floatCodec = &codec{
	parseText: parseFloatText, appendText: appendFloatText,
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		if t == Float4 {
			return NewFloat(float64(math.Float32frombits(binary.BigEndian.Uint32(input)))), nil
		}
		return NewFloat(math.Float64frombits(binary.BigEndian.Uint64(input))), nil
	},
	appendBinary: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		const quietNaN = 0x7ff8 << 48
		number := GetFloat(value)
		if number != number {
			number = math.Float64frombits(quietNaN)
		}
		if t == Float4 {
			return binary.BigEndian.AppendUint32(output, math.Float32bits(float32(number))), nil
		}
		return binary.BigEndian.AppendUint64(output, math.Float64bits(number)), nil
	},
}

func parseFloatText(_ *Context, t *Type, input []byte) (Value, error) {
	text := trimSpace(input)
	magnitude, _ := cutSign(text)
	exponentLetters := "eE"
	if len(magnitude) > 2 && magnitude[1]|0x20 == 'x' {
		if exponentLetters = "pP"; !bytes.ContainsAny(text, exponentLetters) {
			text = append(bytes.Clone(text), "p0"...)
		}
	} else if bytes.EqualFold(magnitude, []byte("nan")) {
		text = magnitude
	}
	number, err := strconv.ParseFloat(string(text), 8*int(t.Length))
	if errors.Is(err, strconv.ErrSyntax) || bytes.IndexByte(text, '_') >= 0 {
		return Value{}, newSyntaxError(t, input)
	}
	if number == 0 {
		if end := bytes.IndexAny(text, exponentLetters); end >= 0 {
			text = text[:end]
		}
	}
	if err != nil || number == 0 && len(bytes.Trim(text, "+-0.xX")) > 0 {
		return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, `"%s" is out of range for type %s`, abbreviateInput(input), t.SQLName)
	}
	return NewFloat(number), nil
}

func appendFloatText(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
	number, bitSize, digitCount, exponentLimit := GetFloat(value), 64, 15, 1e15
	if t == Float4 {
		bitSize, digitCount, exponentLimit = 32, 6, 1e6
	}
	switch magnitude := math.Abs(number); {
	case number != number:
		return append(output, "NaN"...), nil
	case math.IsInf(number, 1):
		return append(output, "Infinity"...), nil
	case math.IsInf(number, -1):
		return append(output, "-Infinity"...), nil
	case c.FloatDigitReduction > 0:
		return strconv.AppendFloat(output, number, 'g', max(digitCount+1-int(c.FloatDigitReduction), 1), 64), nil
	case magnitude >= exponentLimit:
		return appendLargeFloat(output, number, bitSize), nil
	case magnitude == 0 || magnitude >= 1e-4 || t == Float4 && magnitude == float64(float32(1e-4)):
		return strconv.AppendFloat(output, number, 'f', -1, bitSize), nil
	}
	return strconv.AppendFloat(output, number, 'e', -1, bitSize), nil
}

// appendLargeFloat appends the shortest digits that are closer to number than to its neighbors. Package strconv also
// accepts a tie, as in 1e+23, where PostgreSQL adds digits.
func appendLargeFloat(output []byte, number float64, bitSize int) []byte {
	const exactBits = 1100
	if magnitude := math.Abs(number); magnitude < 1<<24 || bitSize == 64 && magnitude < 1<<53 { // A tie would need a fraction.
		return strconv.AppendFloat(output, number, 'e', -1, bitSize)
	}
	for text := strconv.AppendFloat(nil, number, 'e', -1, bitSize); ; {
		decimal, _, _ := big.ParseFloat(string(text), 10, exactBits, big.ToNearestEven)
		nudge := new(big.Float).SetMantExp(decimal, -exactBits/2)
		convert := func(nudged *big.Float) float64 {
			converted, _ := nudged.Float64()
			if narrow, _ := nudged.Float32(); bitSize == 32 {
				converted = float64(narrow)
			}
			return converted
		}
		if convert(new(big.Float).Add(decimal, nudge)) == number && convert(new(big.Float).Sub(decimal, nudge)) == number {
			return append(output, text...)
		}
		fractionDigitCount := 0
		if pointIndex := bytes.IndexByte(text, '.'); pointIndex >= 0 {
			fractionDigitCount = bytes.IndexByte(text, 'e') - pointIndex - 1
		}
		text = strconv.AppendFloat(text[:0], number, 'e', fractionDigitCount+1, 64)
	}
}
