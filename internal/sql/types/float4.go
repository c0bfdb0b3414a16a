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
	exact := float64(float32(number))
	if exact == 0 || math.IsInf(exact, 0) {
		if exact != number {
			return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value %v is out of range for type real", number).
				WithHint("Use DOUBLE PRECISION.")
		}
		return query.NewReal(exact), nil
	}
	var buffer [32]byte
	canonical, _ := strconv.ParseFloat(string(appendScientific(buffer[:0], exact, 32)), 64)
	return query.NewReal(canonical), nil
}
