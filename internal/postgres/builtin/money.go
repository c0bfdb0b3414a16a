package builtin

import (
	"math"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func (t *table) addMoneyFunctions() {
	for patterns, compute := range map[string]func(left, right int64) (int64, bool){
		"cash_pl": numeric.AddChecked, "cash_mi": numeric.SubtractChecked,
		"cash_mul_int2 cash_mul_int4 cash_mul_int8 int2_mul_cash int4_mul_cash int8_mul_cash": numeric.MultiplyChecked,
	} {
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) {
			cents, hasOverflowed := compute(a[0].Integer(), a[1].Integer())
			return newInteger(types.Money, cents, hasOverflowed)
		})
	}
	t.addScalar("cash_div_int2 cash_div_int4 cash_div_int8", t.matchFunctions("int8div")[0].Scalar)
	multiply, divide := newFloatOperator("*", types.Float8), newFloatOperator("/", types.Float8)
	t.addScalar("cash_div_cash", divide)
	for patterns, compute := range map[string]Scalar{"cash_mul_flt4 cash_mul_flt8 flt4_mul_cash flt8_mul_cash": multiply, "cash_div_flt4 cash_div_flt8": divide} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) {
			result, err := compute(c, a)
			if err != nil {
				return Value{}, err
			}
			cents := math.RoundToEven(types.GetFloat(result))
			return newInteger(types.Money, int64(cents), !(cents >= -(1<<63) && cents < 1<<63))
		})
	}
	t.addScalar("money", func(c *Call, a []Value) (Value, error) {
		return convertNumber(c, readNumber(a[0]).Multiply(numeric.New(100, 0)), types.Int8)
	})
	t.addScalar("numeric(money)", func(c *Call, a []Value) (Value, error) {
		return c.returnNumeric(numeric.New(a[0].Integer(), types.MoneyScale), nil)
	})
	add := t.matchFunctions("cash_pl")[0].Scalar
	t.addAggregate("sum(money)", func(*Function) Accumulator { return &reduction{combine: add} })
	t.addScalar("trunc(macaddr)", func(_ *Call, a []Value) (Value, error) {
		return query.NewBlob(append(a[0].Bytes()[:3:3], 0, 0, 0)), nil
	})
}
