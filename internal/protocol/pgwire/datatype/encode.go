package datatype

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"strconv"
	"unicode/utf8"

	"quorate/internal/sql/query"
)

// AppendValue appends value, which is not NULL, as the result type oid. It reports false if the
// type cannot represent the value exactly; the appended bytes are then meaningless. Unspecified
// stands for a column without a type, which is announced as text and also holds numbers.
func AppendValue(buffer []byte, value query.Value, oid OID, isBinary bool) ([]byte, bool) {
	switch oid {
	case Int8:
		integer, fits := convertToInteger(value)
		if isBinary {
			return binary.BigEndian.AppendUint64(buffer, uint64(integer)), fits
		}
		return strconv.AppendInt(buffer, integer, 10), fits
	case Text:
		return append(buffer, value.Bytes()...), value.Kind() == query.KindText && IsValidText(value.Bytes())
	case Float8:
		number, fits := convertToReal(value)
		if isBinary {
			return binary.BigEndian.AppendUint64(buffer, math.Float64bits(number)), fits
		}
		return appendReal(buffer, number), fits
	case Bool:
		return appendBool(buffer, value, isBinary)
	case Bytea:
		if isBinary {
			return append(buffer, value.Bytes()...), value.Kind() == query.KindBlob
		}
		return hex.AppendEncode(append(buffer, `\x`...), value.Bytes()), value.Kind() == query.KindBlob
	case Date, Timestamp, Timestamptz:
		return appendTime(buffer, value, oid, isBinary)
	case Numeric:
		return appendNumeric(buffer, value, isBinary)
	case JSON:
		extended, fits := appendUntyped(buffer, value)
		return extended, fits && json.Valid(extended[len(buffer):])
	default:
		return appendUntyped(buffer, value)
	}
}

// IsValidText reports whether text is UTF-8 without NUL, at which C clients would truncate it.
func IsValidText(text []byte) bool { return bytes.IndexByte(text, 0) < 0 && utf8.Valid(text) }

func appendUntyped(buffer []byte, value query.Value) ([]byte, bool) {
	if value.Kind() == query.KindBlob {
		return buffer, false
	}
	return AppendValue(buffer, value, GetStorageType(value.Kind()), false)
}

func appendBool(buffer []byte, value query.Value, isBinary bool) ([]byte, bool) {
	if value.Kind() != query.KindInteger || uint64(value.Integer()) > 1 {
		return buffer, false
	}
	if isBinary {
		return append(buffer, byte(value.Integer())), true
	}
	return append(buffer, "ft"[value.Integer()]), true
}

func convertToInteger(value query.Value) (integer int64, isExact bool) {
	if value.Kind() != query.KindReal {
		return value.Integer(), value.Kind() == query.KindInteger
	}
	// -2^63 is excluded because SQLite also rounds overflowing integers to it.
	return int64(value.Real()), value.Real() == math.Trunc(value.Real()) && math.Abs(value.Real()) < 1<<63
}

func convertToReal(value query.Value) (number float64, isExact bool) {
	if value.Kind() != query.KindInteger {
		return value.Real(), value.Kind() == query.KindReal
	}
	return float64(value.Integer()), -1<<53 <= value.Integer() && value.Integer() <= 1<<53
}

// appendReal appends the shortest exact form, with an exponent where PostgreSQL uses one.
func appendReal(buffer []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case math.IsInf(number, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(number, -1):
		return append(buffer, "-Infinity"...)
	case magnitude != 0 && (magnitude < 1e-4 || magnitude >= 1e15):
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	default:
		return strconv.AppendFloat(buffer, number, 'f', -1, 64)
	}
}
