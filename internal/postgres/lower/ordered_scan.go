package lower

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// A query for the first rows in some order can search an index for its conditions and sort the matches, or read an
// index in that order until it has enough. SQLite prefers the former whatever the limit, which reads most of a table
// for a condition such as status = 'paid'. A probe decides from the data instead, with a bounded amount of work.

// orderedScan divides the terms of such a query.
type orderedScan struct {
	query  *ir.Query
	source *ir.Source
	// terms holds the conditions on source alone.
	terms []ir.Expr
	// bounds holds the terms that the ordered index serves, and searches those that only another index does.
	bounds, searches []ir.Expr
}

// findOrderedScan returns nil unless q has that choice.
func findOrderedScan(q *ir.Query) *orderedScan {
	s := q.Select
	if s == nil || q.Limit == nil || q.OrderBy == nil || s.Where == nil || s.IsGrouped || s.HasWindows || s.DistinctOn != nil ||
		!isBindable(q.Limit) || q.Offset != nil && !isBindable(q.Offset) {
		return nil
	}
	key, usage := q.OrderBy[0].Expr, ir.GetUsage(q.OrderBy[0].Expr)
	if len(usage.FreeSources) != 1 || usage.IsVolatile || usage.Sources != nil || q.GetUsage().FreeSources != nil {
		return nil
	}
	source := usage.FreeSources[0]
	terms := slices.DeleteFunc(ir.SplitConjunction(s.Where), func(term ir.Expr) bool {
		own := ir.GetUsage(term)
		return !slices.Equal(own.FreeSources, usage.FreeSources) || own.IsVolatile || own.Sources != nil || ir.Contains(term, isRoutineCall)
	})
	scan := &orderedScan{query: q, source: source, terms: terms}
	if !source.IsTable() || source.Relation.SystemSource != "" || len(source.Columns) > len(source.Relation.Columns) || slices.Contains(ir.ListNullableSources(s.From...), source) {
		return nil
	}
	fixed := optimize.ListFixedKeys(source, terms)
	index := findOrderingIndex(source, key, fixed)
	if index == nil {
		return nil
	}
	served := append(slices.Clip(index.Keys[:countFixedKeys(index, fixed)]), key)
	for _, term := range terms {
		switch comparisons := optimize.ListComparisons([]*ir.Source{source}, []ir.Expr{term}); {
		case len(comparisons) == 1 && optimize.ContainsKey(served, comparisons[0].Key):
			scan.bounds = append(scan.bounds, term)
		case len(comparisons) == 1 && (comparisons[0].IsEquality || comparisons[0].IsList) && optimize.IsIndexKey(source, comparisons[0].Key, fixed):
			scan.searches = append(scan.searches, term)
		}
	}
	if scan.searches == nil || slices.ContainsFunc(source.Indexes, func(other ir.IndexDefinition) bool {
		return other.Relation.Index.IsUnique && countFixedKeys(&other, fixed) == len(other.Keys)
	}) {
		return nil
	}
	return scan
}

func countFixedKeys(index *ir.IndexDefinition, fixed []ir.Expr) (count int) {
	for count < len(index.Keys) && optimize.ContainsKey(fixed, index.Keys[count]) {
		count++
	}
	return count
}

// findOrderingIndex returns the index with the most fixed keys whose next one is key, or nil. Each ends with the rowid.
func findOrderingIndex(source *ir.Source, key ir.Expr, fixed []ir.Expr) (best *ir.IndexDefinition) {
	column := ir.AsColumn(key)
	for position := range source.Indexes {
		index := &source.Indexes[position]
		count := countFixedKeys(index, fixed)
		isNext := count < len(index.Keys) && optimize.ContainsKey(index.Keys[count:count+1], key) ||
			count == len(index.Keys) && column != nil && column.Index+1 == source.Relation.RowidColumn
		if isNext && index.Predicate != nil {
			return nil // It was built for this query.
		}
		if isNext && (best == nil || count > countFixedKeys(best, fixed)) {
			best = index
		}
	}
	return best
}

// renderProbe returns a query that is true if searches have many matches, and the start of the ordered index enough.
func (scan *orderedScan) renderProbe(p *planner) *Step {
	r, q := p.newRenderer(), scan.query
	from, alias := placeTable(r, scan.source, false), r.placements[scan.source].alias
	count := "(max(1, min(" + renderCount(r, limitKind, q.Limit) + ", 10000)) + min(" + renderCount(r, offsetKind, q.Offset) + ", 100000))"
	hasManyMatches := "SELECT 1 FROM " + from + " WHERE " + renderFilter(r, slices.Concat(scan.bounds, scan.searches)) + " LIMIT 1 OFFSET 200 + 10 * " + count
	start := "SELECT * FROM " + from + formatClause("WHERE", renderFilter(r, scan.bounds)) + " ORDER BY " + renderSortKeys(r, q.OrderBy[:1]) + " LIMIT 500 + 50 * " + count
	r.placements[scan.source].isStored = false
	hasEnough := "SELECT 1 FROM (" + start + ") AS " + alias + " WHERE " + renderFilter(r, scan.terms) + " LIMIT 1 OFFSET " + count + " - 1"
	return new(r.newStep("SELECT CASE WHEN ("+hasManyMatches+") THEN ("+hasEnough+") END", OutputNone, false))
}

// planOrderedScan adds the probe for the outermost such query, or else keeps SQLite from searching if prefersOrder is set.
func planOrderedScan(p *planner, prefersOrder bool) {
	var scan *orderedScan
	ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) { scan = cmp.Or(findOrderedScan(q), scan) }}.WalkStatement(p.statement)
	switch {
	case scan == nil:
	case prefersOrder:
		p.unindexedTerms = scan.searches
	default:
		p.plan.probe = scan.renderProbe(p)
	}
}
