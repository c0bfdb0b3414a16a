package report

import (
	"math"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// Groups leave an aggregate in an order that depends on timing. They are sorted if they are the result, if a LIMIT
// selects among them, or if there are at most maxSortedGroupCount.
const maxSortedGroupCount = 4096

// planQuery returns the rows of q, and their column for each of q.Columns.
func (p *planner) planQuery(q *ir.Query, isOrderVisible bool) (relation, []*vector.Column) {
	p.countNode()
	defer func(count int) { p.groupKeys = p.groupKeys[:count] }(len(p.groupKeys))
	switch {
	case q.SetOperation != nil:
		return p.planSetOperation(q, isOrderVisible)
	case q.Select == nil:
		values := &vector.Values{Columns: p.newColumns(q.Columns)}
		for _, row := range q.Values {
			cells := make([]query.Value, len(row))
			for index, cell := range row {
				cells[index] = p.requireValue(cell, "an element of VALUES")
			}
			values.Rows = append(values.Rows, cells)
		}
		return newValuesRelation(values), values.Columns
	case q.WithTies:
		refuse("WITH TIES")
	}
	return p.planSelect(q, isOrderVisible || q.Limit != nil || q.Offset != nil)
}

func newValuesRelation(values *vector.Values) relation {
	rowCount := float64(len(values.Rows))
	return relation{operator: values, rowCount: rowCount, node: newNode("VALUES", rowCount)}
}

func (p *planner) planSelect(q *ir.Query, isOrderVisible bool) (relation, []*vector.Column) {
	s := q.Select
	r := p.planFrom(s.From, ir.SplitConjunction(s.Where))
	if s.HasSetFunctions {
		r = p.expandOutputs(r, q)
	}
	// tieBreakers give equal rows an order.
	var tieBreakers []*vector.Column
	if s.IsGrouped {
		r, tieBreakers = p.planGrouping(r, q)
		r = p.applyTerms(r, ir.SplitConjunction(s.Having))
	}
	if s.HasWindows {
		r = p.planWindows(r, q.ListOutputs())
	}
	p.cost.canEndEarly = p.cost.canEndEarly || q.Limit != nil && mayEndEarly(q)
	outputs := map[ir.Expr]*vector.Column{}
	for _, output := range q.ListOutputs() {
		outputs[output] = p.project(&r, output)
	}
	listColumns := func(expressions []ir.Expr) (columns []*vector.Column) {
		for _, expression := range expressions {
			columns = append(columns, outputs[expression])
		}
		return columns
	}
	columns := listColumns(s.Targets)
	var order []vector.SortKey
	for _, key := range q.OrderBy {
		order = append(order, vector.SortKey{Column: requireKey(outputs[key.Expr]), IsDescending: key.IsDescending, HasNullsFirst: key.HasNullsFirst})
	}
	switch {
	case s.DistinctOn != nil:
		r = p.selectFirstRows(r, listColumns(s.DistinctOn), appendTieBreakers(order, tieBreakers))
		tieBreakers = listColumns(s.DistinctOn)
	case s.IsDistinct:
		r, tieBreakers = p.aggregate(r, columns, nil), columns
	case order == nil && !s.IsGrouped && len(s.From) == 1:
		p.orders[q] = p.findSourceOrder(s.From[0])
		if r.hasMovedRows { // Applications expect the order of a subquery to survive.
			order = p.orders[q]
		}
	}
	if isOrderVisible || order != nil || r.rowCount <= maxSortedGroupCount {
		order = appendTieBreakers(order, tieBreakers)
	}
	if order != nil {
		p.orders[q] = order
	}
	return p.sortAndLimit(r, order, q), columns
}

// hasIndexOrder reports whether q reads one table, and an index starts with the first key of its order.
func hasIndexOrder(q *ir.Query) bool {
	if q.OrderBy == nil {
		return false
	}
	column := ir.AsColumn(q.OrderBy[0].Expr)
	return column != nil && slices.Equal(q.Select.From, []ir.FromItem{column.Source}) &&
		slices.ContainsFunc(column.Source.Indexes, func(index ir.IndexDefinition) bool { return ir.Equal(column, index.Keys[0]) })
}

// mayEndEarly reports whether SQLite might produce the first rows of q without reading all, in the order of an index.
func mayEndEarly(q *ir.Query) bool {
	var first ir.Expr
	switch s := q.Select; {
	case q.OrderBy != nil:
		first = q.OrderBy[0].Expr
	case s.GroupBy != nil:
		first = s.GroupBy[0]
	default:
		return !s.IsGrouped
	}
	column := ir.AsColumn(first)
	if column == nil || column.Source.IsTable() {
		return column != nil && readsIndexKey(column)
	}
	inner := column.Source.Query
	if table := column.Source.CommonTable; table != nil {
		inner = table.Query
	}
	return inner != nil && (inner.Select == nil || !inner.Select.IsGrouped)
}

func (p *planner) findSourceOrder(item ir.FromItem) []vector.SortKey {
	source, _ := item.(*ir.Source)
	switch {
	case source == nil:
		return nil
	case source.CommonTable != nil && p.sharedTables[source.CommonTable] == nil:
		return p.orders[source.CommonTable.Query]
	}
	return p.orders[source.Query]
}

// appendTieBreakers adds the columns that order lacks, in the order in which SQLite produces groups.
func appendTieBreakers(order []vector.SortKey, columns []*vector.Column) []vector.SortKey {
	order = slices.Clip(order)
	for _, column := range columns {
		if !slices.ContainsFunc(order, func(key vector.SortKey) bool { return key.Column == column }) {
			order = append(order, vector.SortKey{Column: column, HasNullsFirst: true})
		}
	}
	return order
}

// evaluateCount takes a LIMIT or an OFFSET, which may be nil.
func (p *planner) evaluateCount(count ir.Expr, absent int64) int64 {
	if count == nil {
		return absent
	}
	value := p.requireValue(count, "a LIMIT or an OFFSET")
	if value.Kind() == query.KindNull {
		return absent
	} else if value.Integer() < 0 {
		panic(failure{query.NewError(query.ClassInvalid, "a LIMIT or an OFFSET is %d, expected no negative number", value.Integer())})
	}
	return min(value.Integer(), unlimitedCount)
}

const unlimitedCount = math.MaxInt64 / 2

func (p *planner) sortAndLimit(r relation, order []vector.SortKey, q *ir.Query) relation {
	count, offset := p.evaluateCount(q.Limit, unlimitedCount), p.evaluateCount(q.Offset, 0)
	if order != nil {
		sorter := &vector.Sort{Input: r.operator, Keys: order}
		if count < unlimitedCount {
			sorter.NeededCount = max(offset+count, 1)
		}
		if offset+count > maxHeapCount {
			p.cost.operatorCost += r.rowCount * float64(sortedRowCost+sortedColumnCost*len(q.Columns))
		} else {
			p.cost.operatorCost += r.rowCount * pairCost
		}
		r = r.addOperator(sorter, "SORT", r.rowCount)
		r.hasMovedRows, p.cost.hasBlockingOperator = false, p.cost.hasBlockingOperator || !hasIndexOrder(q)
	}
	if count < unlimitedCount || offset > 0 {
		r.unlimitedCount = r.rowCount
		r = r.addOperator(&vector.Limit{Input: r.operator, Offset: offset, Count: count}, "LIMIT", min(r.rowCount, float64(count)))
		r.aggregatedCount = 0
	}
	return r
}

// selectFirstRows keeps the first row in order for each value of keys.
func (p *planner) selectFirstRows(r relation, keys []*vector.Column, order []vector.SortKey) relation {
	for _, key := range keys {
		requireKey(key)
	}
	number := vector.WindowCall{Function: builtin.FindFunctions("row_number")[0], Result: p.execution.NewColumn(types.Int8)}
	window := &vector.Window{Input: r.operator, PartitionKeys: keys, OrderKeys: order, Calls: []vector.WindowCall{number}}
	isFirst := vector.NewComparison(number.Result, vector.Equal, newConstant(types.Int8, 1), types.CollationBinary)
	r.aggregatedCount, p.cost.hasBlockingOperator = r.rowCount, true
	return r.addOperator(&vector.Filter{Input: window, Conditions: []vector.Expression{isFirst}}, "FIRST OF EACH GROUP", p.estimateGroupCount(r, keys))
}

func (p *planner) planSetOperation(q *ir.Query, isOrderVisible bool) (relation, []*vector.Column) {
	operation, columns, isRight := q.SetOperation, p.newColumns(q.Columns), p.execution.NewColumn(types.Bool)
	isUnionAll := operation.IsAll && operation.Operator == ir.Union
	all := &vector.Append{Columns: append(slices.Clip(columns), isRight)}
	r := relation{operator: all}
	var children []*Node
	for index, side := range []*ir.Query{operation.Left, operation.Right} {
		planned, sideColumns := p.planQuery(side, isOrderVisible && isUnionAll)
		for position, column := range sideColumns {
			if !vector.HasFormOf(column, columns[position].Type) {
				refuse("a set operation on the types %s and %s", column.Type, columns[position].Type)
			}
		}
		values := append(convertToExpressions(sideColumns), newConstant(types.Bool, int64(index)))
		all.Inputs = append(all.Inputs, &vector.Project{Input: planned.operator, Columns: all.Columns, Values: values})
		r.rowCount, children = r.rowCount+planned.rowCount, append(children, planned.node)
	}
	if r.node = newNode("APPEND", r.rowCount, children...); isUnionAll {
		return r, columns
	}
	if operation.IsAll {
		return p.sortAndLimit(p.repeatSetRows(r, operation.Operator, columns, isRight), appendTieBreakers(nil, columns), q), columns
	}
	lowest, highest := p.execution.NewColumn(types.Bool), p.execution.NewColumn(types.Bool)
	r = p.aggregate(r, columns, []vector.AggregateCall{
		{Kind: vector.Minimum, Arguments: []vector.Expression{isRight}, Result: lowest},
		{Kind: vector.Maximum, Arguments: []vector.Expression{isRight}, Result: highest},
	})
	switch operation.Operator {
	case ir.Intersect:
		r = r.addFilter([]vector.Expression{vector.NewNot(lowest), highest}, defaultSelectivity)
	case ir.Except:
		r = r.addFilter([]vector.Expression{vector.NewNot(highest)}, defaultSelectivity)
	}
	if isOrderVisible || r.rowCount <= maxSortedGroupCount {
		r = p.sortAndLimit(r, appendTieBreakers(nil, columns), q)
	}
	return r, columns
}
