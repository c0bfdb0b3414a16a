package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func renderAggregate(r *renderer, node *ir.Aggregate) string {
	var sql string
	if node.Function.Native != "" {
		sql = renderNativeAggregate(r, node)
	} else {
		sql = renderDispatchedAggregate(r, node)
	}
	if node.Filter != nil {
		sql += " FILTER (WHERE " + renderExpr(r, node.Filter) + ")"
	}
	if node.Window != nil {
		sql += " OVER (" + renderWindow(r, node.Window) + ")"
	}
	return sql
}

// positiveArgumentErrors holds the window functions whose last argument SQLite checks with an error of its own.
var positiveArgumentErrors = map[string]sqlstate.Code{"ntile": "22014", "nth_value": "22016"}

func renderNativeAggregate(r *renderer, node *ir.Aggregate) string {
	name, arguments := node.Function.Native, renderList(r, node.Arguments)
	if len(arguments) > 0 && (node.IsDistinct || name == "min" || name == "max") {
		arguments[0] = addCollation(arguments[0], node.Arguments[0].GetType().Type)
	}
	if code, last := positiveArgumentErrors[name], len(arguments)-1; code != "" {
		count := renderRepeatable(r, node.Arguments[last])
		arguments[last] = "CASE WHEN " + count + " > 0 THEN " + count + " WHEN " + count + " IS NULL THEN " +
			formatRaise(sqlstate.FeatureNotSupported, "a null argument of "+name+" is not supported") +
			" ELSE " + formatRaise(code, "argument of "+name+" must be greater than zero") + " END"
	}
	if (name == "lag" || name == "lead") && len(arguments) > 1 {
		return renderOffsetFunction(r, node, arguments)
	}
	switch {
	case name == "count" && len(arguments) == 0:
		return "count(*)"
	case node.IsDistinct:
		return name + "(DISTINCT " + arguments[0] + ")"
	}
	return name + "(" + joinList(arguments) + ")"
}

// renderOffsetFunction uses lead for every offset that may be negative, since lag in SQLite cannot see later rows.
func renderOffsetFunction(r *renderer, node *ir.Aggregate, arguments []string) string {
	name := node.Function.Native
	if offset := pinConstant(node.Arguments[1]); offset != nil && !offset.IsNull() && offset.Value.Integer() >= 0 {
		return name + "(" + joinList(arguments) + ")"
	}
	offset := renderRepeatable(r, node.Arguments[1])
	if name == "lag" {
		arguments[1] = "-" + offset
	}
	if len(arguments) > 2 {
		arguments[2] = "CASE WHEN " + offset + " IS NOT NULL THEN " + arguments[2] + " END"
	}
	return "lead(" + joinList(arguments) + ")"
}

func renderDispatchedAggregate(r *renderer, node *ir.Aggregate) string {
	dispatcher, arguments, keys := builtin.AggregateDispatcher, node.Arguments, node.OrderBy
	switch {
	case node.IsWithinGroup:
		arguments = append(slices.Clip(arguments), keys[0].Expr)
	case node.IsDistinct:
		dispatcher, keys = builtin.DistinctDispatcher, slices.Clip(keys)
		for _, argument := range arguments {
			if !isBindable(argument) {
				keys = append(keys, ir.SortKey{Expr: argument})
			}
		}
	case node.Window != nil && node.Window.Frame != nil && (node.Window.Frame.Start.Kind != "UNBOUNDED PRECEDING" || node.Window.Frame.Exclusion != ""):
		dispatcher = builtin.MovingDispatcher
	}
	if (node.IsWithinGroup || node.IsDistinct) && ir.GetUsage(arguments...).IsVolatile {
		refuseFeature("a volatile argument of %s with DISTINCT or WITHIN GROUP", node.Function.Name)
	}
	list := node.Function.FormatArguments(dispatcher, renderList(r, arguments), listTypes(arguments))
	return dispatcher + "(" + list + formatClause("ORDER BY", renderSortKeys(r, keys)) + ")"
}

// formatSortKey appends the direction of key to sql. SQLite sorts NULL first, and an index serves only that order fully.
func formatSortKey(r *renderer, sql string, key ir.SortKey) string {
	if key.IsDescending {
		sql += " DESC"
	}
	switch {
	case key.HasNullsFirst != key.IsDescending || !mayBeNull(r, key.Expr):
		return sql
	case key.HasNullsFirst:
		return sql + " NULLS FIRST"
	}
	return sql + " NULLS LAST"
}

func renderSortKeys(r *renderer, keys []ir.SortKey) string {
	list := make([]string, len(keys))
	for index, key := range keys {
		list[index] = formatSortKey(r, renderKey(r, key.Expr), key)
	}
	return joinList(list)
}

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
	if !isBindable(bound.Offset) { // SQLite accepts only a literal or a parameter.
		refuseFeature("a computed offset in a window frame")
	}
	isInterval := bound.Offset.GetType().Type == types.Interval
	return r.addBinding(nil, bindChecked(r.planner, bound.Offset, func(inputs *Inputs, offset query.Value) (query.Value, error) {
		if offset.Kind() == query.KindNull {
			return offset, query.NewSQLError(sqlstate.NullValueNotAllowed, "frame offset must not be null")
		}
		if isInterval {
			interval, zone := types.GetInterval(offset), inputs.Context.TimeZone
			hasFixedDays := keyType != types.Time && (keyType != types.Timestamptz || zone == nil || zone.Name() == "UTC")
			if interval.Months != 0 || interval.Days != 0 && (!hasFixedDays || max(interval.Days, -interval.Days) > 1<<20) || interval.Microseconds > 1<<60 {
				return offset, query.NewSQLError(sqlstate.FeatureNotSupported, "a frame offset in months, or in days outside of UTC, is not supported")
			}
			offset = query.NewInteger(interval.Days*microsecondsPerDay + interval.Microseconds)
		}
		if offset.Integer() < 0 {
			return offset, query.NewSQLError(sqlstate.InvalidPrecedingOrFollowing, "frame offset must not be negative")
		}
		return offset, nil
	})) + " " + bound.Kind
}
