package builtin

import (
	"cmp"
	"math"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
	"quorate/internal/sql/sqlstate"
)

func isFloatType(t *types.Type) bool { return t == types.Float4 || t == types.Float8 }
func isInfinite(number float64) bool { return math.IsInf(number, 0) }

func newFloatRangeError(direction string) error {
	return query.NewSQLError(sqlstate.NumericValueOutOfRange, "value out of range: %s", direction)
}

// newFloat rounds number to resultType. An infinity or 0 is an error unless the operands explain it.
func newFloat(resultType *types.Type, number float64, mayBeInfinite, mayBeZero bool) (Value, error) {
	if resultType == types.Float4 {
		number = float64(float32(number))
	}
	switch {
	case !mayBeInfinite && isInfinite(number):
		return Value{}, newFloatRangeError("overflow")
	case !mayBeZero && number == 0:
		return Value{}, newFloatRangeError("underflow")
	}
	return types.NewFloat(number), nil
}

func newFloatOperator(name string, result *types.Type) Scalar {
	operator := name[0]
	return func(_ *Call, a []Value) (Value, error) {
		left, right := types.GetFloat(a[0]), types.GetFloat(a[1])
		hasInfinity := isInfinite(left) || isInfinite(right)
		switch {
		case operator == '+':
			return newFloat(result, left+right, hasInfinity, true)
		case operator == '-':
			return newFloat(result, left-right, hasInfinity, true)
		case operator == '*':
			return newFloat(result, left*right, hasInfinity, left == 0 || right == 0)
		case right == 0 && !math.IsNaN(left):
			return Value{}, numeric.NewDivisionByZeroError()
		}
		return newFloat(result, left/right, isInfinite(left), left == 0 || isInfinite(right))
	}
}

// The transcendental functions come from portablemath, so that every node computes the same bits.
func (t *table) addFloatFunctions() {
	for _, name := range []string{"+", "-", "*", "/"} {
		for _, operator := range t.operatorsByName[name] {
			if isFloatType(operator.Left) && isFloatType(operator.Right) {
				operator.Function.Scalar = newFloatOperator(name, operator.Result)
			}
		}
	}
	for patterns, compute := range map[string]func(float64) float64{
		"+(float4) +(float8)":                         func(x float64) float64 { return x },
		"-(float4) -(float8)":                         func(x float64) float64 { return -x },
		"@(float4) @(float8) abs(float4) abs(float8)": math.Abs,
		"ceil(float8) ceiling(float8)":                math.Ceil,
		"floor(float8)":                               math.Floor,
		"round(float8)":                               math.RoundToEven,
		"trunc(float8)":                               math.Trunc,
		"sign(float8)": func(x float64) float64 {
			return float64(types.NewBool(x > 0).Integer() - types.NewBool(x < 0).Integer())
		},
		"cbrt ||/(float8)": computeCubeRoot,
		"atan":             portablemath.Atan,
		"sinh":             portablemath.Sinh,
		"cosh":             portablemath.Cosh,
		"tanh":             portablemath.Tanh,
		"asinh":            portablemath.Asinh,
	} {
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) { return types.NewFloat(compute(types.GetFloat(a[0]))), nil })
	}
	// These are undefined for some arguments.
	for name, compute := range map[string]func(float64) float64{
		"sin": portablemath.Sin, "cos": portablemath.Cos, "tan": portablemath.Tan, "cot": func(x float64) float64 { return 1 / portablemath.Tan(x) },
		"asin": portablemath.Asin, "acos": portablemath.Acos, "acosh": portablemath.Acosh, "atanh": portablemath.Atanh,
	} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			x := types.GetFloat(a[0])
			result := compute(x)
			if math.IsNaN(result) && !math.IsNaN(x) {
				return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "input is out of range")
			}
			return types.NewFloat(result), nil
		})
	}
	for name, compute := range map[string]func(float64) float64{
		"degrees": func(x float64) float64 { return x / radiansPerDegree }, "radians": func(x float64) float64 { return x * radiansPerDegree },
		"exp(float8)": portablemath.Exp,
	} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			x := types.GetFloat(a[0])
			return newFloat(types.Float8, compute(x), isInfinite(x), isInfinite(x) || x == 0)
		})
	}
	for patterns, compute := range map[string]func(float64) float64{"ln(float8)": portablemath.Log, "log(float8) log10(float8)": portablemath.Log10} {
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) {
			x := types.GetFloat(a[0])
			if math.IsNaN(x) {
				return a[0], nil
			}
			return types.NewFloat(compute(x)), numeric.CheckLogarithmArgument(cmp.Compare(x, 0))
		})
	}
	t.addScalar("sqrt(float8) |/(float8)", func(_ *Call, a []Value) (Value, error) {
		if types.GetFloat(a[0]) < 0 {
			return Value{}, query.NewSQLError(sqlstate.InvalidArgumentForPower, "cannot take square root of a negative number")
		}
		return types.NewFloat(math.Sqrt(types.GetFloat(a[0]))), nil
	})
	t.addScalar("power(float8,float8) pow(float8,float8) ^(float8,float8)", func(_ *Call, a []Value) (Value, error) {
		base, exponent := types.GetFloat(a[0]), types.GetFloat(a[1])
		if base == 0 && exponent < 0 || base < 0 && math.Floor(exponent) < exponent {
			return Value{}, numeric.NewPowerError(base == 0)
		}
		hasInfinity := isInfinite(base) || isInfinite(exponent)
		return newFloat(types.Float8, portablemath.Pow(base, exponent), hasInfinity, hasInfinity || base == 0)
	})
	t.addScalar("atan2", func(_ *Call, a []Value) (Value, error) {
		return types.NewFloat(portablemath.Atan2(types.GetFloat(a[0]), types.GetFloat(a[1]))), nil
	})
	t.addScalar("pi", func(*Call, []Value) (Value, error) { return types.NewFloat(math.Pi), nil })
	t.addScalar("width_bucket(float8,float8,float8,int4)", findFloatBucket)
	t.addFloatCasts()
}

// computeCubeRoot corrects the error of the exponent 1/3 with one step of Newton's method.
func computeCubeRoot(x float64) float64 {
	if x == 0 || isInfinite(x) {
		return x
	}
	root := math.Copysign(portablemath.Pow(math.Abs(x), 1.0/3), x)
	return root - (root-x/float64(root*root))/3
}

func checkBucketArguments(count int64, hasNaN, hasInfiniteBound, hasEqualBounds bool) error {
	for index, isInvalid := range [...]bool{count <= 0, hasNaN, hasInfiniteBound, hasEqualBounds} {
		if isInvalid {
			return query.NewSQLError(sqlstate.InvalidArgumentForWidthBucket, "%s", [...]string{"count must be greater than zero",
				"operand, lower bound, and upper bound cannot be NaN", "lower and upper bounds must be finite", "lower bound cannot equal upper bound"}[index])
		}
	}
	return nil
}

func findFloatBucket(_ *Call, a []Value) (Value, error) {
	x, start, end, count := types.GetFloat(a[0]), types.GetFloat(a[1]), types.GetFloat(a[2]), a[3].Integer()
	if err := checkBucketArguments(count, math.IsNaN(x) || math.IsNaN(start) || math.IsNaN(end), isInfinite(start) || isInfinite(end), start == end); err != nil {
		return Value{}, err
	}
	if start > end {
		x, start, end = -x, -start, -end
	}
	switch {
	case x < start:
		return newCount(0)
	case x >= end:
		return newInteger(types.Int4, count+1, false)
	case isInfinite(end - start):
		x, start, end = x/2, start/2, end/2
	}
	return query.NewInteger(min(int64(float64(count)*((x-start)/(end-start))), count-1) + 1), nil
}

func (t *table) addFloatCasts() {
	for _, cast := range t.casts {
		switch target := cast.Target; {
		case isIntegerType(cast.Source) && target == types.Float4:
			cast.Function.Scalar = func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(float32(a[0].Integer()))), nil }
		case isIntegerType(cast.Source) && target == types.Float8:
			cast.Function.Scalar = func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(a[0].Integer())), nil }
		case isFloatType(cast.Source) && isIntegerType(target):
			cast.Function.Scalar = func(_ *Call, a []Value) (Value, error) {
				rounded := math.RoundToEven(types.GetFloat(a[0]))
				return newInteger(target, int64(rounded), !(rounded >= -(1<<63) && rounded < 1<<63))
			}
		case cast.Source == types.Float4 && target == types.Float8:
			cast.Function.Scalar, cast.Function = returnFirst, nil
		case cast.Source == types.Float8 && target == types.Float4:
			cast.Function.Scalar = func(_ *Call, a []Value) (Value, error) {
				x := types.GetFloat(a[0])
				return newFloat(target, x, isInfinite(x), x == 0)
			}
		}
	}
}
