package optimize

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// TimeTypes lists the types whose mixed comparisons convert an operand to the later of the two.
var TimeTypes = []*types.Type{types.Date, types.Timestamp, types.Timestamptz}

// CastTime converts value to another of TimeTypes, for a comparison with a value of that type. The result may lie
// beyond the range of target, so nothing else may use it.
func CastTime(value ir.Expr, target *types.Type) ir.Expr {
	source := value.GetType().Type
	cast := &ir.Cast{Typed: ir.NewTyped(target), Operand: value, Method: ir.CastFunction, Function: builtin.FindCast(source, target).Function}
	switch {
	case source == types.Date && target == types.Timestamp:
		cast.Function = builtin.WidenDateToTimestamp
	case source == types.Date:
		cast.Function = builtin.WidenDateToTimestamptz
	case target == types.Timestamptz:
		cast.Function = builtin.WidenTimestampToTimestamptz
	}
	return cast
}

// UnifyTimeTypes returns a comparison of two different time types as a native one, and any other call as it is.
func UnifyTimeTypes(call *ir.Call) *ir.Call {
	if call.Operator == nil || call.Function.Native != "" || call.Type != types.Bool || len(call.Arguments) != 2 {
		return call
	}
	ranks := []int{slices.Index(TimeTypes, call.Arguments[0].GetType().Type), slices.Index(TimeTypes, call.Arguments[1].GetType().Type)}
	if slices.Min(ranks) < 0 {
		return call
	}
	common, arguments, narrow := TimeTypes[slices.Max(ranks)], slices.Clone(call.Arguments), slices.Index(ranks, slices.Min(ranks))
	arguments[narrow] = CastTime(arguments[narrow], common)
	return NewComparison(call.Operator.Name, common, common, arguments...)
}
