package datatype

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

// DecodeValue converts a parameter that is not NULL to a value, which may alias data. A type
// without a conversion is bound as text if it arrives in text format.
func DecodeValue(data []byte, oid OID, isBinary bool) (query.Value, error) {
	if isBinary {
		return decodeBinary(data, oid)
	}
	switch oid {
	case Int2, Int4, Int8:
		integer, err := strconv.ParseInt(string(bytes.TrimSpace(data)), 10, 64)
		return query.NewInteger(integer), convertParseError(err, data, oid)
	case Float4, Float8:
		return parseReal(data, oid)
	case Numeric:
		return parseNumeric(data)
	case Bool:
		isTrue, err := ParseBool(string(data))
		return NewBool(isTrue), convertParseError(err, data, oid)
	case Bytea:
		blob, err := parseBytea(data)
		return query.NewBlob(blob), convertParseError(err, data, oid)
	case Date, Timestamp, Timestamptz:
		return decodeTextTime(data, oid)
	case UUID:
		octets, err := hex.DecodeString(strings.ReplaceAll(strings.Trim(string(data), "{}"), "-", ""))
		if err != nil || len(octets) != 16 {
			return query.Value{}, convertParseError(strconv.ErrSyntax, data, oid)
		}
		return decodeBinary(octets, oid)
	case Unknown:
		if isNumberOrBool(data) {
			return query.Value{}, sqlstate.NewError(sqlstate.IndeterminateDatatype,
				"cannot tell whether %.64q is text, because it is compared with a value from JSON", data).
				WithHint("Write CAST($1 AS INTEGER), CAST($1 AS REAL), CAST($1 AS BOOLEAN) or CAST($1 AS TEXT).")
		}
		return decodeText(data)
	case JSON, JSONB:
		if !json.Valid(data) {
			return query.Value{}, convertParseError(strconv.ErrSyntax, data, JSON)
		}
		return decodeText(data)
	default:
		return decodeText(data)
	}
}

func decodeBinary(data []byte, oid OID) (query.Value, error) {
	switch length := len(data); {
	case oid == Int8 && length == 8:
		return query.NewInteger(int64(binary.BigEndian.Uint64(data))), nil
	case oid == Int4 && length == 4:
		return query.NewInteger(int64(int32(binary.BigEndian.Uint32(data)))), nil
	case oid == Int2 && length == 2:
		return query.NewInteger(int64(int16(binary.BigEndian.Uint16(data)))), nil
	case oid == Text, oid == Varchar, oid == Bpchar, oid == Name:
		return decodeText(data)
	case oid == JSON, oid == Unknown:
		return DecodeValue(data, oid, false)
	case oid == JSONB && length > 0 && data[0] == 1:
		return DecodeValue(data[1:], oid, false)
	case oid == Bytea:
		return query.NewBlob(data), nil
	case oid == Float8 && length == 8:
		return newReal(math.Float64frombits(binary.BigEndian.Uint64(data)))
	case oid == Float4 && length == 4:
		return newReal(float64(math.Float32frombits(binary.BigEndian.Uint32(data))))
	case oid == Bool && length == 1:
		return NewBool(data[0] != 0), nil
	case oid == Date && length == 4, (oid == Timestamp || oid == Timestamptz || oid == Time) && length == 8:
		return decodeBinaryTime(data, oid)
	case oid == UUID && length == 16:
		return query.NewTextBytes(fmt.Appendf(nil, "%x-%x-%x-%x-%x", data[:4], data[4:6], data[6:8], data[8:10], data[10:])), nil
	case oid == Numeric:
		return decodeBinaryNumeric(data)
	default:
		return query.Value{}, newBinaryFormatError(data, oid)
	}
}

func newBinaryFormatError(data []byte, oid OID) error {
	return sqlstate.NewError(sqlstate.InvalidBinaryRepresentation, "invalid or unsupported binary value of %d bytes for type %s",
		len(data), oid)
}

func convertParseError(err error, data []byte, oid OID) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value %.64q is out of range for type %s", data, oid)
	default:
		return sqlstate.NewError(sqlstate.InvalidTextRepresentation, "invalid input syntax for type %s: %.64q", oid, data)
	}
}

func decodeText(data []byte) (query.Value, error) {
	if !IsValidText(data) {
		return query.Value{}, sqlstate.NewError(sqlstate.CharacterNotInRepertoire, "text %.64q contains NUL or invalid UTF-8", data)
	}
	return query.NewTextBytes(data), nil
}

func isNumberOrBool(data []byte) bool {
	return len(data) > 0 && strings.IndexByte("-0123456789tf", data[0]) >= 0 && json.Valid(data)
}

func parseReal(data []byte, oid OID) (query.Value, error) {
	number, err := strconv.ParseFloat(string(bytes.TrimSpace(data)), 64)
	if err != nil {
		return query.Value{}, convertParseError(err, data, oid)
	}
	return newReal(number)
}

func newReal(number float64) (query.Value, error) {
	if math.IsNaN(number) {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "NaN is not supported: SQLite would store it as NULL")
	}
	return query.NewReal(number), nil
}

// NewBool returns the stored form of a boolean, the integer 0 or 1.
func NewBool(isTrue bool) query.Value {
	if isTrue {
		return query.NewInteger(1)
	}
	return query.NewInteger(0)
}

// ParseBool accepts PostgreSQL's spellings of a boolean, and returns strconv.ErrSyntax otherwise.
func ParseBool(text string) (bool, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "t", "true", "y", "yes", "on", "1":
		return true, nil
	case "f", "false", "n", "no", "off", "0":
		return false, nil
	default:
		return false, strconv.ErrSyntax
	}
}

// parseBytea accepts the hex format and the older escape format.
func parseBytea(data []byte) ([]byte, error) {
	blob := []byte{}
	if digits, isHex := bytes.CutPrefix(data, []byte(`\x`)); isHex {
		return hex.AppendDecode(blob, digits)
	}
	for {
		literal, escape, hasEscape := bytes.Cut(data, []byte(`\`))
		blob = append(blob, literal...)
		if !hasEscape {
			return blob, nil
		}
		if bytes.HasPrefix(escape, []byte(`\`)) {
			blob, data = append(blob, '\\'), escape[1:]
			continue
		}
		octet, err := strconv.ParseUint(string(escape[:min(3, len(escape))]), 8, 8)
		if err != nil || len(escape) < 3 {
			return nil, strconv.ErrSyntax
		}
		blob, data = append(blob, byte(octet)), escape[3:]
	}
}
