package datatype

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

func appendNumeric(buffer []byte, value query.Value, isBinary bool) ([]byte, bool) {
	var text string
	switch integer, isInteger := convertToInteger(value); {
	case isInteger:
		text = strconv.FormatInt(integer, 10)
	case value.Kind() == query.KindReal && !math.IsInf(value.Real(), 0):
		text = strconv.FormatFloat(value.Real(), 'f', -1, 64)
	default:
		return buffer, false
	}
	if !isBinary {
		return append(buffer, text...), true
	}
	var number pgtype.Numeric
	if err := number.Scan(text); err != nil {
		return buffer, false
	}
	extended, err := pgtype.NumericCodec{}.PlanEncode(nil, pgtype.NumericOID, pgtype.BinaryFormatCode, number).Encode(number, buffer)
	return extended, err == nil
}

// parseNumeric returns an integer where possible and otherwise a real, like a SQLite literal.
func parseNumeric(data []byte) (query.Value, error) {
	whole, fraction, _ := bytes.Cut(bytes.TrimSpace(data), []byte("."))
	integer, err := strconv.ParseInt(string(whole), 10, 64)
	if err == nil && len(bytes.Trim(fraction, "0")) == 0 {
		// 2.0 stays a real, so that it selects real division, unless that would round it.
		if _, isExact := convertToReal(query.NewInteger(integer)); len(fraction) == 0 || !isExact {
			return query.NewInteger(integer), nil
		}
	}
	return parseExactReal(data)
}

// decodeBinaryNumeric reads four 16-bit fields (digit count, weight of the first digit, sign and
// decimal scale) and the base-10000 digits. Unlike pgtype it never builds a power of ten, whose
// size would depend on the weight instead of len(data).
func decodeBinaryNumeric(data []byte) (query.Value, error) {
	const (
		headerBytes      = 8
		negativeSign     = 0x4000
		maxIntegerWeight = 4
	)
	if len(data) < headerBytes || len(data) != headerBytes+2*int(binary.BigEndian.Uint16(data)) {
		return query.Value{}, newBinaryFormatError(data, Numeric)
	}
	weight, sign := int(int16(binary.BigEndian.Uint16(data[2:]))), binary.BigEndian.Uint16(data[4:])
	text, exponent, isValid := []byte("+0"), 4*(weight+1), sign&^negativeSign == 0
	if sign == negativeSign {
		text[0] = '-'
	}
	for digits := data[headerBytes:]; len(digits) > 0; digits = digits[2:] {
		digit := binary.BigEndian.Uint16(digits)
		text, exponent, isValid = fmt.Appendf(text, "%04d", digit), exponent-4, isValid && digit < 10000
	}
	if !isValid {
		return query.Value{}, newBinaryFormatError(data, Numeric)
	}
	for exponent < 0 && bytes.HasSuffix(text, []byte("0000")) {
		text, exponent = text[:len(text)-4], exponent+4
	}
	if exponent < 0 || weight > maxIntegerWeight {
		return parseExactReal(fmt.Appendf(text, "e%d", exponent))
	}
	text = append(text, bytes.Repeat([]byte("0"), exponent)...)
	if scale := binary.BigEndian.Uint16(data[6:]); scale > 0 {
		text = append(text, ".0"...)
	}
	return parseNumeric(text)
}

// parseExactReal refuses a decimal number that would not be read back with the same digits.
func parseExactReal(data []byte) (query.Value, error) {
	value, err := parseReal(data, Numeric)
	switch {
	case err != nil:
		return query.Value{}, err
	case math.IsInf(value.Real(), 0):
		return query.Value{}, convertParseError(strconv.ErrRange, data, Numeric)
	case !bytes.Equal(getSignificantDigits(data), getSignificantDigits(strconv.AppendFloat(nil, value.Real(), 'e', -1, 64))):
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "numeric value %.64q would be rounded to %v",
			data, value.Real()).
			WithHint("Round it to 15 significant digits, or store it as text.")
	}
	return value, nil
}

func getSignificantDigits(number []byte) []byte {
	if index := bytes.IndexAny(number, "eE"); index >= 0 {
		number = number[:index]
	}
	return bytes.Trim(bytes.ReplaceAll(bytes.TrimSpace(number), []byte("."), nil), "+-0")
}
