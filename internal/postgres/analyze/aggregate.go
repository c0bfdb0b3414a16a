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
	case containsOperand(ir.IsGroupAggregate):
		fail(sqlstate.GroupingError, "aggregate function calls cannot be nested")
	default:
		registerAggregate(s, aggregate, "aggregate functions")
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

// registerAggregate makes the query of s a grouped one. kind names such expressions in an error message.
func registerAggregate(s *scope, aggregate ir.Expr, kind string) {
	if usage := ir.GetUsage(aggregate); len(usage.FreeSources) > 0 && !usage.References(s.sources...) && s.clause.name != "RETURNING" {
		refuseFeature("an aggregate in a subquery whose arguments read only an outer query")
	}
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
	registerAggregate(s, grouping, "grouping operations")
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

func analyzeWindowClause(s *scope, nodes []*ast.Node) {
	for _, node := range nodes {
		definition := node.GetWindowDef()
		if s.windows[definition.Name] != nil {
			fail(sqlstate.WindowingError, `window "%s" is already defined`, definition.Name)
		}
		if s.windows == nil {
			s.windows = map[string]*ir.Window{}
		}
		s.windows[definition.Name] = analyzeWindow(s, definition)
	}
}

func findWindow(s *scope, name string) *ir.Window {
	if s.windows[name] == nil {
		fail(sqlstate.UndefinedObject, `window "%s" does not exist`, name)
	}
	return s.windows[name]
}

func resolveWindow(s *scope, node *ast.WindowDef) *ir.Window {
	if node.Name != "" {
		return findWindow(s, node.Name)
	}
	return analyzeWindow(s, node)
}

func analyzeWindow(s *scope, node *ast.WindowDef) *ir.Window {
	window, keyClause := &ir.Window{}, clause{name: "window definitions", allowsAggregates: true}
	if s.location = node.Location; node.Refname != "" {
		switch *window = *findWindow(s, node.Refname); {
		case node.PartitionClause != nil:
			fail(sqlstate.WindowingError, `cannot override PARTITION BY clause of window "%s"`, node.Refname)
		case node.OrderClause != nil && window.OrderBy != nil:
			fail(sqlstate.WindowingError, `cannot override ORDER BY clause of window "%s"`, node.Refname)
		case window.Frame != nil:
			fail(sqlstate.WindowingError, `cannot copy window "%s" because it has a frame clause`, node.Refname)
		}
	}
	for _, item := range node.PartitionClause {
		key := resolveUnknown(s, analyzeInClause(s, keyClause, item))
		requireComparable(key.GetType().Type, "equality")
		window.PartitionBy = append(window.PartitionBy, key)
	}
	for _, item := range node.OrderClause {
		window.OrderBy = append(window.OrderBy, newSortKey(s, item.GetSortBy(), analyzeInClause(s, keyClause, item.GetSortBy().Node)))
	}
	if node.FrameOptions&frameIsExplicit != 0 {
		window.Frame = analyzeFrame(s, node, window.OrderBy)
	}
	return window
}

// The bits of WindowDef.FrameOptions. The bit of each kind of end is twice that of the start.
const frameIsExplicit = 0x1

var (
	frameUnits      = map[int32]string{0x2: "RANGE", 0x4: "ROWS", 0x8: "GROUPS"}
	frameStartKinds = map[int32]string{0x20: "UNBOUNDED PRECEDING", 0x80: "UNBOUNDED FOLLOWING", 0x200: "CURRENT ROW", 0x800: "PRECEDING", 0x2000: "FOLLOWING"}
	frameExclusions = map[int32]string{0x8000: "CURRENT ROW", 0x10000: "GROUP", 0x20000: "TIES"}
)

func findFrameKeyword(keywords map[int32]string, options int32) string {
	for bit, keyword := range keywords {
		if options&bit != 0 {
			return keyword
		}
	}
	return ""
}

func analyzeFrame(s *scope, node *ast.WindowDef, keys []ir.SortKey) *ir.Frame {
	frame := &ir.Frame{Unit: findFrameKeyword(frameUnits, node.FrameOptions), Exclusion: findFrameKeyword(frameExclusions, node.FrameOptions)}
	if frame.Unit == "GROUPS" && len(keys) == 0 {
		fail(sqlstate.WindowingError, "GROUPS mode requires an ORDER BY clause")
	}
	frame.Start = ir.FrameBound{Kind: findFrameKeyword(frameStartKinds, node.FrameOptions), Offset: analyzeFrameOffset(s, frame.Unit, node.StartOffset, keys)}
	frame.End = ir.FrameBound{Kind: findFrameKeyword(frameStartKinds, node.FrameOptions>>1), Offset: analyzeFrameOffset(s, frame.Unit, node.EndOffset, keys)}
	return frame
}

func analyzeFrameOffset(s *scope, unit string, node *ast.Node, keys []ir.SortKey) ir.Expr {
	if node == nil {
		return nil
	}
	if unit == "RANGE" && len(keys) != 1 {
		fail(sqlstate.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	offset, offsetType := analyzeInClause(s, clause{name: "window " + unit}, node), types.Int8
	if ir.GetUsage(offset).References(s.sources...) {
		fail(sqlstate.InvalidColumnReference, "argument of %s must not contain variables", unit)
	}
	if unit != "RANGE" {
		return coerceArgument(s, offset, offsetType, unit)
	}
	keyType := keys[0].Expr.GetType().Type.GetBase()
	switch keyType {
	case types.Int2, types.Int4, types.Int8:
	case types.Date, types.Timestamp, types.Timestamptz, types.Time:
		offsetType = types.Interval
	default:
		offsetType = nil
	}
	if offsetType != nil {
		if converted := tryCoerce(s, offset, ir.NewTyped(offsetType), builtin.CastImplicit); converted != nil {
			return converted
		}
	}
	refuseFeature("RANGE with an offset of type %s for a column of type %s", offset.GetType().Type, keyType)
	return nil
}
