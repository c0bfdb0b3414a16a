package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func checkAggregateSyntax(node *ast.FuncCall, function *builtin.Function) {
	switch isOrderedSet := function.Kind == builtin.KindOrderedSet; {
	case isOrderedSet && !node.AggWithinGroup:
		fail(sqlstate.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", function.Name)
	case !isOrderedSet && node.AggWithinGroup:
		fail(sqlstate.WrongObjectType, "%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP", function.Name)
	case function.Kind == builtin.KindWindow && node.Over == nil:
		fail(sqlstate.WrongObjectType, "window function %s requires an OVER clause", function.Name)
	case function.Kind == builtin.KindAggregate && len(node.Args) == 0 && !node.AggStar:
		fail(sqlstate.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", function.Name)
	case node.Over != nil && (node.AggDistinct || node.AggOrder != nil):
		fail(sqlstate.FeatureNotSupported, "DISTINCT and ORDER BY are not implemented for window functions")
	case function.Kind == builtin.KindWindow && node.AggFilter != nil:
		fail(sqlstate.FeatureNotSupported, "FILTER is not implemented for non-aggregate window functions")
	case isOrderedSet && len(node.AggOrder) != 1:
		refuseFeature("WITHIN GROUP with several keys")
	}
}

func analyzeAggregate(s *scope, node *ast.FuncCall, call *ir.Call) ir.Expr {
	checkAggregateSyntax(node, call.Function)
	aggregate := &ir.Aggregate{Typed: call.Typed, Function: call.Function, Arguments: call.Arguments,
		IsDistinct: node.AggDistinct, IsWithinGroup: node.AggWithinGroup}
	for _, item := range node.AggOrder {
		var key ir.Expr
		if last := len(aggregate.Arguments) - 1; node.AggWithinGroup {
			key, aggregate.Arguments = aggregate.Arguments[last], aggregate.Arguments[:last]
		} else {
			key = analyzeExpr(s, item.GetSortBy().Node)
		}
		aggregate.OrderBy = append(aggregate.OrderBy, newSortKey(s, item.GetSortBy(), key))
	}
	if aggregate.IsDistinct {
		checkDistinctArguments(s, aggregate)
	}
	aggregate.Filter = analyzeCondition(s, clause{name: "FILTER"}, node.AggFilter)
	s.location = node.Location
	containsOperand := func(matches func(ir.Expr) bool) bool {
		return ir.Contains(aggregate, func(operand ir.Expr) bool { return operand != aggregate && matches(operand) })
	}
	switch {
	case containsOperand(ir.IsSetFunction):
		fail(sqlstate.FeatureNotSupported, "aggregate and window function calls cannot contain set-returning function calls")
	case node.Over != nil && containsOperand(ir.IsWindowCall):
		fail(sqlstate.WindowingError, "window function calls cannot be nested")
	case node.Over != nil && !s.clause.allowsWindows:
		fail(sqlstate.WindowingError, "window functions are not allowed in %s", s.clause.name)
	case node.Over != nil:
		aggregate.Window, s.selection.HasWindows = resolveWindow(s, node.Over), true
	case containsOperand(ir.IsWindowCall):
		fail(sqlstate.GroupingError, "aggregate function calls cannot contain window function calls")
	default:
		level, source := findAggregateLevel(s, aggregate)
		if containsOperand(ir.IsGroupAggregate) || ir.HasOuterAggregate([]ir.Expr{aggregate}, level.sources) {
			fail(sqlstate.GroupingError, "aggregate function calls cannot be nested")
		}
		if registerAggregate(level, "aggregate functions"); level != s {
			aggregate.OuterSource = source
		}
		if aggregate.IsWithinGroup && level == s && !ir.GetUsage(aggregate.OrderBy[0].Expr).References(s.sources...) && ir.GetUsage(aggregate.OrderBy[0].Expr).FreeSources != nil {
			fail(sqlstate.GroupingError, "outer-level aggregate cannot contain a lower-level variable in its direct arguments")
		}
	}
	return aggregate
}

func checkDistinctArguments(s *scope, aggregate *ir.Aggregate) {
	for index, argument := range aggregate.Arguments {
		aggregate.Arguments[index] = resolveUnknown(s, argument)
		requireComparable(argument.GetType().Type, "equality")
	}
	for _, key := range aggregate.OrderBy {
		if !slices.ContainsFunc(aggregate.Arguments, func(argument ir.Expr) bool {
			return ir.Equal(ir.StripRelabeling(argument), ir.StripRelabeling(key.Expr))
		}) {
			fail(sqlstate.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
	}
}

func findEqual(expressions []ir.Expr, sought ir.Expr) int {
	return slices.IndexFunc(expressions, func(expression ir.Expr) bool { return ir.Equal(expression, sought) })
}

// findAggregateLevel returns the innermost scope that aggregate reads, with the source that it reads there, or else s.
func findAggregateLevel(s *scope, aggregate ir.Expr) (*scope, *ir.Source) {
	usage := ir.GetUsage(aggregate)
	for level := s; level != nil; level = level.parent {
		if index := slices.IndexFunc(level.sources, func(source *ir.Source) bool { return usage.References(source) }); index >= 0 {
			return level, level.sources[index]
		}
	}
	return s, nil
}

// registerAggregate makes the query of s a grouped one. kind names such expressions in an error message.
func registerAggregate(s *scope, kind string) {
	if !s.clause.allowsAggregates {
		fail(sqlstate.GroupingError, "%s are not allowed in %s", kind, s.clause.name)
	}
	s.selection.IsGrouped = true
}

func analyzeGrouping(s *scope, node *ast.GroupingFunc) ir.Expr {
	const maxKeyCount = 31
	if len(node.Args) > maxKeyCount {
		fail("54023", "GROUPING must have fewer than 32 arguments")
	}
	grouping := &ir.Grouping{Typed: ir.NewTyped(types.Int4), Keys: analyzeList(s, node.Args)}
	if level, _ := findAggregateLevel(s, grouping); level != s {
		refuseFeature("GROUPING in a subquery whose arguments read only an outer query")
	}
	registerAggregate(s, "grouping operations")
	return grouping
}

// newSortKey returns the key for node, whose expression is already analyzed.
func newSortKey(s *scope, node *ast.SortBy, expression ir.Expr) ir.SortKey {
	key := ir.SortKey{Expr: resolveUnknown(s, expression), IsDescending: node.SortbyDir == ast.SortByDir_SORTBY_DESC}
	if node.SortbyDir == ast.SortByDir_SORTBY_USING {
		operator := getOperatorName(s, node.UseOp)
		if key.IsDescending = operator == ">"; operator != ">" && operator != "<" {
			refuseFeature("ORDER BY with the operator %s", operator)
		}
	}
	requireComparable(key.Expr.GetType().Type, "ordering")
	key.HasNullsFirst = node.SortbyNulls == ast.SortByNulls_SORTBY_NULLS_FIRST || node.SortbyNulls != ast.SortByNulls_SORTBY_NULLS_LAST && key.IsDescending
	return key
}
