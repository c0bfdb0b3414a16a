package report

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// maxRecomputedFrameCount bounds the rows of a moving frame whose aggregate cannot remove a row.
const maxRecomputedFrameCount = 1000

// planWindows adds one operator for each order among the window calls in outputs.
func (p *planner) planWindows(r relation, outputs []ir.Expr) relation {
	for remaining := listMatches(outputs, func(a *ir.Aggregate) bool { return a.Window != nil }); len(remaining) > 0; {
		first, window := remaining[0].Window, &vector.Window{}
		for _, key := range first.PartitionBy {
			window.PartitionKeys = append(window.PartitionKeys, p.projectKey(&r, key))
		}
		window.OrderKeys = p.projectSortKeys(&r, first.OrderBy)
		remaining = slices.DeleteFunc(remaining, func(node *ir.Aggregate) bool {
			hasSameOrder := slices.EqualFunc(node.Window.PartitionBy, first.PartitionBy, ir.Equal) && slices.EqualFunc(node.Window.OrderBy, first.OrderBy, areSortKeysEqual)
			if hasSameOrder {
				window.Calls = append(window.Calls, p.compileWindowCall(&r, node))
			}
			return hasSameOrder
		})
		window.Input = r.operator
		r = r.addOperator(window, "WINDOW", r.rowCount)
		r.hasMovedRows, p.cost.hasBlockingOperator = true, true
	}
	return r
}

func (p *planner) compileWindowCall(r *relation, node *ir.Aggregate) vector.WindowCall {
	function := node.Function
	call := vector.WindowCall{Function: function, ArgumentTypes: listTypes(node.Arguments), Result: p.execution.NewColumn(node.Type), End: vector.FrameBound{Kind: vector.PeerBound}}
	if function.Native == "" && function.NewAccumulator == nil || function.Name == "regr_count" || function.Native == "" && node.Type.Length < 0 && node.Type != types.Numeric {
		refuse("the window function %s", function.Name)
	}
	for _, argument := range node.Arguments {
		call.Arguments = append(call.Arguments, p.project(r, argument))
	}
	if node.Filter != nil {
		call.Condition = p.project(r, node.Filter)
	}
	switch name := function.Native; {
	case name == "ntile" || name == "nth_value":
		call.Count = p.evaluateOffset(node.Arguments[len(node.Arguments)-1], 1)
	case (name == "lag" || name == "lead") && len(node.Arguments) > 1:
		call.Count = p.evaluateOffset(node.Arguments[1], math.MinInt32)
	default:
		call.Count = 1
	}
	if frame := node.Window.Frame; frame != nil {
		if frame.Exclusion != "" {
			refuse("EXCLUDE in a window frame")
		}
		call.Start, call.End = p.compileFrameBound(frame.Unit, frame.Start), p.compileFrameBound(frame.Unit, frame.End)
	}
	if function.Kind == builtin.KindAggregate && call.Start.Kind != vector.PartitionBound {
		if _, canRemove := function.NewFrameAccumulator().(builtin.RowRemover); !canRemove && (call.End.Kind == vector.PartitionBound || call.End.Offset-call.Start.Offset > maxRecomputedFrameCount) {
			refuse("%s over a moving frame of more than %d rows", function.Name, maxRecomputedFrameCount)
		}
	}
	p.substitutes[node] = call.Result
	return call
}

func (p *planner) evaluateOffset(offset ir.Expr, minimum int64) int {
	value := p.requireValue(offset, "an offset or a count in a window")
	if value.Kind() != query.KindInteger || value.Integer() < minimum || value.Integer() > math.MaxInt32 {
		refuse("an offset or a count in a window that is NULL or out of range")
	}
	return int(value.Integer())
}

func (p *planner) compileFrameBound(unit string, bound ir.FrameBound) vector.FrameBound {
	switch {
	case strings.HasPrefix(bound.Kind, "UNBOUNDED"):
		return vector.FrameBound{Kind: vector.PartitionBound}
	case bound.Offset == nil && unit != "ROWS":
		return vector.FrameBound{Kind: vector.PeerBound}
	case bound.Offset == nil:
		return vector.FrameBound{Kind: vector.RowBound}
	case unit != "ROWS":
		refuse("an offset in a %s frame", unit)
	case bound.Kind == "PRECEDING":
		return vector.FrameBound{Kind: vector.RowBound, Offset: -p.evaluateOffset(bound.Offset, 0)}
	}
	return vector.FrameBound{Kind: vector.RowBound, Offset: p.evaluateOffset(bound.Offset, 0)}
}
