package types

import (
	"bytes"
	"math"
	"strconv"

	"github.com/shopspring/decimal"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A Numeric has two forms. The exact form is plain decimal text, whose fractional digits are its
// scale. The stored form is an INTEGER, or the REAL whose shortest text has the same value. It has
// no scale and holds at least 15 digits, and SQLite orders it correctly.

// maxDecimalDigits limits the digits on each side of the decimal point.
const maxDecimalDigits = 1000

var errNumericOverflow = sqlstate.NewError(sqlstate.NumericValueOutOfRange,
	"numeric value has more than %d digits before or after the decimal point", maxDecimalDigits)

func checkDecimalSize(number decimal.Decimal) error {
	if exponent := int(number.Exponent()); exponent < -maxDecimalDigits || number.NumDigits()+exponent > maxDecimalDigits {
		return errNumericOverflow
	}
	return nil
}

func parseDecimal(text []byte) (decimal.Decimal, error) {
	trimmed := bytes.TrimSpace(text)
	if len(trimmed) > 3*maxDecimalDigits {
		return decimal.Zero, errNumericOverflow
	}
	number, err := decimal.NewFromString(codec.AliasString(trimmed))
	if err != nil || bytes.HasPrefix(trimmed, []byte(".-")) || bytes.HasPrefix(trimmed, []byte(".+")) {
		return decimal.Zero, Numeric.convertParseError(strconv.ErrSyntax, text)
	}
	return number, checkDecimalSize(number)
}

// ReadDecimal returns the number in either form of a Numeric, which is not NULL.
func ReadDecimal(value query.Value) (decimal.Decimal, error) {
	switch value.Kind() {
	case query.KindInteger:
		return decimal.NewFromInt(value.Integer()), nil
	case query.KindReal:
		return parseDecimal(strconv.AppendFloat(nil, value.Real(), 'f', -1, 64))
	case query.KindText:
		return parseDecimal(value.Bytes())
	default:
		return decimal.Zero, Numeric.NewMismatchError(value)
	}
}

// GetScale returns the number of fractional digits of number.
func GetScale(number decimal.Decimal) int32 { return max(0, -number.Exponent()) }

// NewNumeric returns the exact form of number.
func NewNumeric(number decimal.Decimal) (query.Value, error) {
	if err := checkDecimalSize(number); err != nil {
		return query.Value{}, err
	}
	return query.NewText(number.StringFixed(GetScale(number))), nil
}

// appendNumeric pads to minScale but never rounds, so a client sees the value that comparisons use.
func appendNumeric(buffer []byte, value query.Value, minScale int) (_ []byte, fits bool) {
	start := len(buffer)
	switch {
	case value.Kind() == query.KindInteger:
		buffer = strconv.AppendInt(buffer, value.Integer(), 10)
	case value.Kind() == query.KindReal && !math.IsInf(value.Real(), 0):
		buffer = strconv.AppendFloat(buffer, value.Real(), 'f', -1, 64)
	default:
		exact, err := Numeric.ConvertValue(value)
		if err != nil {
			return buffer, false
		}
		buffer = append(buffer, exact.Bytes()...)
	}
	_, fraction, hasPoint := bytes.Cut(buffer[start:], []byte("."))
	if !hasPoint && minScale > 0 {
		buffer = append(buffer, '.')
	}
	for range minScale - len(fraction) {
		buffer = append(buffer, '0')
	}
	return buffer, true
}

func (t Type) fitNumeric(value query.Value) (query.Value, error) {
	number, err := ReadDecimal(value)
	if err != nil {
		return query.Value{}, err
	}
	rounded := number.Round(int32(t.Scale))
	if rounded.NumDigits() > int(t.Precision) {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "numeric field overflow: %.64s does not fit type %s", number.String(), t)
	}
	return NewNumeric(rounded)
}

// storeNumeric converts the exact form to the stored form, and refuses to lose a digit.
func storeNumeric(exact []byte) (query.Value, error) {
	if bytes.IndexByte(exact, '.') >= 0 {
		exact = bytes.TrimSuffix(bytes.TrimRight(exact, "0"), []byte("."))
	}
	if bytes.IndexByte(exact, '.') < 0 {
		if integer, err := strconv.ParseInt(codec.AliasString(exact), 10, 64); err == nil {
			return query.NewInteger(integer), nil
		}
	}
	nearest, _ := strconv.ParseFloat(codec.AliasString(exact), 64)
	if !bytes.Equal(strconv.AppendFloat(make([]byte, 0, 32), nearest, 'f', -1, 64), exact) {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "numeric value %.64s has more digits than a column can store", exact).
			WithHint("A column stores 15 significant digits, or an integer of 64 bits. Use round(value, scale), or declare a scale: NUMERIC(15, 2).")
	}
	return query.NewReal(nearest), nil
}

// RoundToStored returns the nearest stored form at or above number if direction is 1, and at or
// below it if direction is -1. No stored value lies strictly between the two.
func RoundToStored(number decimal.Decimal, direction int) query.Value {
	nearest := number.InexactFloat64()
	if math.Abs(nearest) >= 1<<53 || number.IsInteger() {
		whole := number.Ceil()
		if direction < 0 {
			whole = number.Floor()
		}
		if integer := whole.BigInt(); integer.IsInt64() {
			return query.NewInteger(integer.Int64())
		}
	}
	if math.IsInf(nearest, 0) || number.Cmp(decimal.NewFromFloat(nearest)) != direction {
		return query.NewReal(nearest)
	}
	switch {
	case nearest == 1<<63 && direction < 0:
		return query.NewInteger(math.MaxInt64)
	case nearest == -1<<63 && direction > 0:
		return query.NewInteger(math.MinInt64)
	default:
		return query.NewReal(math.Nextafter(nearest, math.Inf(direction)))
	}
}
