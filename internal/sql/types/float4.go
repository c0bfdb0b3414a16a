package types

import (
	"math"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Float4 is PostgreSQL's real. Its canonical form is the REAL with the digits that PostgreSQL prints, such
// as 0.1 for 0.100000001490116. That form sorts correctly, and every protocol reads the same digits.
var Float4 = Type{Kind: Float, IsLimited: true, Precision: 24}

// isFloat4Name omits REAL, which has double precision in SQLite. name and modifiers are in lower case.
func isFloat4Name(name, modifiers string) bool {
	if name != "float" || modifiers == "" {
		return name == "float4"
	}
	bitCount, _ := strconv.Atoi(strings.TrimSpace(modifiers))
	return 0 < bitCount && bitCount <= int(Float4.Precision)
}

// NewFloat4 rounds number, which is not NaN, to the canonical form of Float4.
func NewFloat4(number float64) (query.Value, error) {
	single := float32(number)
	exact := float64(single)
	if exact == 0 || math.IsInf(exact, 0) {
		if exact != number {
			return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value %v is out of range for type real", number).
				WithHint("Use DOUBLE PRECISION.")
		}
		return query.NewReal(exact), nil
	}
	var buffer [32]byte
	text := strconv.AppendFloat(buffer[:0], exact, 'e', -1, 32)
	// Unlike strconv, PostgreSQL does not print a decimal that is halfway between two values.
	for fractionDigitCount := 6; ; fractionDigitCount++ {
		canonical, _ := strconv.ParseFloat(string(text), 64)
		if float32(math.Nextafter(canonical, 0)) == float32(math.Nextafter(canonical, 2*canonical)) && float32(canonical) == single {
			return query.NewReal(canonical), nil
		}
		text = strconv.AppendFloat(buffer[:0], exact, 'e', fractionDigitCount, 64)
	}
}
