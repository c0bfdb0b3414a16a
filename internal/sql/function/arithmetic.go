package function

import (
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

var (
	errDivisionByZero = sqlstate.NewError(sqlstate.DivisionByZero, "division by zero").WithHint("Divide by nullif(divisor, 0) to get NULL.")
	errFloatRange     = sqlstate.NewError(sqlstate.NumericValueOutOfRange, "value out of range for type double precision")
)

var integerFunctions = map[string]Scalar{
	"bigint_add": newBinary(readInteger, readInteger, func(left, right int64) (query.Value, error) {
		return newInteger(left+right, (left+right > left) == (right > 0))
	}),
	"bigint_subtract": newBinary(readInteger, readInteger, func(left, right int64) (query.Value, error) {
		return newInteger(left-right, (left-right < left) == (right > 0))
	}),
	"bigint_multiply": newBinary(readInteger, readInteger, func(left, right int64) (query.Value, error) {
		return newInteger(left*right, right == 0 || left*right/right == left && (left != math.MinInt64 || right != -1))
	}),
	"bigint_divide": newBinary(readInteger, readDivisor(readInteger), func(left, right int64) (query.Value, error) {
		return newInteger(left/right, left != math.MinInt64 || right != -1)
	}),
	"bigint_modulo": newBinary(readInteger, readDivisor(readInteger), func(left, right int64) (query.Value, error) {
		return query.NewInteger(left % right), nil
	}),
	"bigint_exact": newUnary(readInteger, func(integer int64) (query.Value, error) { return query.NewInteger(integer), nil }),
	"shift_count":  newRangeCheck("shift count", 63, ""),
	"substr_bound": newRangeCheck("substring start or length", math.MaxInt32, "For the last n characters, use right(text, n)."),
}

func readInteger(value query.Value) (int64, error) {
	if integer, isExact := types.GetInteger(value); isExact {
		return integer, nil
	}
	return 0, types.Integer.NewMismatchError(value)
}

func readDivisor[T int64 | float64](read reader[T]) reader[T] {
	return func(value query.Value) (T, error) {
		divisor, err := read(value)
		if err == nil && divisor == 0 {
			return 0, errDivisionByZero
		}
		return divisor, err
	}
}

func newInteger(result int64, isInRange bool) (query.Value, error) {
	if !isInRange {
		return query.Value{}, types.ErrIntegerOverflow
	}
	return query.NewInteger(result), nil
}

// newRangeCheck returns the identity on the arguments for which SQLite and PostgreSQL agree.
func newRangeCheck(description string, maximum int64, hint string) Scalar {
	return newUnary(readInteger, func(integer int64) (query.Value, error) {
		if integer < 0 || integer > maximum {
			return query.Value{}, sqlstate.NewError(sqlstate.InvalidParameterValue, "%s %d is outside the range 0 to %d", description, integer, maximum).
				WithHint(hint)
		}
		return query.NewInteger(integer), nil
	})
}

var floatFunctions = map[string]Scalar{
	"float8_add":      newFloatOperator(readFloat, false, func(left, right float64) float64 { return left + right }),
	"float8_subtract": newFloatOperator(readFloat, false, func(left, right float64) float64 { return left - right }),
	"float8_multiply": newFloatOperator(readFloat, true, func(left, right float64) float64 { return left * right }),
	"float8_divide":   newFloatOperator(readDivisor(readFloat), true, func(left, right float64) float64 { return left / right }),
	"float8_modulo":   newFloatOperator(readDivisor(readFloat), false, math.Mod),
	"float8_power":    newFloatOperator(readFloat, true, math.Pow),
	"float8_round":    newFloatFunction(math.RoundToEven),
	"float8_sqrt":     newFloatFunction(math.Sqrt),
	"float8_exp":      newFloatFunction(math.Exp),
	"float8_ln":       newFloatFunction(math.Log),
	"float8_log10":    newFloatFunction(computeLog10),
	"float8_acos":     newFloatFunction(math.Acos),
	"float8_asin":     newFloatFunction(math.Asin),
	"float8_acosh":    newFloatFunction(math.Acosh),
	"float8_atanh":    newFloatFunction(math.Atanh),
}

func readFloat(value query.Value) (float64, error) {
	if !types.Float.IsComparable(value) {
		return 0, types.Float.NewMismatchError(value)
	}
	number, _ := types.GetFloat(value)
	return number, nil
}

// computeLog10 is exact for the powers of ten, unlike math.Log10.
func computeLog10(number float64) float64 {
	logarithm := math.Log10(number)
	if rounded := math.Round(logarithm); number > 0 && math.Pow10(int(rounded)) == number {
		return rounded
	}
	return logarithm
}

// newFloatOperator refuses an overflow, and with canUnderflow a zero that comes from rounding.
func newFloatOperator(readRight reader[float64], canUnderflow bool, compute func(left, right float64) float64) Scalar {
	return newBinary(readFloat, readRight, func(left, right float64) (query.Value, error) {
		result, hasFiniteOperands := compute(left, right), !math.IsInf(left, 0) && !math.IsInf(right, 0)
		if hasFiniteOperands && (math.IsInf(result, 0) || canUnderflow && result == 0 && left != 0 && right != 0) {
			return query.Value{}, errFloatRange
		}
		return types.NewFloat(result)
	})
}

// newFloatFunction refuses an argument outside the domain, for which SQLite returns NULL.
func newFloatFunction(compute func(float64) float64) Scalar {
	return newUnary(readFloat, func(number float64) (query.Value, error) {
		result := compute(number)
		if math.IsNaN(result) || math.IsInf(result, 0) && !math.IsInf(number, 0) {
			return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "function argument %v is out of range", number)
		}
		return query.NewReal(result), nil
	})
}
