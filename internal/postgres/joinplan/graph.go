package joinplan

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// The work of listing the candidates is polynomial in these.
const (
	maxTableCount = 8
	maxTermCount  = 48
)

// graph is a FROM clause with its WHERE, as inner joins of tables that are followed by left joins and lateral sources.
type graph struct {
	sources []*ir.Source
	// terms holds the conditions of WHERE and of the inner joins.
	terms []ir.Expr
	// laterJoins have no Left.
	laterJoins []ir.Join
}

// newGraph returns nil unless from has that form.
func newGraph(from []ir.FromItem, where ir.Expr) *graph {
	g := &graph{}
	for _, item := range from {
		if !g.addItem(item) {
			return nil
		}
	}
	g.terms = append(g.terms, ir.SplitConjunction(where)...)
	// SQLite discards the other terms of a conjunction with false, and then rejects the hint for a partial index.
	isLiteral := func(term ir.Expr) bool { _, isConstant := ir.StripRelabeling(term).(*ir.Const); return isConstant }
	if g.terms = slices.DeleteFunc(g.terms, optimize.IsTrue); len(g.sources) == 0 || len(g.sources) > maxTableCount || len(g.terms) > maxTermCount || slices.ContainsFunc(g.terms, isLiteral) {
		return nil
	}
	return g
}

func (g *graph) addItem(item ir.FromItem) bool {
	join, isJoin := item.(*ir.Join)
	if source, _ := item.(*ir.Source); !isJoin && !isStoredTable(source) {
		g.laterJoins = append(g.laterJoins, ir.Join{Kind: ir.JoinInner, Right: source})
		return ir.GetUsage(source.Functions...).References(g.sources...) || source.Query != nil && source.Query.GetUsage().References(g.sources...)
	} else if !isJoin {
		g.sources = append(g.sources, source)
		return true
	}
	left, right := join.Left, join.Right
	switch join.Kind {
	case ir.JoinFull:
		return false
	case ir.JoinInner:
		g.terms = append(g.terms, ir.SplitConjunction(join.Condition)...)
		return g.addItem(left) && g.addItem(right)
	case ir.JoinRight:
		left, right = right, left
	}
	isAdded := g.addItem(left)
	g.laterJoins = append(g.laterJoins, ir.Join{Kind: ir.JoinLeft, Right: right, Condition: join.Condition})
	return isAdded
}

func isStoredTable(source *ir.Source) bool {
	return source.IsTable() && source.Relation.SystemSource == "" && source.Relation.Kind != catalog.KindSequence
}

// joinSources returns the cross join of sources, in their order.
func joinSources(sources []*ir.Source) ir.FromItem {
	var item ir.FromItem = sources[0]
	for _, source := range sources[1:] {
		item = &ir.Join{Kind: ir.JoinInner, Left: item, Right: source}
	}
	return item
}

// buildFrom returns the FROM clause of g with its sources in the given order.
func (g *graph) buildFrom(sources []*ir.Source) []ir.FromItem {
	item := joinSources(sources)
	for _, join := range g.laterJoins {
		join.Left = item
		item = &join
	}
	return []ir.FromItem{item}
}

// isEvaluable reports whether a probe can evaluate expression for a row with bounded work and without effects.
func isEvaluable(expression ir.Expr) bool {
	var bound []*ir.Placeholder
	return !ir.GetUsage(expression).IsVolatile && !ir.Contains(expression, func(operand ir.Expr) bool {
		switch node := operand.(type) {
		case *ir.Call:
			return node.Function.IsRoutine() && node.Body == nil
		case *ir.Case:
			bound = append(bound, node.Placeholder)
		case *ir.Quantified:
			bound = append(bound, node.Placeholder)
		case *ir.Placeholder: // Only the statement has the value of another, such as merge_action().
			return !slices.Contains(bound, node)
		}
		return ir.IsSubquery(operand)
	})
}

func containsAll[T comparable](set, elements []T) bool {
	return !slices.ContainsFunc(elements, func(element T) bool { return !slices.Contains(set, element) })
}

// listFilters returns the evaluable terms that read no other sources than the given ones.
func listFilters(terms []ir.Expr, sources []*ir.Source) []ir.Expr {
	return slices.DeleteFunc(slices.Clone(terms), func(term ir.Expr) bool {
		return !containsAll(sources, ir.GetUsage(term).FreeSources) || !isEvaluable(term)
	})
}

// semiJoin is a term of WHERE with EXISTS or IN over plain tables.
type semiJoin struct {
	term ir.Expr
	// queries holds the subqueries in term.
	queries []*ir.Query
	// inner is the subquery of the form with EXISTS, so its terms include the comparisons with the outer tables.
	inner  *graph
	tables []*table
	// membership is the form with IN, or nil if there is none.
	membership *ir.Subquery
	// steps find the inner rows of one outer row. It is nil if no indexes do.
	steps []step
}

// newSemiJoin returns nil unless term is one.
func newSemiJoin(term ir.Expr, outer []*ir.Source, dialect Dialect) *semiJoin {
	exists, membership := optimize.ListSemiJoinForms(term, outer)
	if exists == nil {
		return nil
	}
	selection := exists.Source.Query.Select
	inner := newGraph(selection.From, selection.Where)
	var queries []*ir.Query
	if inner != nil {
		queries = inner.mergeSemiJoins()
	}
	if inner == nil || inner.laterJoins != nil || len(listFilters(inner.terms, slices.Concat(outer, inner.sources))) < len(inner.terms) {
		return nil
	}
	semi := &semiJoin{term: term, queries: append(queries, term.(*ir.Subquery).Source.Query), inner: inner, membership: membership, tables: newTables(inner.sources, inner.terms, dialect)}
	if steps := orderSteps(semi.tables, outer, nil); len(steps) == len(semi.tables) {
		semi.steps = steps
	}
	return semi
}

// mergeSemiJoins turns the semi-joins of g into joins, which changes only the number of its rows. It returns their queries.
func (g *graph) mergeSemiJoins() (queries []*ir.Query) {
	for index := 0; index < len(g.terms); index++ {
		exists, _ := optimize.ListSemiJoinForms(g.terms[index], g.sources)
		if exists == nil {
			continue
		}
		nested := newGraph(exists.Source.Query.Select.From, exists.Source.Query.Select.Where)
		if nested == nil || nested.laterJoins != nil || len(g.sources)+len(nested.sources) > maxTableCount || len(g.terms)+len(nested.terms) > maxTermCount {
			break
		}
		queries, g.sources = append(queries, g.terms[index].(*ir.Subquery).Source.Query), append(g.sources, nested.sources...)
		g.terms, index = append(slices.Delete(g.terms, index, index+1), nested.terms...), index-1
	}
	return queries
}

// buildExists requires s.steps.
func (s *semiJoin) buildExists() ir.Expr {
	selection := &ir.Select{From: s.inner.buildFrom(listStepSources(s.steps)), Where: ir.NewLogical(ir.And, tieFiltersToJoins(s.inner.terms, s.steps)...)}
	return &ir.Subquery{Typed: s.term.GetType(), Kind: ir.SubqueryExists, Source: &ir.Source{Query: &ir.Query{Select: selection}}}
}

// applyMembership orders the subquery of s.membership by steps, and returns that form.
func (s *semiJoin) applyMembership(steps []step) ir.Expr {
	selection := s.membership.Source.Query.Select
	selection.From = s.inner.buildFrom(listStepSources(steps))
	selection.Where = ir.NewLogical(ir.And, tieFiltersToJoins(listFilters(s.inner.terms, s.inner.sources), steps[1:])...)
	return s.membership
}
