package types

import (
	"encoding/hex"
	"math"
	"strconv"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// GetStorageKind returns the kind that corresponds to a storage class, or Any for NULL.
func GetStorageKind(class query.Kind) Kind {
	return [...]Kind{query.KindInteger: Integer, query.KindReal: Float, query.KindText: Text, query.KindBlob: Bytea}[class]
}

// AppendText appends PostgreSQL's text output for value, which is not NULL. It reports false if t
// cannot represent the value exactly; the appended bytes are then meaningless. Any holds text and numbers.
func (t Type) AppendText(buffer []byte, value query.Value) (_ []byte, fits bool) {
	switch t.Kind {
	case Integer:
		integer, fits := GetInteger(value)
		return strconv.AppendInt(buffer, integer, 10), fits
	case Text:
		return append(buffer, value.Bytes()...), value.Kind() == query.KindText && IsValidText(value.Bytes())
	case Float:
		number, fits := GetFloat(value)
		return t.appendFloat(buffer, number), fits
	case Boolean:
		return append(buffer, "ft"[value.Integer()&1]), value.Kind() == query.KindInteger && uint64(value.Integer()) <= 1
	case Bytea:
		return hex.AppendEncode(append(buffer, `\x`...), value.Bytes()), value.Kind() == query.KindBlob
	case Numeric:
		return appendNumeric(buffer, value, int(t.Scale))
	case Date, Timestamp, Timestamptz, Time:
		instant, err := t.Kind.ReadTime(value)
		if t.Kind == Timestamptz {
			return append(t.Kind.appendTime(buffer, instant), "+00"...), err == nil
		}
		return t.Kind.appendTime(buffer, instant), err == nil
	case Any:
		if value.Kind() == query.KindBlob {
			return buffer, false
		}
		return Type{Kind: GetStorageKind(value.Kind())}.AppendText(buffer, value)
	default:
		canonical, err := t.Kind.ConvertValue(value)
		return append(buffer, canonical.Bytes()...), err == nil
	}
}

// GetInteger returns an INTEGER, or a REAL without a fraction.
func GetInteger(value query.Value) (integer int64, isExact bool) {
	if value.Kind() != query.KindReal {
		return value.Integer(), value.Kind() == query.KindInteger
	}
	// -2^63 is excluded because SQLite also rounds overflowing integers to it.
	return int64(value.Real()), value.Real() == math.Trunc(value.Real()) && math.Abs(value.Real()) < 1<<63
}

// GetFloat returns a REAL, or an INTEGER that a REAL can hold.
func GetFloat(value query.Value) (number float64, isExact bool) {
	if value.Kind() != query.KindInteger {
		return value.Real(), value.Kind() == query.KindReal
	}
	return float64(value.Integer()), -1<<53 <= value.Integer() && value.Integer() <= 1<<53
}

// appendFloat appends the shortest exact form, with an exponent where PostgreSQL uses one.
func (t Type) appendFloat(buffer []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case math.IsInf(number, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(number, -1):
		return append(buffer, "-Infinity"...)
	case magnitude >= 1e6 && t == Float4: // The canonical form already has the digits.
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	case magnitude != 0 && (magnitude < 1e-4 || magnitude >= 1e15):
		return appendScientific(buffer, number, 64)
	default:
		return strconv.AppendFloat(buffer, number, 'f', -1, 64)
	}
}

// appendScientific appends the shortest digits that identify number, which is finite, among the floats of
// bitSize bits. Unlike strconv, PostgreSQL never prints a decimal that is halfway between two of them.
func appendScientific(buffer []byte, number float64, bitSize int) []byte {
	significandBits := 53
	if bitSize == 32 {
		significandBits = 24
	}
	extended := strconv.AppendFloat(buffer, number, 'e', -1, bitSize)
	for math.Abs(number) >= math.Ldexp(1, significandBits) {
		printed := decimal.RequireFromString(string(extended[len(buffer):]))
		if integer := printed.BigInt(); integer.BitLen()-int(integer.TrailingZeroBits()) != significandBits+1 {
			break
		}
		extended = strconv.AppendFloat(buffer, number, 'e', len(printed.Abs().Coefficient().String()), bitSize) // One more digit.
	}
	return extended
}

// FormatValue returns value as the text of its own storage class, or "NULL".
func FormatValue(value query.Value) []byte {
	if value.Kind() == query.KindNull {
		return []byte("NULL")
	}
	text, _ := Type{Kind: GetStorageKind(value.Kind())}.AppendText(nil, value)
	return text
}

// NewMismatchError reports that value, which is not NULL, is no value of kind k.
func (k Kind) NewMismatchError(value query.Value) *sqlstate.Error {
	return sqlstate.NewError(sqlstate.DatatypeMismatch, "value %.64q of storage class %s does not fit type %s", FormatValue(value), value.Kind(), k).
		WithHint("Inspect stored values with quote(column) and typeof(column), and correct them with UPDATE.")
}
