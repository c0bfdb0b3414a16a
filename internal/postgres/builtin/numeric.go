package builtin

import (
	"math/big"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (c *Call) returnNumeric(number numeric.Number, err error) (Value, error) {
	if err == nil {
		err = number.CheckRange()
	}
	if err != nil {
		return Value{}, err
	}
	return c.returnText(number.AppendEncoded(c.getBuffer()))
}

// readNumber accepts a numeric or an integer.
func readNumber(value Value) numeric.Number {
	if value.Kind() == query.KindInteger {
		return numeric.New(value.Integer(), 0)
	}
	return types.GetNumeric(value)
}

func (t *table) addNumericFunctions() {
	type number = numeric.Number
	for patterns, compute := range map[string]func(left, right number) number{
		"+(numeric,numeric)": number.Add, "-(numeric,numeric)": number.Subtract, "*(numeric,numeric)": number.Multiply, "gcd(numeric,numeric)": number.ComputeGCD,
	} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) {
			return c.returnNumeric(compute(types.GetNumeric(a[0]), types.GetNumeric(a[1])), nil)
		})
	}
	for patterns, compute := range map[string]func(left, right number) (number, error){
		"/(numeric,numeric)": number.Divide, "%(numeric,numeric) mod(numeric,numeric)": number.Modulo,
		"^(numeric,numeric) power(numeric,numeric) pow(numeric,numeric)": number.ComputePower,
		"log(numeric,numeric)": func(base, n number) (number, error) { return n.ComputeLogarithm(base) },
		"div": func(left, right number) (number, error) {
			return left.DivideWithScale(right, 0, numeric.RoundTowardZero)
		},
		"lcm(numeric,numeric)": func(left, right number) (number, error) {
			divisor := left.ComputeGCD(right)
			if divisor.Sign() == 0 {
				return divisor, nil
			}
			return left.Multiply(right).Abs().DivideWithScale(divisor, divisor.Scale(), numeric.RoundNearest)
		},
	} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) {
			return c.returnNumeric(compute(types.GetNumeric(a[0]), types.GetNumeric(a[1])))
		})
	}
	for patterns, compute := range map[string]func(number) (number, error){
		"+(numeric) numeric(int2) numeric(int4) numeric(int8)": func(n number) (number, error) { return n, nil },
		"-(numeric)":              func(n number) (number, error) { return n.Negate(), nil },
		"@(numeric) abs(numeric)": func(n number) (number, error) { return n.Abs(), nil },
		"trim_scale":              func(n number) (number, error) { return n.TrimScale(), nil },
		"sqrt(numeric)":           number.ComputeSquareRoot, "exp(numeric)": number.ComputeExponential, "ln(numeric)": number.ComputeNaturalLogarithm,
		"log(numeric) log10(numeric)": func(n number) (number, error) { return n.ComputeLogarithm(numeric.New(10, 0)) },
		"sign(numeric)": func(n number) (number, error) {
			if n.IsNaN() {
				return n, nil
			}
			return numeric.New(int64(n.Sign()), 0), nil
		},
	} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) { return c.returnNumeric(compute(readNumber(a[0]))) })
	}
	for patterns, rounding := range map[string]numeric.Rounding{
		"round(numeric) round(numeric,int4)": numeric.RoundNearest, "trunc(numeric) trunc(numeric,int4)": numeric.RoundTowardZero,
		"ceil(numeric) ceiling(numeric)": numeric.RoundCeiling, "floor(numeric)": numeric.RoundFloor,
	} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) {
			return c.returnNumeric(types.GetNumeric(a[0]).Round(int(getOptional(a, 1, query.NewInteger(0)).Integer()), rounding), nil)
		})
	}
	for name, isTrimmed := range map[string]bool{"scale": false, "min_scale": true} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			n := types.GetNumeric(a[0])
			if !n.IsFinite() {
				return Value{}, nil
			}
			if isTrimmed {
				n = n.TrimScale()
			}
			return newCount(n.Scale())
		})
	}
	t.addScalar("factorial", func(c *Call, a []Value) (Value, error) {
		const maxArgument = 32177
		switch count := a[0].Integer(); {
		case count < 0:
			return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "factorial of a negative number is undefined")
		case count > maxArgument:
			return Value{}, numeric.NewOverflowError()
		default:
			return c.returnNumeric(numeric.NewLarge(new(big.Int).MulRange(1, count), 0), nil)
		}
	})
	t.addScalar("width_bucket(numeric,numeric,numeric,int4)", findNumericBucket)
	for _, f := range t.matchFunctions("int2(numeric) int4(numeric) int8(numeric) float4(numeric) float8(numeric)") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return convertNumber(c, types.GetNumeric(a[0]), f.Result) }
	}
	for pattern, digitCount := range map[string]int{"numeric(float4)": 6, "numeric(float8)": 15} {
		t.addScalar(pattern, func(c *Call, a []Value) (Value, error) {
			return c.returnNumeric(numeric.ConvertFloat(types.GetFloat(a[0]), digitCount), nil)
		})
	}
}

// convertNumber casts number to any type of the category of numbers.
func convertNumber(c *Call, number numeric.Number, target *types.Type) (Value, error) {
	switch {
	case target == types.Numeric:
		return c.returnNumeric(number, nil)
	case isFloatType(target):
		return newFloat(target, number.ConvertToFloat(8*int(target.Length)), !number.IsFinite(), number.Sign() == 0)
	case number.IsNaN():
		return Value{}, newRefusal("cannot convert NaN to %s", target)
	case !number.IsFinite():
		return Value{}, newRefusal("cannot convert infinity to %s", target)
	}
	integer, fits := number.ConvertToInt64()
	return newInteger(target, integer, !fits)
}

func findNumericBucket(c *Call, a []Value) (Value, error) {
	x, start, end, count := types.GetNumeric(a[0]), types.GetNumeric(a[1]), types.GetNumeric(a[2]), a[3].Integer()
	direction := end.Compare(start)
	if err := checkBucketArguments(count, x.IsNaN() || start.IsNaN() || end.IsNaN(), !start.IsFinite() || !end.IsFinite(), direction == 0); err != nil {
		return Value{}, err
	}
	switch {
	case x.Compare(start) == -direction:
		return newCount(0)
	case x.Compare(end) != -direction:
		return newInteger(types.Int4, count+1, false)
	}
	index, _ := x.Subtract(start).Multiply(numeric.New(count, 0)).DivideWithScale(end.Subtract(start), 0, numeric.RoundTowardZero)
	return convertNumber(c, index.Add(numeric.New(1, 0)), types.Int4)
}
