package types

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A bit string is stored as its text format.
var bitCodec = &codec{
	parseText: parseBitText, appendText: appendBytes,
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if len(input) < 4 || (int(binary.BigEndian.Uint32(input))+7)/8 != len(input)-4 {
			return Value{}, newBinaryError(t)
		}
		digits := make([]byte, binary.BigEndian.Uint32(input))
		for index := range digits {
			digits[index] = '0' + input[4+index/8]>>(7-index%8)&1
		}
		return query.NewTextBytes(digits), CheckSize(len(digits))
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		output = binary.BigEndian.AppendUint32(output, uint32(len(value.Bytes())))
		for index, digit := range value.Bytes() {
			if index%8 == 0 {
				output = append(output, 0)
			}
			output[len(output)-1] |= digit & 1 << (7 - index%8)
		}
		return output, nil
	},
}

func parseBitText(_ *Context, _ *Type, input []byte) (Value, error) {
	digitBits, radixName := 1, "binary"
	if len(input) > 0 && input[0]|0x20 == 'x' {
		input, digitBits, radixName = input[1:], 4, "hexadecimal"
	} else if len(input) > 0 && input[0]|0x20 == 'b' {
		input = input[1:]
	}
	digits := []byte{}
	for index, character := range input {
		if decodeDigit(character) >= 1<<digitBits {
			return Value{}, query.NewSQLError(sqlstate.InvalidTextRepresentation, `"%.1s" is not a valid %s digit`, input[index:], radixName)
		}
		digits = fmt.Appendf(digits, "%0*b", digitBits, decodeDigit(character))
	}
	return query.NewTextBytes(digits), CheckSize(len(digits))
}

func (t *Type) applyBitLength(value Value, length int, isExplicit bool) (Value, error) {
	digits := value.Bytes()
	switch {
	case len(digits) == length || len(digits) < length && t == Varbit:
		return value, nil
	case isExplicit:
		return query.NewTextBytes(append(bytes.Clone(digits), bytes.Repeat([]byte("0"), max(length-len(digits), 0))...)[:length]), nil
	case t == Varbit:
		return Value{}, query.NewSQLError(sqlstate.StringTooLong, "bit string too long for type bit varying(%d)", length)
	}
	return Value{}, query.NewSQLError(sqlstate.StringLengthMismatch, "bit string length %d does not match type bit(%d)", len(digits), length)
}
