package datatype

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

func appendBinaryNumeric(buffer []byte, value query.Value, valueType types.Type) (_ []byte, fits bool) {
	var number pgtype.Numeric
	if text, fits := valueType.AppendText(nil, value); !fits || number.Scan(string(text)) != nil {
		return buffer, false
	}
	extended, err := pgtype.NumericCodec{}.PlanEncode(nil, pgtype.NumericOID, pgtype.BinaryFormatCode, number).Encode(number, buffer)
	return extended, err == nil
}

// decodeBinaryNumeric reads four 16-bit fields (digit count, weight of the first digit, sign and
// decimal scale) and the base-10000 digits. Unlike pgtype it builds no power of ten before it has
// checked the size of the number.
func decodeBinaryNumeric(data []byte) (query.Value, error) {
	const headerBytes, negativeSign, maxScale = 8, 0x4000, 1000
	if len(data) < headerBytes || len(data) != headerBytes+2*int(binary.BigEndian.Uint16(data)) {
		return query.Value{}, newBinaryFormatError(data, Numeric)
	}
	weight, sign, scale := readSigned(data[2:4]), binary.BigEndian.Uint16(data[4:]), binary.BigEndian.Uint16(data[6:])
	text, exponent, isValid := []byte("+0"), 4*(weight+1), sign&^negativeSign == 0 && scale <= maxScale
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
	number, err := types.ReadDecimal(query.NewTextBytes(fmt.Appendf(text, "e%d", exponent)))
	if err != nil {
		return query.Value{}, err
	}
	return types.NewNumeric(number.Round(int32(scale)))
}
