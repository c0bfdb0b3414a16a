package joinplan

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// MaxChoiceCount bounds the choices of one statement.
const MaxChoiceCount = 4

// Dialect is what this package needs to know of package lower.
type Dialect struct {
	// SplitCondition returns the terms that SQLite receives for a condition.
	SplitCondition func(ir.Expr) []ir.Expr
	// IsBindable reports whether the value of an expression is known before a statement runs.
	IsBindable func(ir.Expr) bool
}

// block is a SELECT, or the search of an UPDATE or a DELETE.
type block struct {
	// query is nil for a write.
	query *ir.Query
	write *ir.Write
}

// ListChoices returns the choices of statement, which package optimize has rewritten, from the outermost. Their number
// and order are the same for each analysis of a text.
func ListChoices(statement *ir.Statement, dialect Dialect) (choices []*Choice) {
	var blocks []block
	ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) { blocks = append(blocks, block{query: q}) }, VisitWrite: func(write *ir.Write) {
		blocks = append(blocks, block{write: write})
	}}.WalkStatement(statement)
	// isExcluded holds the queries that SQLite plans as a part of another, or that another choice already covers.
	isExcluded := map[*ir.Query]bool{}
	for _, b := range slices.Backward(blocks) {
		b.excludeInlinedQueries(isExcluded)
		if len(choices) == MaxChoiceCount || isExcluded[b.query] {
			continue
		}
		if choice := newChoice(b, len(statement.ParameterTypes), dialect); choice != nil {
			choices = append(choices, choice)
			for _, semi := range choice.semiJoins {
				for _, q := range semi.queries {
					isExcluded[q] = true
				}
			}
		}
		if b.query != nil { // Several expressions can share a subquery.
			isExcluded[b.query] = true
		}
	}
	return choices
}

// excludeInlinedQueries marks the subqueries of b into which SQLite may move its conditions, joins or order.
func (b block) excludeInlinedQueries(isExcluded map[*ir.Query]bool) {
	var from []ir.FromItem
	switch q := b.query; {
	case q == nil:
		from = b.write.From
	case q.SetOperation != nil:
		isExcluded[q.SetOperation.Left], isExcluded[q.SetOperation.Right] = isInlined(q.SetOperation.Left) && isExcluded[q], isInlined(q.SetOperation.Right) && isExcluded[q]
	case q.Select != nil:
		from = q.Select.From
	}
	sources := ir.ListSources(from...)
	if q := b.query; len(sources) == 1 && q != nil && !isExcluded[q] && q.Select.Where == nil && q.OrderBy == nil && q.Limit == nil && sources[0].Query != nil {
		return
	}
	for _, source := range sources {
		q := source.Query
		if table := source.CommonTable; table != nil && (table.IsRecursive || table.IsNotMaterialized || optimize.GetInlinedQuery(source) != nil) {
			q = table.Query
		}
		if q != nil && isInlined(q) {
			isExcluded[q] = true
		}
	}
}

func isInlined(q *ir.Query) bool {
	return q.Limit == nil && q.Offset == nil && (q.Select == nil || !q.Select.IsGrouped && q.Select.DistinctOn == nil && !q.Select.HasWindows)
}

// newGraph returns nil unless b joins tables, and reads no outer query in its conditions.
func (b block) newGraph() *graph {
	var from []ir.FromItem
	var where ir.Expr
	switch {
	case b.query != nil && b.query.Select != nil:
		from, where = b.query.Select.From, b.query.Select.Where
	case b.write != nil && (b.write.Verb == ir.Update || b.write.Verb == ir.Delete):
		from, where = append([]ir.FromItem{b.write.Target}, b.write.From...), b.write.Where
	}
	g := newGraph(from, where)
	if g == nil || len(g.sources) == 1 && g.sources[0].Indexes == nil || !containsAll(ir.ListSources(from...), ir.GetUsage(g.terms...).FreeSources) {
		return nil
	}
	return g
}

// goal describes a query that ends after its first rows.
type goal struct {
	// orders holds the sort keys, of which there may be none, for each time that the query runs.
	orders [][]ir.SortKey
	// countsKeys says that the rows with the same first key make one row of the result.
	countsKeys bool
	// skipsNulls is set for min and max.
	skipsNulls bool
}

// findGoal returns nil if b needs all rows.
func (b block) findGoal(dialect Dialect) *goal {
	q := b.query
	if q == nil || q.Select.HasWindows || q.Select.HasSetFunctions || q.Select.GroupingSets != nil || q.WithTies {
		return nil
	}
	s := q.Select
	if s.IsGrouped && s.GroupBy == nil {
		return findExtremaGoal(q)
	}
	if q.Limit == nil || !dialect.IsBindable(q.Limit) || q.Offset != nil && !dialect.IsBindable(q.Offset) {
		return nil
	}
	if s.IsGrouped && (s.Having != nil || len(s.GroupBy) != 1 || len(q.OrderBy) != 1 || !ir.Equal(s.GroupBy[0], q.OrderBy[0].Expr)) {
		return nil
	}
	countsKeys := s.IsGrouped || s.IsDistinct || s.DistinctOn != nil
	if countsKeys && q.OrderBy == nil {
		return nil
	}
	return &goal{orders: [][]ir.SortKey{q.OrderBy}, countsKeys: countsKeys}
}

// findExtremaGoal returns nil unless the only aggregates of q are min and max of one key, which end at the first row.
func findExtremaGoal(q *ir.Query) *goal {
	g := &goal{skipsNulls: true}
	for aggregate := range ir.CollectAggregates(append(q.ListOutputs(), q.Select.Having)) {
		name := aggregate.Function.Native
		if name != "min" && name != "max" || aggregate.Filter != nil || g.orders != nil && !ir.Equal(g.orders[0][0].Expr, aggregate.Arguments[0]) {
			return nil
		}
		g.orders = append(g.orders, []ir.SortKey{{Expr: aggregate.Arguments[0], IsDescending: name == "max", HasNullsFirst: name == "min"}})
	}
	if len(g.orders) == 0 || len(g.orders) > 2 || len(g.orders) == 2 && len(ir.ListSources(q.Select.From...)) > 1 {
		return nil
	}
	if g.orders[0][0].IsDescending { // The order of a map is random.
		slices.Reverse(g.orders)
	}
	return g
}

// listDependentTables returns the tables of left joins and subqueries that b searches for each of its rows.
func (b block) listDependentTables(g *graph, terms []ir.Expr, dialect Dialect) (tables []*table) {
	addTable := func(item ir.FromItem, condition ir.Expr) {
		source, isSource := item.(*ir.Source)
		if own := ir.SplitConjunction(condition); isSource && isStoredTable(source) && len(own) > 1 && len(own) <= maxTermCount && len(tables) < maxTableCount {
			tables = append(tables, newTable(source, own, dialect))
		}
	}
	addSubquery := func(q *ir.Query) {
		if s := q.Select; s != nil && len(s.From) == 1 {
			addTable(s.From[0], s.Where)
		}
	}
	for _, join := range g.laterJoins {
		if source, _ := join.Right.(*ir.Source); source != nil && source.IsLateral && source.Query != nil {
			addSubquery(source.Query)
		} else {
			addTable(join.Right, join.Condition)
		}
	}
	roots := slices.Clip(terms)
	if b.query == nil {
		for _, assignment := range b.write.Assignments {
			roots = append(roots, assignment.Value)
		}
	} else if b.query.Limit == nil {
		roots = append(roots, b.query.Select.Targets...)
	}
	walker := ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		if subquery, isSubquery := expression.(*ir.Subquery); isSubquery {
			addSubquery(subquery.Source.Query)
		}
		return true
	}}
	for _, root := range roots {
		walker.WalkExpr(root)
	}
	return tables
}
