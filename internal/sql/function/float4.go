package function

import (
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// readFloat4 returns the exact number for which the canonical form of a types.Float4 stands.
func readFloat4(value query.Value) (float64, error) {
	number, err := readFloat(value)
	return float64(float32(number)), err
}

// roundCheckedFloat4 refuses to change an amount of money, a count or a Unix time, which FLOAT4 kept in release 0.3.0.
func roundCheckedFloat4(number float64) (query.Value, error) {
	const maxRoundingError = 0.005
	rounded, err := types.NewFloat4(number)
	if err == nil && min(math.Abs(rounded.Real()-number), math.Abs(float64(float32(number))-number)) > maxRoundingError {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "type float4 has single precision, and would change %s to %s",
			types.FormatValue(query.NewReal(number)), types.FormatValue(rounded)).
			WithHint("Use DOUBLE PRECISION to keep the digits, or CAST(value AS FLOAT4) to round.")
	}
	return rounded, err
}

// computeFloat4Key returns a number that compares with each canonical types.Float4 as number does with its exact value.
func computeFloat4Key(number float64) (query.Value, error) {
	exact := float64(float32(number))
	if exact == 0 || math.IsInf(exact, 0) {
		return query.NewReal(number), nil
	}
	rounded, err := types.NewFloat4(number)
	if exact == number {
		return rounded, err
	}
	return query.NewReal(math.Nextafter(rounded.Real(), math.Copysign(math.Inf(1), number-exact))), err
}
