package lower

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func renderWindow(r *renderer, window *ir.Window) string {
	partition := make([]string, len(window.PartitionBy))
	for index, key := range window.PartitionBy {
		partition[index] = renderKey(r, key)
	}
	sql, frame := formatClause("PARTITION BY", joinList(partition)), window.Frame
	if frame == nil {
		return strings.TrimSpace(sql + formatClause("ORDER BY", renderSortKeys(r, window.OrderBy)))
	}
	var keyType *types.Type
	if frame.Unit == "RANGE" && (frame.Start.Offset != nil || frame.End.Offset != nil) {
		keyType = window.OrderBy[0].Expr.GetType().Type.GetBase()
	}
	if keyType == types.Date { // The offsets are in microseconds.
		sql += " ORDER BY " + formatSortKey(r, renderExpr(r, window.OrderBy[0].Expr)+" * "+strconv.Itoa(microsecondsPerDay), window.OrderBy[0])
	} else {
		sql += formatClause("ORDER BY", renderSortKeys(r, window.OrderBy))
	}
	return strings.TrimSpace(sql + " " + frame.Unit + " BETWEEN " + renderFrameBound(r, frame.Start, keyType) + " AND " +
		renderFrameBound(r, frame.End, keyType) + formatClause("EXCLUDE", frame.Exclusion))
}

const microsecondsPerDay = 86_400_000_000

// renderFrameBound receives the type of the sort key of a RANGE frame with an offset, or nil.
func renderFrameBound(r *renderer, bound ir.FrameBound, keyType *types.Type) string {
	if bound.Offset == nil {
		return bound.Kind
	}
	var compute binding
	if isBindable(bound.Offset) {
		compute = compileBinding(r.planner, bound.Offset)
	} else if compute = compileEvaluation(bound.Offset); compute == nil { // SQLite accepts only a literal or a parameter.
		refuseFeature("an offset of a window frame that reads a table or an outer query")
	}
	isInterval := bound.Offset.GetType().Type == types.Interval
	return r.addBinding(nil, bindChecked(compute, func(offset query.Value) (query.Value, error) {
		if offset.Kind() == query.KindNull {
			return offset, query.NewSQLError(sqlstate.NullValueNotAllowed, "frame offset must not be null")
		}
		if isInterval {
			interval := types.GetInterval(offset)
			if keyType == types.Time { // It has no days, and no offset reaches beyond one.
				interval.Days, interval.Microseconds = 0, min(interval.Microseconds, microsecondsPerDay)
			}
			offset = query.NewInteger(interval.Days*microsecondsPerDay + interval.Microseconds)
		}
		if offset.Integer() < 0 {
			return offset, query.NewSQLError(sqlstate.InvalidPrecedingOrFollowing, "frame offset must not be negative")
		}
		return offset, nil
	})) + " " + bound.Kind
}

// hasIrregularOffset reports whether a bound of window is not at a fixed integer distance from the key.
func hasIrregularOffset(window *ir.Window) bool {
	if window == nil || window.Frame == nil || window.Frame.Unit != "RANGE" {
		return false
	}
	return slices.ContainsFunc([]ir.Expr{window.Frame.Start.Offset, window.Frame.End.Offset}, func(offset ir.Expr) bool {
		if offset == nil {
			return false
		}
		keyType, constant := window.OrderBy[0].Expr.GetType().Type.GetBase(), asConstant(offset)
		switch {
		case integerChecks[keyType] != nil || keyType == types.Time:
			return false
		case keyType == types.Interval || offset.GetType().Type != types.Interval || constant == nil || constant.IsNull():
			return true
		}
		constant.Pin()
		interval := types.GetInterval(constant.Value)
		return interval.Months != 0 || interval.Days != 0 && keyType == types.Timestamptz || max(interval.Days, -interval.Days) > 1<<20 || interval.Microseconds > 1<<60
	})
}

// renderRangeFrame returns the call of node, whose window has an irregular offset.
func renderRangeFrame(r *renderer, node *ir.Aggregate) string {
	window := *node.Window
	frame, key := window.Frame, window.OrderBy[0]
	if name := node.Function.Name; node.Function.Kind == builtin.KindWindow && !strings.HasSuffix(name, "_value") { // It ignores its frame.
		call := *node
		call.Window, window.Frame = &window, nil
		return renderAggregate(r, &call)
	}
	if ir.GetUsage(key.Expr, frame.Start.Offset, frame.End.Offset).IsVolatile {
		refuseFeature("a volatile function in the key or an offset of this RANGE frame")
	}
	keyValue := key.Expr
	if keyValue.GetType().Type.GetBase() == types.Date {
		keyValue = &ir.Cast{Typed: ir.NewTyped(types.Timestamp), Operand: keyValue, Method: ir.CastFunction, Function: builtin.FindCast(types.Date, types.Timestamp).Function}
	}
	arguments := []ir.Expr{&ir.Const{Typed: ir.NewTyped(types.ObjectID), Value: query.NewInteger(int64(node.Function.OID))},
		newText(frame.Start.Kind), cmp.Or(frame.Start.Offset, newText("")), newText(frame.End.Kind), cmp.Or(frame.End.Offset, newText("")), newText(frame.Exclusion),
		ir.NewBoolean(key.IsDescending), ir.NewBoolean(key.HasNullsFirst), keyValue, cmp.Or[ir.Expr](node.Filter, trueConstant)}
	values := renderList(r, arguments)
	for _, argument := range node.Arguments {
		value := renderExpr(r, argument)
		if node.Filter != nil {
			value = "CASE WHEN " + renderRepeatable(r, node.Filter) + " THEN " + value + " END"
		}
		arguments, values = append(arguments, argument), append(values, value)
	}
	window.Frame = &ir.Frame{Unit: "ROWS", Start: ir.FrameBound{Kind: "CURRENT ROW"}, End: ir.FrameBound{Kind: "UNBOUNDED FOLLOWING"}}
	return builtin.MovingDispatcher + "(" + builtin.RangeFrame.FormatArguments(builtin.MovingDispatcher, values, listTypes(arguments)) + ") OVER (" + renderWindow(r, &window) + ")"
}
