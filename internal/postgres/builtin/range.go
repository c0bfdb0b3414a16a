package builtin

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// rangeOperands holds the arguments of an operator on ranges, multiranges or elements, as sets of ranges.
type rangeOperands struct {
	types.Collation
	left, right []types.Range
}

func (c *Call) readRangeOperands(a []Value) (operands rangeOperands) {
	for index, value := range a {
		ranges := c.ranges[index][:0]
		if valueType := c.Types[index]; valueType.GetSubtype() == nil {
			ranges = append(ranges, types.Range{Lower: types.Bound{Value: value, IsInclusive: true}, Upper: types.Bound{Value: value, IsInclusive: true, IsUpper: true}})
		} else {
			ranges, operands.Collation = valueType.DecodeRanges(ranges, value), valueType.GetSubtype().Collation
		}
		if operands.left, operands.right = operands.right, ranges; len(ranges) == 1 {
			c.ranges[index] = ranges
		}
	}
	return operands
}

// getHull returns the least range that contains ranges, which must not be empty.
func getHull(ranges []types.Range) types.Range {
	return types.Range{Lower: ranges[0].Lower, Upper: ranges[len(ranges)-1].Upper}
}

// intersect keeps the bound of the left operand if two are equal.
func (o rangeOperands) intersect() (result []types.Range) {
	for left, right := o.left, o.right; len(left) > 0 && len(right) > 0; {
		common := left[0]
		if o.CompareBounds(common.Lower, right[0].Lower) < 0 {
			common.Lower = right[0].Lower
		}
		if o.CompareBounds(common.Upper, right[0].Upper) > 0 {
			common.Upper, right = right[0].Upper, right[1:]
		} else {
			left = left[1:]
		}
		if o.CompareBounds(common.Lower, common.Upper) <= 0 {
			result = append(result, common)
		}
	}
	return result
}

func (o rangeOperands) subtract() []types.Range {
	var gaps []types.Range
	gap := types.Range{Upper: types.Bound{IsUpper: true}}
	for _, r := range o.right {
		if !r.Lower.IsInfinite() {
			gaps = append(gaps, types.Range{Lower: gap.Lower, Upper: r.Lower.Invert()})
		}
		gap.Lower = r.Upper.Invert()
	}
	if len(o.right) == 0 || !gap.Lower.IsInfinite() {
		gaps = append(gaps, gap)
	}
	return rangeOperands{o.Collation, o.left, gaps}.intersect()
}

func (o rangeOperands) contains() bool {
	left := o.left
	for _, inner := range o.right {
		for len(left) > 0 && o.CompareBounds(left[0].Upper, inner.Upper) < 0 {
			left = left[1:]
		}
		if len(left) == 0 || o.CompareBounds(left[0].Lower, inner.Lower) > 0 {
			return false
		}
	}
	return true
}

// join returns the least range that contains both operands, which are ranges.
func (o rangeOperands) join() []types.Range {
	if len(o.left) == 0 || len(o.right) == 0 {
		return slices.Concat(o.left, o.right)
	}
	hull := o.right[0]
	if o.CompareBounds(o.left[0].Lower, hull.Lower) < 0 {
		hull.Lower = o.left[0].Lower
	}
	if o.CompareBounds(o.left[0].Upper, hull.Upper) > 0 {
		hull.Upper = o.left[0].Upper
	}
	return []types.Range{hull}
}

func newHullTest(test func(c types.Collation, left, right types.Range) bool) func(rangeOperands) bool {
	return func(o rangeOperands) bool {
		return len(o.left) > 0 && len(o.right) > 0 && test(o.Collation, getHull(o.left), getHull(o.right))
	}
}

func isRangeParameter(t *types.Type) bool { return t == types.AnyRange || t == types.AnyMultirange }

func (t *table) addRangeOperators() {
	type (
		collation = types.Collation
		hull      = types.Range
	)
	tests := map[string]func(rangeOperands) bool{
		"@>": rangeOperands.contains,
		"<@": func(o rangeOperands) bool { return rangeOperands{o.Collation, o.right, o.left}.contains() },
		"&&": func(o rangeOperands) bool { return len(o.intersect()) > 0 },
		"<<": newHullTest(func(c collation, left, right hull) bool { return c.CompareBounds(left.Upper, right.Lower) < 0 }),
		">>": newHullTest(func(c collation, left, right hull) bool { return c.CompareBounds(left.Lower, right.Upper) > 0 }),
		"&<": newHullTest(func(c collation, left, right hull) bool { return c.CompareBounds(left.Upper, right.Upper) <= 0 }),
		"&>": newHullTest(func(c collation, left, right hull) bool { return c.CompareBounds(left.Lower, right.Lower) >= 0 }),
		"-|-": newHullTest(func(c collation, left, right hull) bool {
			return c.AreAdjacent(left.Upper, right.Lower) || c.AreAdjacent(right.Upper, left.Lower)
		}),
	}
	for _, operator := range t.operators {
		if test := tests[operator.Name]; test != nil && (isRangeParameter(operator.Left) || isRangeParameter(operator.Right)) {
			operator.Function.Scalar = func(c *Call, a []Value) (Value, error) { return newBool(test(c.readRangeOperands(a))) }
		}
	}
	for patterns, combine := range map[string]func(rangeOperands) []types.Range{
		"range_intersect multirange_intersect": rangeOperands.intersect, "range_minus multirange_minus": rangeOperands.subtract,
		"range_merge(anyrange,anyrange)": rangeOperands.join,
		"multirange_union":               func(o rangeOperands) []types.Range { return o.MergeRanges(slices.Concat(o.left, o.right)) },
		"range_union": func(o rangeOperands) []types.Range {
			if merged := o.MergeRanges(slices.Concat(o.left, o.right)); len(merged) > 1 {
				return merged
			}
			return o.join()
		},
	} {
		operation := map[bool]string{true: "union", false: "difference"}[patterns == "range_union"]
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) {
			ranges := combine(c.readRangeOperands(a))
			if len(ranges) > 1 && c.Types[0].Kind == types.KindRange {
				return Value{}, query.NewSQLError(sqlstate.DataException, "result of range %s would not be contiguous", operation)
			}
			return c.Types[0].EncodeRanges(ranges)
		})
	}
	intersect := t.matchFunctions("range_intersect")[0].Scalar
	t.addAggregate("range_intersect_agg", func(*Function) Accumulator {
		return &reduction{combine: func(c *Call, a []Value) (Value, error) {
			c.Types = append(c.Types[:1], c.Types[0])
			return intersect(c, a)
		}}
	})
	t.addAggregate("range_agg", func(*Function) Accumulator { return &rangeUnion{} })
}

func (t *table) addRangeFunctions() {
	t.addRangeOperators()
	for name, read := range map[string]func(types.Range) Value{
		"lower":     func(r types.Range) Value { return r.Lower.Value },
		"upper":     func(r types.Range) Value { return r.Upper.Value },
		"lower_inc": func(r types.Range) Value { return types.NewBool(r.Lower.IsInclusive) },
		"upper_inc": func(r types.Range) Value { return types.NewBool(r.Upper.IsInclusive) },
		"lower_inf": func(r types.Range) Value { return types.NewBool(r.Lower.IsInfinite()) },
		"upper_inf": func(r types.Range) Value { return types.NewBool(r.Upper.IsInfinite()) },
		"isempty":   func(types.Range) Value { return types.NewBool(false) },
	} {
		resultIfEmpty := types.NewBool(name == "isempty")
		if name == "lower" || name == "upper" {
			resultIfEmpty = Value{}
		}
		t.addScalar(name+"(anyrange) "+name+"(anymultirange)", func(c *Call, a []Value) (Value, error) {
			if ranges := c.readRangeOperands(a).right; len(ranges) > 0 {
				return read(getHull(ranges)), nil
			}
			return resultIfEmpty, nil
		})
	}
	t.addScalar("range_merge(anymultirange)", func(c *Call, a []Value) (Value, error) {
		ranges := c.readRangeOperands(a).right
		if len(ranges) > 0 {
			ranges = []types.Range{getHull(ranges)}
		}
		return c.Types[0].Range.EncodeRanges(ranges)
	})
	t.addScalar("multirange", func(c *Call, a []Value) (Value, error) {
		return c.Types[0].Multirange.EncodeRanges(c.readRangeOperands(a).right)
	})
	t.matchFunctions("unnest(anymultirange)")[0].OpenRows = t.matchFunctions("unnest(anyarray)")[0].OpenRows
	for _, rangeType := range types.ListBuiltin() {
		if rangeType.Kind != types.KindRange {
			continue
		}
		t.addScalar(rangeType.Name, func(_ *Call, a []Value) (Value, error) { return constructRange(rangeType, a) })
		for _, f := range t.matchFunctions(rangeType.Multirange.Name) {
			f.Scalar = func(_ *Call, a []Value) (Value, error) { return constructMultirange(f, a) }
		}
	}
}

func constructRange(rangeType *types.Type, a []Value) (Value, error) {
	brackets := getOptional(a, 2, query.NewText("[)"))
	text := aliasText(brackets)
	switch {
	case isNull(brackets):
		return Value{}, query.NewSQLError(sqlstate.DataException, "range constructor flags argument must not be null")
	case len(text) != 2 || !strings.Contains("[(", text[:1]) || !strings.Contains("])", text[1:]):
		return Value{}, query.NewSQLError(sqlstate.SyntaxError, "invalid range bound flags").WithHint(`Valid values are "[]", "[)", "(]", and "()".`)
	}
	ranges, err := rangeType.NewRange(types.Bound{Value: a[0], IsInclusive: text[0] == '['}, types.Bound{Value: a[1], IsInclusive: text[1] == ']'})
	if err != nil {
		return Value{}, err
	}
	return rangeType.EncodeRanges(ranges)
}

func constructMultirange(f *Function, a []Value) (Value, error) {
	if f.Variadic != nil {
		array := types.DecodeArray(a[0])
		if len(array.Dimensions()) > 1 {
			return Value{}, query.NewSQLError(sqlstate.CardinalityViolation, "multiranges cannot be constructed from multidimensional arrays")
		}
		a = nil
		for _, element := range array.IterateElements() {
			a = append(a, element)
		}
	}
	var ranges []types.Range
	for _, value := range a {
		if isNull(value) {
			return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "multirange values cannot contain null members")
		}
		ranges = f.Result.Range.DecodeRanges(ranges, value)
	}
	return f.Result.EncodeRanges(f.Result.GetSubtype().Collation.MergeRanges(ranges))
}

// rangeUnion implements range_agg. It merges its ranges whenever their count has doubled.
type rangeUnion struct {
	ranges      []types.Range
	mergedCount int
}

func (u *rangeUnion) AddRow(c *Call, a []Value) error {
	const minBatchSize = 1024
	if u.ranges = c.Types[0].DecodeRanges(u.ranges, query.NewTextBytes(bytes.Clone(a[0].Bytes()))); len(u.ranges) > 2*u.mergedCount+minBatchSize {
		_, err := u.GetResult(c)
		return err
	}
	return c.reserveElements(2 * len(u.ranges))
}

func (u *rangeUnion) GetResult(c *Call) (Value, error) {
	resultType := c.Types[0]
	if resultType.Kind == types.KindRange {
		resultType = resultType.Multirange
	}
	u.ranges = resultType.GetSubtype().Collation.MergeRanges(u.ranges)
	u.mergedCount = len(u.ranges)
	return resultType.EncodeRanges(u.ranges)
}
