package joinplan

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// Hints restrict SQLite's planner.
type Hints struct {
	// Indexes holds the index with which a source must be read.
	Indexes map[*ir.Source]*ir.IndexDefinition
	// Ordered holds the sources that are joined in the order of their FROM clause.
	Ordered []*ir.Source
	// Unindexed holds the terms for which no index may be searched.
	Unindexed []ir.Expr
	// Temporary holds the sources that need a temporary index on all of their join keys.
	Temporary []*ir.Source
}

// Add merges other, which belongs to another block, into h.
func (h *Hints) Add(other Hints) {
	for source, index := range other.Indexes {
		h.setIndex(source, index)
	}
	h.Ordered, h.Unindexed, h.Temporary = slices.Concat(h.Ordered, other.Ordered), slices.Concat(h.Unindexed, other.Unindexed), slices.Concat(h.Temporary, other.Temporary)
}

func (h *Hints) setIndex(source *ir.Source, index *ir.IndexDefinition) {
	if h.Indexes == nil {
		h.Indexes = map[*ir.Source]*ir.IndexDefinition{}
	}
	h.Indexes[source] = index
}

func (c *Candidate) addHints() {
	choice := c.choice
	steps, terms := slices.Concat(choice.singles, c.steps), choice.graph.terms
	for _, semi := range choice.semiJoins {
		if semi != c.semiJoin {
			steps = append(steps, semi.steps...)
		}
		if semi == c.semiJoin || semi.steps != nil {
			terms = slices.Concat(terms, semi.inner.terms)
		}
	}
	var served []ir.Expr
	for _, s := range steps {
		c.Hints.Ordered, served = append(c.Hints.Ordered, s.source), slices.Concat(served, s.served, s.residualKeys)
	}
	drivers := c.steps[:1]
	if c.semiJoin != nil {
		drivers, served = []step{c.steps[0], c.steps[len(c.semiJoin.tables)]}, append(served, c.semiJoin.term)
	}
	for _, driver := range drivers {
		if driver.index != nil {
			c.Hints.setIndex(driver.source, driver.index)
		} else if driver.served == nil { // SQLite may still skip through an index that lacks its first key.
			served = append(served, listFilters(driver.table.terms, []*ir.Source{driver.source})...)
		}
	}
	c.Hints.Unindexed = slices.DeleteFunc(slices.Clone(terms), func(term ir.Expr) bool {
		sources := ir.GetUsage(term).FreeSources
		return slices.Contains(served, term) || sources == nil || !containsAll(c.Hints.Ordered, sources)
	})
}

// Apply changes the block to the form of c. No other candidate of its choice may be used afterwards.
func (c *Candidate) Apply() {
	b, terms, steps := c.choice.block, c.listTerms(), c.steps
	if semi := c.semiJoin; semi != nil {
		terms[slices.Index(terms, semi.term)], steps = semi.applyMembership(steps[:len(semi.tables)]), steps[len(semi.tables):]
	}
	var where ir.Expr
	if len(terms) > 0 {
		where = ir.NewLogical(ir.And, tieFiltersToJoins(terms, steps[1:])...)
	}
	if b.query == nil {
		if b.write.Where = where; b.write.From != nil { // The target has no position in FROM, so only the indexes are hinted.
			c.Hints.Ordered = slices.DeleteFunc(slices.Clone(c.Hints.Ordered), func(source *ir.Source) bool { return slices.Contains(c.choice.graph.sources, source) })
		}
		return
	}
	b.query.Select.From, b.query.Select.Where = c.choice.graph.buildFrom(listStepSources(slices.Concat(c.choice.singles, steps))), where
}

// tieFiltersToJoins returns terms with each filter on the table of one of steps made to read an earlier table too. SQLite
// would otherwise read the whole table for a Bloom filter, if it overestimates the rows that reach the join.
func tieFiltersToJoins(terms []ir.Expr, steps []step) []ir.Expr {
	terms = slices.Clone(terms)
	for _, s := range steps {
		position := slices.IndexFunc(s.path.lookups, func(l lookup) bool { return l.inputs != nil })
		for index, term := range terms {
			if position >= 0 && s.residualKeys == nil && slices.Contains(terms, s.path.lookups[position].term) &&
				slices.Equal(ir.GetUsage(term).FreeSources, []*ir.Source{s.source}) && !slices.Contains(s.served, term) && isEvaluable(term) {
				terms[index] = newConditional(s.path.lookups[position].term, term, ir.NewBoolean(false))
			}
		}
	}
	return terms
}
