package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

func renderAggregate(r *renderer, node *ir.Aggregate) string {
	if node.Function.IsRoutine() {
		return renderRoutineAggregate(r, node)
	}
	if node.Function.Name == "regr_count" { // A dispatcher returns NULL without rows.
		return "coalesce(" + renderAggregateCall(r, node) + ", 0)"
	}
	return renderAggregateCall(r, node)
}

func renderAggregateCall(r *renderer, node *ir.Aggregate) string {
	if hasIrregularOffset(node.Window) {
		return renderRangeFrame(r, node)
	}
	if node.Window != nil && node.Filter != nil {
		node = guardArguments(node)
	}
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

// guardArguments takes a call with FILTER and OVER, whose arguments SQLite computes also for the rows that the filter rejects.
func guardArguments(node *ir.Aggregate) *ir.Aggregate {
	if ir.GetUsage(node.Filter).IsVolatile { // A second evaluation could give another result.
		return node
	}
	guarded := *node
	guarded.Arguments = slices.Clone(node.Arguments)
	for index, argument := range node.Arguments {
		if typed := argument.GetType(); ir.AsColumn(argument) == nil && !isBindable(argument) {
			guarded.Arguments[index] = &ir.Case{Typed: typed, Branches: []ir.Branch{{Condition: node.Filter, Result: argument}}, Else: &ir.Const{Typed: typed}}
		}
	}
	return &guarded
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
		if constant := asConstant(node.Arguments[last]); constant != nil && constant.IsNull() {
			return "lead(NULL)"
		}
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
