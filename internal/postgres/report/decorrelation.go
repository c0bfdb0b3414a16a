package report

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// A subquery that reads an outer query only in comparisons of its WHERE is computed once for all outer rows. The compared
// keys become further columns, and further keys of its groups, windows and limit. The comparisons become a join.

// decorrelate rewrites the correlated subqueries of statement, from the innermost, as far as it can.
func (p *planner) decorrelate(statement *ir.Statement) {
	subqueries := map[*ir.Query]*ir.Subquery{}
	var queries []*ir.Query
	ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		if subquery, isSubquery := expression.(*ir.Subquery); isSubquery {
			subqueries[subquery.Source.Query] = subquery
		}
		return true
	}, VisitQuery: func(q *ir.Query) {
		p.countNode()
		queries = append(queries, q)
	}}.WalkStatement(statement)
	for _, q := range queries {
		if q.Select == nil {
			continue
		}
		for _, item := range q.Select.From {
			p.decorrelateItem(item, &q.Select.Where)
		}
		if subquery := subqueries[q]; subquery != nil && subquery.Source.Query == q && isCorrelated(subquery) {
			p.simplifySubquery(subquery)
		}
	}
}

// decorrelateItem takes the condition that can restrict the rows of item.
func (p *planner) decorrelateItem(item ir.FromItem, condition *ir.Expr) {
	switch item := item.(type) {
	case *ir.Source:
		if terms := p.pullUpCorrelation(item); terms != nil {
			*condition = ir.NewLogical(ir.And, append(ir.SplitConjunction(*condition), terms...)...)
		}
	case *ir.Join:
		switch item.Kind {
		case ir.JoinInner:
			p.decorrelateItem(item.Left, condition)
			p.decorrelateItem(item.Right, condition)
		case ir.JoinLeft:
			p.decorrelateItem(item.Left, condition)
			p.decorrelateItem(item.Right, &item.Condition)
		}
	}
}

// selectColumns returns the query for the first count columns of source.
func selectColumns(source *ir.Source, count int, terms []ir.Expr) *ir.Query {
	s := &ir.Select{From: []ir.FromItem{source}}
	for index := range count {
		s.Targets = append(s.Targets, source.NewRef(index))
	}
	if terms != nil {
		s.Where = ir.NewLogical(ir.And, terms...)
	}
	return &ir.Query{Select: s, Columns: source.Columns[:count:count]}
}

// simplifySubquery leaves a correlated subquery only FROM, WHERE and aggregates, which joinSubqueries can join.
func (p *planner) simplifySubquery(subquery *ir.Subquery) {
	q := subquery.Source.Query
	s, isArray := q.Select, subquery.Kind == ir.SubqueryArray && q.Columns[0].Type.Element == nil
	hasOtherLimit := q.Offset != nil || q.Limit != nil && (subquery.Kind == ir.SubqueryAny || subquery.Kind == ir.SubqueryAll)
	if !isArray && s.GroupBy == nil && !s.HasWindows && s.DistinctOn == nil && !hasOtherLimit && (!s.IsDistinct || subquery.Kind != ir.SubqueryScalar) {
		return
	}
	derived := &ir.Source{Query: q, Columns: q.Columns}
	terms := p.pullUpCorrelation(derived)
	if terms == nil {
		return
	}
	simple := selectColumns(derived, len(q.Columns), terms)
	if subquery.Source.Query = simple; isArray {
		collect := builtin.FindFunctions("array_agg")
		function := collect[slices.IndexFunc(collect, func(f *builtin.Function) bool { return f.ArgumentTypes[0] == types.AnyNonArray })]
		empty := &ir.Const{Typed: subquery.Typed, Value: checkResult(subquery.Type.ParseText(&p.Environment.Context, []byte("{}")))}
		elements := &ir.Aggregate{Typed: subquery.Typed, Function: function, Arguments: simple.Select.Targets}
		simple.Select.Targets, simple.Select.IsGrouped = []ir.Expr{&ir.Choice{Typed: subquery.Typed, Kind: ir.Coalesce, Operands: []ir.Expr{elements, empty}}}, true
		subquery.Kind, simple.Columns = ir.SubqueryScalar, []ir.Column{{Typed: subquery.Typed}}
	}
}

// pullUpCorrelation makes the query of source independent, and returns the terms that its rows must then meet. If it
// returns nil, it has changed nothing.
func (p *planner) pullUpCorrelation(source *ir.Source) (terms []ir.Expr) {
	original := source.Query
	if original == nil || original.Select == nil || original.Select.From == nil || original.WithTies || original.GetUsage().FreeSources == nil {
		return nil
	}
	q, s, own := *original, *original.Select, relation{sources: ir.ListSources(original.Select.From...)}
	isLimited := q.Limit != nil || q.Offset != nil
	isPlain := !isLimited && !s.IsGrouped && !s.IsDistinct && s.DistinctOn == nil && !s.HasWindows
	if s.IsGrouped && s.GroupBy == nil || s.GroupingSets != nil || s.HasSetFunctions || isLimited && (s.IsDistinct || s.DistinctOn != nil || s.HasWindows) {
		return nil
	}
	var local, keys []ir.Expr
	for _, term := range ir.SplitConjunction(s.Where) {
		if own.hasSources(ir.GetUsage(term).FreeSources) {
			local = append(local, term)
			continue
		}
		comparisons := optimize.ListComparisons(own.sources, []ir.Expr{term})
		if len(comparisons) != 1 || comparisons[0].IsList {
			return nil
		}
		c, call := comparisons[0], *term.(*ir.Call)
		if !isPlain && (!c.IsEquality || !vector.IsKeyType(c.Key.GetType().Type) || getCollation(c.Key) != getCollation(c.Value)) {
			return nil
		}
		call.Arguments = slices.Clone(call.Arguments)
		call.Arguments[slices.Index(call.Arguments, c.Key)] = &ir.ColumnRef{Typed: c.Key.GetType(), Source: source, Index: len(q.Columns)}
		keys, terms, q.Columns = append(keys, c.Key), append(terms, &call), append(slices.Clip(q.Columns), ir.Column{Typed: c.Key.GetType()})
	}
	if q.Select, s.Where = &s, ir.NewLogical(ir.And, local...); q.GetUsage().FreeSources != nil || len(source.Columns) != len(original.Columns) {
		return nil
	}
	addPartitionKeys(&q, keys)
	if source.Query, source.Columns = &q, slices.Concat(source.Columns, q.Columns[len(original.Columns):]); isLimited {
		source.Query = p.limitEachPartition(&q, keys)
	}
	return terms
}

// addPartitionKeys makes q compute its rows for each value of keys, which become its last targets.
func addPartitionKeys(q *ir.Query, keys []ir.Expr) {
	s := q.Select
	for aggregate := range ir.CollectAggregates(q.ListOutputs()) {
		if aggregate.Window != nil {
			window := *aggregate.Window
			window.PartitionBy, aggregate.Window = slices.Concat(keys, window.PartitionBy), &window
		}
	}
	if s.Targets = slices.Concat(s.Targets, keys); s.GroupBy != nil {
		s.GroupBy = slices.Concat(s.GroupBy, keys)
	}
	if s.DistinctOn != nil {
		s.DistinctOn = slices.Concat(keys, s.DistinctOn)
	}
}

// limitEachPartition returns a query that applies the order and the limit of q, which it changes, to each value of keys.
func (p *planner) limitEachPartition(q *ir.Query, keys []ir.Expr) *ir.Query {
	count, offset, columnCount, isOrdered := p.evaluateCount(q.Limit, unlimitedCount), p.evaluateCount(q.Offset, 0), len(q.Columns), q.OrderBy != nil
	number := &ir.Aggregate{Typed: ir.NewTyped(types.Int8), Function: builtin.FindFunctions("row_number")[0], Window: &ir.Window{PartitionBy: keys, OrderBy: q.OrderBy}}
	q.Select.Targets, q.Select.HasWindows, q.Columns = append(q.Select.Targets, number), true, append(q.Columns, ir.Column{Typed: number.Typed})
	q.OrderBy, q.Limit, q.Offset, p.cost.canEndEarly = nil, nil, nil, true
	numbered := &ir.Source{Query: q, Columns: q.Columns}
	compareNumber := func(name string, bound int64) ir.Expr {
		return optimize.NewComparison(name, types.Int8, types.Int8, numbered.NewRef(columnCount), &ir.Const{Typed: number.Typed, Value: query.NewInteger(bound)})
	}
	terms := []ir.Expr{compareNumber("<=", offset+count)}
	if offset > 0 {
		terms = append(terms, compareNumber(">", offset))
	}
	limited := selectColumns(numbered, columnCount, terms)
	if isOrdered && count > 1 { // An aggregate of the rows expects their order.
		limited.OrderBy = []ir.SortKey{{Expr: numbered.NewRef(columnCount)}}
	}
	return limited
}
