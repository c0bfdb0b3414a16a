package report

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// term is an operand of a conjunction, with the sources of the current query that it reads.
type term struct {
	expression ir.Expr
	sources    []*ir.Source
}

// leftJoin is the nullable side of an outer join, which can be joined to any rows that have the sources in required.
type leftJoin struct {
	right    relation
	terms    []ir.Expr
	required []*ir.Source
}

// joinGraph holds the parts of a FROM clause that can be joined in any order.
type joinGraph struct {
	*planner
	sources []*ir.Source
	// items holds the sources and the full joins.
	items     []ir.FromItem
	relations []relation
	leftJoins []leftJoin
	laterals  []lateralItem
	terms     []term
}

// planFrom returns the rows of items that meet terms.
func (p *planner) planFrom(items []ir.FromItem, terms []ir.Expr) relation {
	if items == nil {
		return p.applyTerms(newValuesRelation(&vector.Values{Rows: [][]query.Value{nil}}), terms)
	}
	g := &joinGraph{planner: p, sources: ir.ListSources(items...)}
	if len(g.sources) > maxSourceCount {
		refuse("a join of more than %d tables", maxSourceCount)
	}
	p.nullableSources = append(p.nullableSources, ir.ListNullableSources(items...)...)
	for _, item := range items {
		g.addItem(item)
	}
	g.addTerms(terms)
	for _, item := range g.items {
		own := g.takeTerms(relation{sources: ir.ListSources(item)})
		if join, isJoin := item.(*ir.Join); isJoin {
			left, right := p.planFrom([]ir.FromItem{join.Left}, nil), p.planFrom([]ir.FromItem{join.Right}, nil)
			g.relations = append(g.relations, p.applyTerms(p.join(fullJoin, left, right, ir.SplitConjunction(join.Condition), nil), own))
		} else {
			g.relations = append(g.relations, p.planSource(item.(*ir.Source), own))
		}
	}
	for len(g.relations) > 1 || len(g.leftJoins) > 0 || len(g.laterals) > 0 || len(g.terms) > 0 {
		g.chooseStep()()
	}
	return g.relations[0]
}

func (g *joinGraph) addItem(item ir.FromItem) {
	join, isJoin := item.(*ir.Join)
	if !isJoin || join.Kind == ir.JoinFull {
		if !g.addLateral(item, nil) {
			g.items = append(g.items, item)
		}
		return
	}
	left, right, terms := join.Left, join.Right, ir.SplitConjunction(join.Condition)
	if join.Kind == ir.JoinInner {
		g.addItem(left)
		g.addItem(right)
		g.addTerms(terms)
		return
	}
	if join.Kind == ir.JoinRight {
		left, right = right, left
	}
	if g.addItem(left); g.addLateral(right, join) {
		return
	}
	var added leftJoin
	var rightTerms []ir.Expr
	for _, expression := range terms {
		if read := listReadSources(expression, ir.ListSources(left)); read == nil {
			rightTerms = append(rightTerms, expression)
		} else {
			added.terms, added.required = append(added.terms, expression), append(added.required, read...)
		}
	}
	added.right = g.planFrom([]ir.FromItem{right}, rightTerms)
	if added.required == nil {
		added.required = ir.ListSources(left)
	}
	g.leftJoins = append(g.leftJoins, added)
}

// listReadSources returns those of candidates that expression reads.
func listReadSources(expression ir.Expr, candidates []*ir.Source) (read []*ir.Source) {
	for _, source := range ir.GetUsage(expression).FreeSources {
		if slices.Contains(candidates, source) {
			read = append(read, source)
		}
	}
	return read
}

func (g *joinGraph) addTerms(expressions []ir.Expr) {
	for _, expression := range expressions {
		g.countNode()
		sources := listReadSources(expression, g.sources)
		if alternatives, _ := expression.(*ir.Logical); alternatives != nil && alternatives.Operator == ir.Or && len(sources) > 1 && !ir.Contains(expression, ir.IsSubquery) {
			for _, implied := range listImpliedTerms(alternatives.Operands, sources) {
				g.terms = append(g.terms, term{implied, listReadSources(implied, g.sources)})
			}
		}
		g.terms = append(g.terms, term{expression, sources})
	}
}

// listImpliedTerms returns the terms that all alternatives have, and for each of sources what they all require of it alone.
func listImpliedTerms(alternatives []ir.Expr, sources []*ir.Source) (implied []ir.Expr) {
	hasTerm := func(terms []ir.Expr, sought ir.Expr) bool {
		return slices.ContainsFunc(terms, func(other ir.Expr) bool { return ir.Equal(sought, other) })
	}
	common := slices.DeleteFunc(ir.SplitConjunction(alternatives[0]), func(candidate ir.Expr) bool {
		return slices.ContainsFunc(alternatives[1:], func(other ir.Expr) bool { return !hasTerm(ir.SplitConjunction(other), candidate) })
	})
	for _, source := range sources {
		var restrictions []ir.Expr
		for _, alternative := range alternatives {
			if own := slices.DeleteFunc(ir.SplitConjunction(alternative), func(candidate ir.Expr) bool {
				return hasTerm(common, candidate) || !slices.Equal(listReadSources(candidate, sources), []*ir.Source{source})
			}); len(own) > 0 {
				restrictions = append(restrictions, ir.NewLogical(ir.And, own...))
			}
		}
		if len(restrictions) == len(alternatives) {
			implied = append(implied, ir.NewLogical(ir.Or, restrictions...))
		}
	}
	return append(common, implied...)
}

// listTerms returns the terms without a subquery to join that r can test.
func (g *joinGraph) listTerms(r relation) (expressions []ir.Expr) {
	for _, t := range g.terms {
		if r.hasSources(t.sources) && !needsJoin(t.expression) {
			expressions = append(expressions, t.expression)
		}
	}
	return expressions
}

// takeTerms removes the result of listTerms.
func (g *joinGraph) takeTerms(r relation) []ir.Expr {
	taken := g.listTerms(r)
	g.terms = slices.DeleteFunc(g.terms, func(t term) bool { return slices.Contains(taken, t.expression) })
	return taken
}

// chooseStep returns the join with the smallest result. It returns a cross product only if there is no other.
func (g *joinGraph) chooseStep() (best func()) {
	lowestCount := math.Inf(1)
	offer := func(rowCount float64, step func()) {
		if best == nil || rowCount < lowestCount {
			lowestCount, best = rowCount, step
		}
	}
	for index, r := range g.relations {
		for position, t := range g.terms {
			if r.hasSources(t.sources) {
				// A correlated subquery reads rows for each row of r, so other joins reduce those first.
				rowCount := r.rowCount
				if !ir.Contains(t.expression, isCorrelated) {
					rowCount *= semiJoinSelectivity
				}
				offer(rowCount, func() {
					g.terms, g.relations[index] = slices.Delete(g.terms, position, position+1), g.applySubqueryTerm(r, t.expression)
				})
			}
		}
		g.offerLaterals(index, offer)
		for position, outer := range g.leftJoins {
			if r.hasSources(outer.required) {
				offer(max(g.estimateJoinCost(r, outer.right, outer.terms), r.rowCount), func() {
					joined := g.join(leftOuterJoin, r, outer.right, outer.terms, nil)
					g.leftJoins, g.relations[index] = slices.Delete(g.leftJoins, position, position+1), g.applyTerms(joined, g.takeTerms(joined))
				})
			}
		}
		for otherIndex, other := range g.relations[:index] {
			if terms := g.listTerms(relation{sources: slices.Concat(r.sources, other.sources)}); terms != nil {
				offer(g.estimateJoinCost(other, r, terms), func() { g.joinRelations(otherIndex, index) })
			}
		}
	}
	if best != nil {
		return best
	}
	if len(g.relations) == 1 {
		refuse("a join whose condition reads another item of FROM")
	}
	slices.SortStableFunc(g.relations, func(left, right relation) int { return cmp.Compare(left.rowCount, right.rowCount) })
	return func() { g.joinRelations(0, 1) }
}

func (g *joinGraph) joinRelations(index, laterIndex int) {
	left, right := g.relations[index], g.relations[laterIndex]
	g.relations[index] = g.join(innerJoin, left, right, g.takeTerms(relation{sources: slices.Concat(left.sources, right.sources)}), nil)
	g.relations = slices.Delete(g.relations, laterIndex, laterIndex+1)
}
