package types

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"quorate/internal/query"
)

// NewLSN returns a value of type pg_lsn. The highest bit is inverted, so that SQLite's signed order is the unsigned one.
func NewLSN(lsn uint64) Value { return query.NewInteger(int64(lsn) ^ math.MinInt64) }

// GetLSN is the inverse of NewLSN.
func GetLSN(value Value) uint64 { return uint64(value.Integer() ^ math.MinInt64) }

// FormatLSN returns the text format of pg_lsn.
func FormatLSN(lsn uint64) string { return fmt.Sprintf("%X/%X", lsn>>32, uint32(lsn)) }

// ParseLSN is the inverse of FormatLSN.
func ParseLSN(text string) (lsn uint64, _ error) {
	const maxDigitCount = 8
	highText, lowText, _ := strings.Cut(text, "/")
	high, highError := strconv.ParseUint(highText, 16, 32)
	low, lowError := strconv.ParseUint(lowText, 16, 32)
	if highError != nil || lowError != nil || max(len(highText), len(lowText)) > maxDigitCount {
		return 0, newSyntaxError(LSN, []byte(text))
	}
	return high<<32 | low, nil
}

var lsnCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		lsn, err := ParseLSN(string(input))
		return NewLSN(lsn), err
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		return NewLSN(binary.BigEndian.Uint64(input)), nil
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return append(output, FormatLSN(GetLSN(value))...), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return binary.BigEndian.AppendUint64(output, GetLSN(value)), nil
	},
}
