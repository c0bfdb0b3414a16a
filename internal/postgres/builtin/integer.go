package builtin

import (
	"math"
	"math/bits"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// newInteger returns number as a value of resultType, or the error of an overflow.
func newInteger(resultType *types.Type, number int64, hasOverflowed bool) (Value, error) {
	if hasOverflowed || !resultType.FitsInteger(number) {
		return Value{}, resultType.NewRangeError()
	}
	return query.NewInteger(number), nil
}

func isIntegerType(t *types.Type) bool { return t == types.Int2 || t == types.Int4 || t == types.Int8 }

func (t *table) addIntegerFunctions() {
	for _, operator := range t.operators {
		if isIntegerType(operator.Right) && isIntegerType(operator.Result) {
			if operator.Left == nil {
				operator.Function.Scalar = newIntegerPrefixOperator(operator.Name, operator.Result)
			} else if isIntegerType(operator.Left) {
				operator.Function.Scalar = newIntegerOperator(operator.Name, operator.Result)
			}
		}
	}
	for result, check := range map[*types.Type]*Function{types.Int2: CheckInt2, types.Int4: CheckInt4, types.Int8: CheckInt8} {
		check.Scalar = func(_ *Call, a []Value) (Value, error) { // SQLite continues with a real after an overflow.
			return newInteger(result, a[0].Integer(), a[0].Kind() != query.KindInteger)
		}
		t.addScalar("abs("+result.Name+")", newIntegerPrefixOperator("@", result))
		t.addScalar("mod("+result.Name+","+result.Name+")", newIntegerOperator("%", result))
		for _, cast := range t.casts {
			if cast.Target == result && isIntegerType(cast.Source) {
				if cast.Function.Scalar = check.Scalar; cast.Source.Length < result.Length {
					cast.Function = nil
				}
			}
		}
	}
	for _, f := range t.matchFunctions("gcd(int4,int4) gcd(int8,int8) lcm(int4,int4) lcm(int8,int8)") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			left, right := getMagnitude(a[0].Integer()), getMagnitude(a[1].Integer())
			var high uint64
			result := computeGCD(left, right)
			if f.Name == "lcm" && result != 0 {
				high, result = bits.Mul64(left/result, right)
			}
			return newInteger(f.Result, int64(result), high != 0 || result > math.MaxInt64)
		}
	}
	for _, result := range []string{"int2", "int4", "int8"} {
		for name, operator := range map[string]string{"bit_and": "&", "bit_or": "|", "bit_xor": "#"} {
			combine := newIntegerOperator(operator, types.Int8)
			t.addAggregate(name+"("+result+")", func(*Function) Accumulator { return &reduction{combine: combine} })
		}
	}
	t.addScalar("int4(bool)", returnFirst)
	t.addScalar("bool(int4)", func(_ *Call, a []Value) (Value, error) { return types.NewBool(a[0].Integer() != 0), nil })
}

func returnFirst(_ *Call, a []Value) (Value, error) { return a[0], nil }

func getMagnitude(number int64) uint64 {
	if number < 0 {
		return -uint64(number)
	}
	return uint64(number)
}

func computeGCD(left, right uint64) uint64 {
	for right != 0 {
		left, right = right, left%right
	}
	return left
}

func newIntegerPrefixOperator(name string, result *types.Type) Scalar {
	switch name {
	case "+":
		return returnFirst
	case "~":
		return func(_ *Call, a []Value) (Value, error) { return query.NewInteger(^a[0].Integer()), nil }
	}
	isNegation := name == "-"
	return func(_ *Call, a []Value) (Value, error) {
		number := a[0].Integer()
		if isNegation || number < 0 {
			return newInteger(result, -number, number == math.MinInt64)
		}
		return a[0], nil
	}
}

func newIntegerOperator(name string, result *types.Type) Scalar {
	// C promotes a smallint to 32 bits, and the processor masks the count of a shift.
	shiftMask, unusedBits := 8*int64(max(result.Length, 4))-1, 64-8*result.Length
	switch name {
	case "+":
		return func(_ *Call, a []Value) (Value, error) {
			sum, hasOverflowed := numeric.AddChecked(a[0].Integer(), a[1].Integer())
			return newInteger(result, sum, hasOverflowed)
		}
	case "-":
		return func(_ *Call, a []Value) (Value, error) {
			difference, hasOverflowed := numeric.SubtractChecked(a[0].Integer(), a[1].Integer())
			return newInteger(result, difference, hasOverflowed)
		}
	case "*":
		return func(_ *Call, a []Value) (Value, error) {
			product, hasOverflowed := numeric.MultiplyChecked(a[0].Integer(), a[1].Integer())
			return newInteger(result, product, hasOverflowed)
		}
	case "/":
		return func(_ *Call, a []Value) (Value, error) {
			if a[1].Integer() == 0 {
				return Value{}, numeric.NewDivisionByZeroError()
			}
			return newInteger(result, a[0].Integer()/a[1].Integer(), a[0].Integer() == math.MinInt64 && a[1].Integer() == -1)
		}
	case "%":
		return func(_ *Call, a []Value) (Value, error) {
			if a[1].Integer() == 0 {
				return Value{}, numeric.NewDivisionByZeroError()
			}
			return query.NewInteger(a[0].Integer() % a[1].Integer()), nil
		}
	}
	combine := map[string]func(left, right int64) int64{
		"&":  func(left, right int64) int64 { return left & right },
		"|":  func(left, right int64) int64 { return left | right },
		"#":  func(left, right int64) int64 { return left ^ right },
		"<<": func(left, right int64) int64 { return left << (right & shiftMask) << unusedBits >> unusedBits },
		">>": func(left, right int64) int64 { return left >> (right & shiftMask) },
	}[name]
	return func(_ *Call, a []Value) (Value, error) {
		return query.NewInteger(combine(a[0].Integer(), a[1].Integer())), nil
	}
}
