package report

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
)

// expandedRowCount is assumed for each call of a set-returning function.
const expandedRowCount = 4

// lateralItem is a source that decorrelate has left dependent on others: a function, one row of expressions, or the
// one row of an aggregate.
type lateralItem struct {
	source   *ir.Source
	required []*ir.Source
	// isOuter marks a LEFT JOIN ... ON true.
	isOuter bool
}

// addLateral returns false unless item is a source that reads others of g. join is nil unless item is its nullable side.
func (g *joinGraph) addLateral(item ir.FromItem, join *ir.Join) bool {
	source, isSource := item.(*ir.Source)
	if !isSource || source.Query == nil && source.Functions == nil {
		return false
	}
	usage := ir.GetUsage(source.Functions...)
	if source.Query != nil {
		usage = source.Query.GetUsage()
	}
	required := slices.DeleteFunc(usage.FreeSources, func(other *ir.Source) bool { return !slices.Contains(g.sources, other) })
	if len(required) == 0 {
		return false
	}
	if join != nil && join.Condition != nil {
		if condition, isConstant := join.Condition.(*ir.Const); !isConstant || condition.Value.Integer() == 0 {
			refuse("a condition on this LEFT JOIN LATERAL")
		}
	}
	g.laterals = append(g.laterals, lateralItem{source, required, join != nil})
	return true
}

// offerLaterals offers the steps that add a lateral item to the relation with the given index.
func (g *joinGraph) offerLaterals(index int, offer func(rowCount float64, step func())) {
	r := g.relations[index]
	for position, item := range g.laterals {
		if !r.hasSources(item.required) {
			continue
		}
		rowCount := r.rowCount
		if item.source.Functions != nil {
			rowCount *= expandedRowCount
		}
		offer(rowCount, func() {
			joined := g.joinLateral(r, item)
			joined.sources = append(slices.Clip(r.sources), item.source)
			g.laterals, g.relations[index] = slices.Delete(g.laterals, position, position+1), g.applyTerms(joined, g.takeTerms(joined))
		})
	}
}

func (p *planner) joinLateral(r relation, item lateralItem) relation {
	source, q := item.source, item.source.Query
	if q == nil {
		call, _ := source.Functions[0].(*ir.Call)
		if len(source.Functions) > 1 || call == nil {
			refuse("this function in FROM")
		}
		r, p.columns[source] = p.expand(r, call, item.isOuter)
		return r
	}
	s := q.Select
	if s == nil || q.Limit != nil || q.Offset != nil || s.HasWindows || s.HasSetFunctions || s.IsGrouped != (s.From != nil) || s.From == nil && s.Where != nil {
		refuse("this LATERAL subquery")
	}
	if s.IsGrouped {
		r = p.joinAggregates(r, q)
	}
	var columns []*vector.Column
	for _, target := range s.Targets {
		columns = append(columns, p.project(&r, target))
	}
	p.columns[source] = columns
	return r
}

// joinAggregates adds the aggregates of q, which has no GROUP BY and is correlated by equalities, to each row of outer.
func (p *planner) joinAggregates(outer relation, q *ir.Query) relation {
	inner, correlated := p.splitCorrelation(q)
	pairs, others := splitKeys(correlated, inner.sources)
	if others != nil {
		refuse("an aggregate in a subquery that is correlated by more than equalities")
	}
	left, right := joinSide{relation: outer, rows: vector.UnmatchedRows}, joinSide{}
	for _, pair := range pairs {
		left.keys, right.keys = append(left.keys, p.project(&left.relation, pair.left)), append(right.keys, p.project(&inner, pair.right))
	}
	aggregates := p.compileAggregates(&inner, right.keys, q.Select.Targets)
	right.relation = p.aggregate(inner, right.keys, aggregates.calls)
	aggregates.substituteResults(true)
	if slices.ContainsFunc(aggregates.nodes, func(node *ir.Aggregate) bool { // SQLite may read one entry of an index for each row.
		return (node.Function.Native == "min" || node.Function.Native == "max") && readsIndexKey(node)
	}) {
		p.cost.searchableRowCount += inner.rowCount
	}
	joined := p.joinOnColumns(leftOuterJoin, left, right, nil, nil, outer.rowCount)
	joined.sources = outer.sources
	return joined
}

// expand returns r with the rows of call, and the columns of those followed by their number.
func (p *planner) expand(r relation, call *ir.Call, keepsRows bool) (relation, []*vector.Column) {
	function, columnTypes := call.Function, []*types.Type{call.Type}
	if function.OpenRows == nil || function.Extension != "" || call.PassesArray || function.Volatility != builtin.Immutable && function.Name != "generate_series" ||
		overload.IsRecord(call.Type) != (len(function.Columns) > 1) {
		refuse("the function %s of a column in FROM or in the select list", function.Name)
	}
	if len(function.Columns) > 1 {
		columnTypes = nil
		for _, field := range call.Fields {
			columnTypes = append(columnTypes, field.Type)
		}
	}
	expansion := &vector.Expand{Function: function, ArgumentTypes: listTypes(call.Arguments), KeepsRows: keepsRows}
	for _, argument := range call.Arguments {
		p.joinSubqueries(&r, argument)
		expansion.Arguments = append(expansion.Arguments, p.compileFor(r, argument))
	}
	for _, columnType := range append(columnTypes, types.Int8) {
		expansion.Columns = append(expansion.Columns, p.execution.NewColumn(columnType))
	}
	expansion.Input = r.operator
	return r.addOperator(expansion, "EXPAND "+function.Name, r.rowCount*expandedRowCount), expansion.Columns
}

// expandOutputs adds the rows of the set-returning function in the outputs of q, if it can run before the later phases.
func (p *planner) expandOutputs(r relation, q *ir.Query) relation {
	s := q.Select
	calls := listMatches(slices.Concat(q.ListOutputs(), s.GroupBy), func(call *ir.Call) bool { return ir.IsSetFunction(call) })
	isFirst := func(expression ir.Expr) bool { return ir.Equal(expression, calls[0]) }
	if s.HasWindows || s.DistinctOn != nil || s.GroupingSets != nil || s.IsGrouped && !slices.ContainsFunc(s.GroupBy, isFirst) || overload.IsRecord(calls[0].Type) ||
		slices.ContainsFunc(calls, func(call *ir.Call) bool { return !isFirst(call) }) {
		refuse("several set-returning functions in the select list, or one after a grouping or a window")
	}
	r, columns := p.expand(r, calls[0], false)
	for _, call := range calls {
		p.substitutes[call] = columns[0]
	}
	return r
}

// repeatSetRows implements INTERSECT ALL and EXCEPT ALL on the rows of both sides, which isRight tells apart.
func (p *planner) repeatSetRows(r relation, operator ir.SetOperator, columns []*vector.Column, isRight *vector.Column) relation {
	var counts []ir.Expr
	var calls []vector.AggregateCall
	for _, side := range []vector.Expression{vector.NewNot(isRight), isRight} {
		count, result := &ir.Placeholder{Typed: ir.NewTyped(types.Int8)}, p.execution.NewColumn(types.Int8)
		counts, calls = append(counts, count), append(calls, vector.AggregateCall{Kind: vector.Count, Conditions: []vector.Expression{side}, Result: result})
		p.substitutes[count] = result
	}
	var copyCount ir.Expr = &ir.Choice{Typed: counts[0].GetType(), Kind: ir.Least, Operands: counts}
	if operator == ir.Except {
		copyCount = newOperation("-", types.Int8, types.Int8, counts...)
	}
	series := builtin.FindFunctions("generate_series")
	function := series[slices.IndexFunc(series, func(f *builtin.Function) bool { return slices.Equal(f.ArgumentTypes, listTypes(counts)) })]
	r, _ = p.expand(p.aggregate(r, columns, calls), &ir.Call{Typed: copyCount.GetType(), Function: function, Arguments: []ir.Expr{newIntegerNode(types.Int8, 1), copyCount}}, false)
	return r
}
