package report

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
)

// maxGroupingSetCount is low because each set reads the input again.
const maxGroupingSetCount = 16

// aggregate groups r by keys.
func (p *planner) aggregate(r relation, keys []*vector.Column, calls []vector.AggregateCall) relation {
	var distinctKeys []*vector.Column
	for _, key := range keys {
		if !slices.Contains(distinctKeys, requireKey(key)) {
			distinctKeys = append(distinctKeys, key)
		}
	}
	r.aggregatedCount, p.cost.hasBlockingOperator = max(r.aggregatedCount, r.rowCount), true
	return r.addOperator(&vector.Aggregate{Input: r.operator, Keys: distinctKeys, Calls: calls}, "AGGREGATE", p.estimateGroupCount(r, distinctKeys))
}

// planGrouping makes the aggregates and the keys of q available to its other expressions. It returns the columns that identify a group.
func (p *planner) planGrouping(r relation, q *ir.Query) (relation, []*vector.Column) {
	s, outputs := q.Select, append(q.ListOutputs(), q.Select.Having)
	if ir.HasOuterAggregate(outputs, r.sources) {
		refuse("an aggregate of an outer query")
	}
	var keys []groupKey
	var columns []*vector.Column
	for _, expression := range slices.Concat(s.GroupBy, listDependentColumns(s, outputs, r.sources)) {
		keys = append(keys, groupKey{expression, p.projectKey(&r, expression)})
		columns = append(columns, keys[len(keys)-1].column)
	}
	if s.GroupingSets != nil {
		return p.planGroupingSets(r, s, keys, outputs)
	}
	aggregates := p.compileAggregates(&r, columns, outputs)
	aggregates.substituteResults(false)
	for _, grouping := range listGroupings(outputs) {
		p.substitutes[grouping] = newConstant(types.Int4, 0)
	}
	for _, key := range keys {
		if _, isColumn := key.expression.(*ir.ColumnRef); !isColumn && ir.GetUsage(key.expression).FreeSources != nil {
			p.groupKeys = append(p.groupKeys, key)
		}
	}
	return p.aggregate(r, columns, aggregates.calls), columns
}

// listDependentColumns returns the columns of sources that outputs read outside of keys and aggregates. The keys include their primary key.
func listDependentColumns(s *ir.Select, outputs []ir.Expr, sources []*ir.Source) (columns []ir.Expr) {
	own := ir.CollectAggregates(outputs)
	walker := ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		isEqual := func(key ir.Expr) bool { return ir.Equal(key, expression) }
		if aggregate, _ := expression.(*ir.Aggregate); own[aggregate] && aggregate.Window == nil || slices.ContainsFunc(s.GroupBy, isEqual) {
			return false
		}
		if column, _ := expression.(*ir.ColumnRef); column != nil && slices.Contains(sources, column.Source) && !slices.ContainsFunc(columns, isEqual) {
			columns = append(columns, column)
		}
		return true
	}}
	for _, output := range outputs {
		walker.WalkExpr(output)
	}
	return columns
}

// listMatches returns the outermost parts of expressions that match, outside of subqueries.
func listMatches[T ir.Expr](expressions []ir.Expr, matches func(T) bool) (found []T) {
	walker := ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		candidate, isMatch := expression.(T)
		if isMatch = isMatch && matches(candidate); isMatch {
			found = append(found, candidate)
		}
		return !isMatch
	}}
	for _, expression := range expressions {
		walker.WalkExpr(expression)
	}
	return found
}

func listGroupings(outputs []ir.Expr) []*ir.Grouping {
	return listMatches(outputs, func(*ir.Grouping) bool { return true })
}

func (p *planner) planGroupingSets(r relation, s *ir.Select, keys []groupKey, outputs []ir.Expr) (relation, []*vector.Column) {
	if len(s.GroupingSets) > maxGroupingSetCount || len(keys) > len(s.GroupBy) {
		refuse("more than %d grouping sets, or a column that depends on their keys", maxGroupingSetCount)
	}
	for index, key := range keys {
		if ir.GetUsage(key.expression).FreeSources == nil || slices.ContainsFunc(keys[:index], func(other groupKey) bool { return ir.Equal(key.expression, other.expression) }) {
			refuse("a constant or repeated key of grouping sets")
		}
	}
	aggregates, groupings := p.compileAggregates(&r, nil, outputs), listGroupings(outputs)
	if aggregates.hasDistinct {
		refuse("DISTINCT in an aggregate of grouping sets")
	}
	// These columns are the number of the set, the keys, and the values of GROUPING.
	columns := []*vector.Column{p.execution.NewColumn(types.Int4)}
	for _, key := range keys {
		columns = append(columns, p.execution.NewColumn(key.column.Type))
		p.groupKeys = append(p.groupKeys, groupKey{key.expression, columns[len(columns)-1]})
	}
	for _, grouping := range groupings {
		columns = append(columns, p.execution.NewColumn(types.Int4))
		p.substitutes[grouping] = columns[len(columns)-1]
	}
	all, rowCount := &vector.Append{Columns: slices.Clone(columns)}, 0.0
	for _, call := range aggregates.calls {
		all.Columns = append(all.Columns, call.Result)
	}
	for number, set := range s.GroupingSets {
		values := []vector.Expression{newConstant(types.Int4, int64(number))}
		var setKeys []*vector.Column
		for index, key := range keys {
			if values = append(values, newNull(key.column.Type)); slices.Contains(set, index) {
				values[1+index], setKeys = key.column, append(setKeys, key.column)
			}
		}
		for _, grouping := range groupings {
			var mask int64
			for _, argument := range grouping.Keys {
				if mask <<= 1; !slices.ContainsFunc(set, func(index int) bool { return ir.Equal(keys[index].expression, argument) }) {
					mask |= 1
				}
			}
			values = append(values, newConstant(types.Int4, mask))
		}
		groups := p.aggregate(r, setKeys, aggregates.calls)
		all.Inputs, rowCount = append(all.Inputs, &vector.Project{Input: groups.operator, Columns: columns, Values: values}), rowCount+groups.rowCount
	}
	aggregates.substituteResults(false)
	return r.addOperator(all, "AGGREGATE EACH GROUPING SET", rowCount), columns[:1+len(keys)]
}

// sumOfSquares is a kind that addCall turns into vector.Sum.
const sumOfSquares vector.AggregateKind = math.MaxUint8

// aggregateList turns the aggregates of one query into calls of an operator.
type aggregateList struct {
	*planner
	input *relation
	keys  []*vector.Column
	nodes []*ir.Aggregate
	// results has the value of each of nodes.
	results []vector.Expression
	calls   []vector.AggregateCall
	// requests has the arguments of addCall for each of calls.
	requests    []callRequest
	hasDistinct bool
}

type callRequest struct {
	node *ir.Aggregate
	kind vector.AggregateKind
}

// compileAggregates prepares input, which will be grouped by keys, for the aggregates in outputs.
func (p *planner) compileAggregates(input *relation, keys []*vector.Column, outputs []ir.Expr) *aggregateList {
	l := &aggregateList{planner: p, input: input, keys: keys, nodes: listMatches(outputs, func(a *ir.Aggregate) bool { return a.Window == nil })}
	var order []ir.SortKey
	needsInputOrder := false
	for _, node := range l.nodes {
		if node.OuterSource != nil {
			refuse("an aggregate of an outer query")
		}
		l.results = append(l.results, l.compileAggregate(node))
		own := listOrder(node)
		shorter := min(len(own), len(order))
		if !slices.EqualFunc(own[:shorter], order[:shorter], areSortKeysEqual) {
			refuse("aggregates with different orders")
		} else if len(own) > len(order) {
			order = own
		}
		needsInputOrder = needsInputOrder || own == nil && isOrderSensitive(node)
	}
	if needsInputOrder && (order != nil || l.hasDistinct) {
		refuse("an aggregate that follows the order of its input beside one with ORDER BY or DISTINCT")
	}
	if order != nil {
		sortKeys := p.projectSortKeys(input, order)
		*input = input.addOperator(&vector.Sort{Input: input.operator, Keys: sortKeys}, "SORT", input.rowCount)
	}
	return l
}

func areSortKeysEqual(left, right ir.SortKey) bool {
	return left.IsDescending == right.IsDescending && left.HasNullsFirst == right.HasNullsFirst && ir.Equal(left.Expr, right.Expr)
}

// isOrderSensitive is false for the aggregates whose result is exact and depends only on the set of their rows.
func isOrderSensitive(node *ir.Aggregate) bool {
	return node.Function.Native == "" && node.Type != types.Numeric || node.IsWithinGroup
}

// listOrder returns the order in which an aggregate needs its rows.
func listOrder(node *ir.Aggregate) []ir.SortKey {
	if !isOrderSensitive(node) {
		return nil
	}
	order := slices.Clip(node.OrderBy)
	for _, argument := range node.Arguments {
		if node.IsDistinct && ir.GetUsage(argument).FreeSources != nil {
			order = append(order, ir.SortKey{Expr: argument})
		}
	}
	return order
}

func (l *aggregateList) compileAggregate(node *ir.Aggregate) vector.Expression {
	function := node.Function
	isExact := node.Type == types.Numeric && function.Extension == ""
	switch {
	case function.Native != "":
		return l.addCall(node, map[string]vector.AggregateKind{"count": vector.Count, "sum": vector.Sum, "min": vector.Minimum, "max": vector.Maximum}[function.Native], node.Type)
	case isExact && function.Name == "sum":
		return l.addCall(node, vector.Sum, types.Numeric)
	case isExact && function.Name == "avg":
		operands := []vector.Expression{l.addCall(node, vector.Sum, types.Numeric), convertToNumeric(l.addCall(node, vector.Count, types.Int8), types.Int8)}
		return applyNumericOperator("/", operands...)
	case isExact && (strings.HasPrefix(function.Name, "stddev") || strings.HasPrefix(function.Name, "var")):
		operands := []vector.Expression{l.addCall(node, vector.Count, types.Int8), l.addCall(node, vector.Sum, types.Numeric), l.addCall(node, sumOfSquares, types.Numeric)}
		return vector.NewCall(function.NewMomentsFunction(), types.Numeric, operands, nil)
	case function.NewAccumulator == nil || function.Name == "regr_count":
		refuse("the aggregate %s", function.Name)
	}
	return l.addCall(node, vector.General, node.Type)
}

func applyNumericOperator(name string, operands ...vector.Expression) vector.Expression {
	return vector.NewCall(findOperator(name, types.Numeric, types.Numeric).Function, types.Numeric, operands, nil)
}

func convertToNumeric(value vector.Expression, t *types.Type) vector.Expression {
	if t == types.Numeric {
		return value
	}
	return vector.NewCall(builtin.FindCast(t, types.Numeric).Function, types.Numeric, []vector.Expression{value}, nil)
}

func haveSameRows(left, right *ir.Aggregate) bool {
	return left.IsDistinct == right.IsDistinct && slices.EqualFunc(left.Arguments, right.Arguments, ir.Equal) &&
		(left.Filter == nil) == (right.Filter == nil) && (left.Filter == nil || ir.Equal(left.Filter, right.Filter))
}

// addCall returns the column, of type t, for the rows and arguments of node. Equal calls share one.
func (l *aggregateList) addCall(node *ir.Aggregate, kind vector.AggregateKind, t *types.Type) *vector.Column {
	call, arguments := vector.AggregateCall{Kind: kind, Function: node.Function}, node.Arguments
	for index, other := range l.requests {
		if result := l.calls[index].Result; kind != vector.General && other.kind == kind && result.Type == t.GetBase() && haveSameRows(node, other.node) {
			return result
		}
	}
	if node.IsWithinGroup {
		arguments = append(slices.Clip(arguments), node.OrderBy[0].Expr)
	}
	if node.Filter != nil {
		call.Conditions = []vector.Expression{l.project(l.input, node.Filter)}
	}
	for _, argument := range arguments {
		l.joinSubqueries(l.input, argument)
		value := l.compileFor(*l.input, argument)
		if call.Conditions != nil && (node.IsDistinct || kind == vector.General) {
			value = vector.NewCase(argument.GetType().Type, call.Conditions[0], value, newNull(argument.GetType().Type))
		}
		if _, isConstant := value.(*vector.Constant); node.IsDistinct || kind == vector.General && !isConstant {
			value = l.addColumn(l.input, value, argument.GetType().Type)
		}
		call.Arguments = append(call.Arguments, value)
	}
	if node.IsDistinct && kind != vector.Minimum && kind != vector.Maximum {
		call.Conditions = append(call.Conditions, l.markFirstRows(slices.Concat(call.Arguments, call.Conditions)))
	}
	if call.ArgumentTypes = listTypes(arguments); kind == vector.Sum && t == types.Numeric || kind == sumOfSquares {
		call.Arguments[0] = convertToNumeric(call.Arguments[0], call.ArgumentTypes[0])
	}
	if kind == sumOfSquares {
		call.Kind, call.Arguments[0] = vector.Sum, applyNumericOperator("*", call.Arguments[0], call.Arguments[0])
	}
	call.Result = l.execution.NewColumn(t)
	l.calls, l.requests = append(l.calls, call), append(l.requests, callRequest{node, kind})
	return call.Result
}

// markFirstRows returns a column that is true once in each group for each value of columns.
func (l *aggregateList) markFirstRows(columns []vector.Expression) *vector.Column {
	keys, mark := vector.ListColumns(l.keys, columns...), l.execution.NewColumn(types.Bool)
	for _, key := range keys {
		requireKey(key)
	}
	l.hasDistinct = true
	*l.input = l.input.addOperator(&vector.MarkFirst{Input: l.input.operator, Keys: keys, Mark: mark}, "MARK DISTINCT", l.input.rowCount)
	return mark
}

// substituteResults takes whether an outer join supplies NULL in the place of a group without rows.
func (l *aggregateList) substituteResults(mayLackGroup bool) {
	for index, node := range l.nodes {
		if l.substitutes[node] = l.results[index]; mayLackGroup && node.Function.Native == "count" {
			l.substitutes[node] = vector.NewCoalesce(types.Int8, l.results[index], newConstant(types.Int8, 0))
		}
	}
}
