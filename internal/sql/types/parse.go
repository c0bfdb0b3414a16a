package types

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// ParseText returns the canonical form of PostgreSQL's text input for k. The result may alias text.
func (k Kind) ParseText(text []byte) (query.Value, error) {
	switch k {
	case Integer:
		integer, err := strconv.ParseInt(codec.AliasString(bytes.TrimSpace(text)), 10, 64)
		return query.NewInteger(integer), k.convertParseError(err, text)
	case Float:
		number, err := strconv.ParseFloat(codec.AliasString(bytes.TrimSpace(text)), 64)
		if err != nil {
			return query.Value{}, k.convertParseError(err, text)
		}
		return NewFloat(number)
	case Numeric:
		if _, isPlain := parsePlainDecimal(text); isPlain {
			return query.NewText(codec.AliasString(text)), nil
		}
		number, err := parseDecimal(text)
		if err != nil {
			return query.Value{}, err
		}
		return NewNumeric(number)
	case Boolean:
		isTrue, err := ParseBoolean(codec.AliasString(text))
		return NewBoolean(isTrue), k.convertParseError(err, text)
	case Bytea:
		blob, err := parseBytea(text)
		return query.NewBlob(blob), k.convertParseError(err, text)
	case Date, Timestamp, Timestamptz, Time:
		return k.parseTime(text)
	case Interval:
		duration, err := ReadDuration(query.NewTextBytes(text))
		return duration.ToValue(), err
	case UUID:
		return parseUUID(text)
	}
	if !IsValidText(text) {
		return query.Value{}, sqlstate.NewError(sqlstate.CharacterNotInRepertoire, "text %.64q contains NUL or invalid UTF-8", text)
	}
	if k.IsJSON() {
		return k.parseJSON(text)
	}
	return query.NewTextBytes(text), nil
}

func (k Kind) convertParseError(err error, text []byte) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value %.64q is out of range for type %s", text, k)
	default:
		return sqlstate.NewError(sqlstate.InvalidTextRepresentation, "invalid input syntax for type %s: %.64q", k, text)
	}
}

// IsValidText reports whether text is UTF-8 without NUL, at which C clients would truncate it.
func IsValidText(text []byte) bool { return bytes.IndexByte(text, 0) < 0 && utf8.Valid(text) }

// NewFloat returns a REAL value. It refuses NaN.
func NewFloat(number float64) (query.Value, error) {
	if math.IsNaN(number) {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "NaN is not supported: SQLite would store it as NULL")
	}
	return query.NewReal(number), nil
}

// NewBoolean returns the canonical form of a boolean, the integer 0 or 1.
func NewBoolean(isTrue bool) query.Value {
	if isTrue {
		return query.NewInteger(1)
	}
	return query.NewInteger(0)
}

// ParseBoolean accepts PostgreSQL's spellings of a boolean, and returns strconv.ErrSyntax otherwise.
func ParseBoolean(text string) (bool, error) {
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

// UUIDBytes is the length of a UUID in binary form.
const UUIDBytes = 16

// NewUUID returns the canonical form of UUIDBytes octets: lower-case text with hyphens.
func NewUUID(octets []byte) query.Value {
	text := hex.AppendEncode(make([]byte, 0, 36), octets[:4])
	for _, group := range [...][]byte{octets[4:6], octets[6:8], octets[8:10], octets[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	return query.NewTextBytes(text)
}

// DecodeUUID returns the octets of a UUID in text form.
func DecodeUUID(text []byte) (octets []byte, isValid bool) {
	octets, err := hex.AppendDecode(nil, bytes.ReplaceAll(bytes.Trim(text, "{}"), []byte("-"), nil))
	return octets, err == nil && len(octets) == UUIDBytes
}

func parseUUID(text []byte) (query.Value, error) {
	if octets, isValid := DecodeUUID(text); isValid {
		return NewUUID(octets), nil
	}
	return query.Value{}, UUID.convertParseError(strconv.ErrSyntax, text)
}
