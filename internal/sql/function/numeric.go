package function

import (
	"math"

	"github.com/shopspring/decimal"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// maxScale is PostgreSQL's limit on the scale of a quotient.
const maxScale = 1000

// numericFunctions accept both forms of a numeric. Those that are not named "stored" return the exact form.
var numericFunctions = map[string]Scalar{
	"numeric_add":      newDecimalOperator(types.ReadDecimal, decimal.Decimal.Add),
	"numeric_subtract": newDecimalOperator(types.ReadDecimal, decimal.Decimal.Sub),
	"numeric_multiply": newDecimalOperator(types.ReadDecimal, decimal.Decimal.Mul),
	"numeric_divide":   newDecimalOperator(readDecimalDivisor, divideDecimals),
	"numeric_modulo": newDecimalOperator(readDecimalDivisor, func(left, right decimal.Decimal) decimal.Decimal {
		return left.Mod(right).Round(max(types.GetScale(left), types.GetScale(right)))
	}),
	"numeric_round": newDecimalOperator(readScale, decimal.Decimal.Round),
	"numeric_trunc": newDecimalOperator(readScale, func(number decimal.Decimal, scale int32) decimal.Decimal {
		return number.RoundDown(scale).Round(scale)
	}),
	"numeric_abs":   newDecimalFunction(decimal.Decimal.Abs),
	"numeric_ceil":  newDecimalFunction(decimal.Decimal.Ceil),
	"numeric_floor": newDecimalFunction(decimal.Decimal.Floor),
	"numeric_sign":  newDecimalFunction(func(number decimal.Decimal) decimal.Decimal { return decimal.NewFromInt(int64(number.Sign())) }),
	"numeric_pad": newBinary(readValue, readScale, func(value query.Value, scale int32) (query.Value, error) {
		return formatValue(value, types.Type{Kind: types.Numeric, Scale: int16(scale)})
	}),
	"numeric_from_float8": newUnary(readFloat, newDecimalRounding(15)),

	// These let an index on stored values answer a comparison with any number.
	"stored_below": newUnary(types.ReadDecimal, func(number decimal.Decimal) (query.Value, error) { return types.RoundToStored(number, -1), nil }),
	"stored_above": newUnary(types.ReadDecimal, func(number decimal.Decimal) (query.Value, error) { return types.RoundToStored(number, 1), nil }),
	"stored_equal": newUnary(readValue, func(number query.Value) (query.Value, error) {
		if stored, err := (types.Type{Kind: types.Numeric}).StoreValue(number); err == nil {
			return stored, nil
		}
		_, err := types.Numeric.ConvertValue(number)
		return query.NewReal(math.Inf(1)), err // It equals no stored numeric.
	}),
}

func newDecimalOperator[R any](readRight reader[R], compute func(decimal.Decimal, R) decimal.Decimal) Scalar {
	return newBinary(types.ReadDecimal, readRight, func(left decimal.Decimal, right R) (query.Value, error) {
		return types.NewNumeric(compute(left, right))
	})
}

func newDecimalFunction(compute func(decimal.Decimal) decimal.Decimal) Scalar {
	return newUnary(types.ReadDecimal, func(number decimal.Decimal) (query.Value, error) { return types.NewNumeric(compute(number)) })
}

func readDecimalDivisor(value query.Value) (decimal.Decimal, error) {
	divisor, err := types.ReadDecimal(value)
	if err == nil && divisor.IsZero() {
		return divisor, errDivisionByZero
	}
	return divisor, err
}

func readScale(value query.Value) (int32, error) {
	scale, err := readInteger(value)
	return int32(min(max(scale, -2*maxScale), 2*maxScale)), err
}

// divideDecimals chooses the scale as PostgreSQL does: enough for 16 significant digits by an
// estimate of the quotient in base 10000, and not less than that of either operand.
func divideDecimals(dividend, divisor decimal.Decimal) decimal.Decimal {
	const significantDigitCount = 16
	dividendWeight, dividendGroup := getLeadingGroup(dividend)
	divisorWeight, divisorGroup := getLeadingGroup(divisor)
	weight := dividendWeight - divisorWeight
	if dividendGroup <= divisorGroup {
		weight--
	}
	return dividend.DivRound(divisor, min(max(significantDigitCount-4*weight, types.GetScale(dividend), types.GetScale(divisor)), maxScale))
}

// getLeadingGroup returns the exponent and value of the first digit of number in base 10000.
func getLeadingGroup(number decimal.Decimal) (weight int32, group int64) {
	if number.IsZero() {
		return 0, 0
	}
	weight = (int32(number.NumDigits()) + number.Exponent() - 1) >> 2
	return weight, number.Abs().Shift(-4 * weight).IntPart()
}
