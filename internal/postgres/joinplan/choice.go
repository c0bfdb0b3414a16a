package joinplan

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// maxCandidateCount bounds the probes of one round. The least promising candidates are dropped.
const maxCandidateCount = 12

// Choice holds the candidates of one block.
type Choice struct {
	// Candidates has the most promising first. Only the last can have a Precondition.
	Candidates []*Candidate
	// Limit and Offset are those of the query if a candidate ends after its first rows. Either may be nil.
	Limit, Offset ir.Expr

	block     block
	graph     *graph
	goal      *goal
	semiJoins []*semiJoin
	// singles find one row each from constants and the earlier ones. Every candidate starts with them.
	singles []step
	// parameterCount is that of the statement.
	parameterCount int
}

// Candidate is one plan for a block.
type Candidate struct {
	// Hints apply to its probes and to the statement after Apply.
	Hints Hints
	// Probe returns one Boolean. Its parameters are those of the statement, followed by those of AppendBudget.
	Probe *ir.Query
	// Precondition is set for the candidate that builds temporary indexes. It is true if the permanent ones return many
	// rows for each search.
	Precondition *ir.Query

	choice *Choice
	// steps starts with the driver. If semiJoin is set, the first of them read its subquery.
	steps    []step
	semiJoin *semiJoin
	// dependents search the tables of left joins and subqueries by only a part of their keys.
	dependents []step
	// endsEarly says that the rows arrive in the order of the goal, and hasTies that only its first keys are ordered.
	endsEarly, hasTies bool
}

// newChoice returns nil if SQLite cannot go wrong in b, or if a probe cannot measure one of its plans.
func newChoice(b block, parameterCount int, dialect Dialect) *Choice {
	g := b.newGraph()
	if g == nil {
		return nil
	}
	c, tables := &Choice{block: b, graph: g, parameterCount: parameterCount}, newTables(g.sources, g.terms, dialect)
	if c.findSingles(tables); len(c.singles) == len(tables) {
		return nil
	}
	var measured []ir.Expr
	for _, term := range g.terms {
		if semi := newSemiJoin(term, g.sources, dialect); semi != nil && len(c.semiJoins) < maxTableCount {
			c.semiJoins, measured = append(c.semiJoins, semi), append(measured, term)
		}
	}
	if slices.ContainsFunc(tables, func(t *table) bool { return t.hasUnmeasurableSearch(measured) }) {
		return nil
	}
	// No probe could tell how many rows of an ordered scan meet a subquery that has no index.
	if !slices.ContainsFunc(c.semiJoins, func(s *semiJoin) bool { return s.steps == nil }) {
		c.goal = b.findGoal(dialect)
	}
	if !c.addCandidates(tables, dialect) || slices.ContainsFunc(c.Candidates, (*Candidate).isBoundedByList) {
		return nil
	}
	slices.SortStableFunc(c.Candidates, func(left, right *Candidate) int { return cmp.Compare(left.getRank(), right.getRank()) })
	c.Candidates = c.Candidates[:min(len(c.Candidates), maxCandidateCount)]
	if c.addTemporaryCandidate(dialect); len(c.Candidates) == 0 || len(c.Candidates) == 1 && !c.needsHint(c.Candidates[0]) {
		return nil
	}
	for _, candidate := range c.Candidates {
		if candidate.addHints(); candidate.Probe == nil {
			candidate.Probe = candidate.buildProbe()
		}
		if candidate.endsEarly && !c.goal.skipsNulls {
			c.Limit, c.Offset = b.query.Limit, b.query.Offset
		}
	}
	return c
}

func (c *Choice) findSingles(tables []*table) {
	for count := -1; count < len(c.singles); {
		count = len(c.singles)
		for _, t := range tables {
			if placed := listStepSources(c.singles); !slices.Contains(placed, t.source) {
				if paths := slices.DeleteFunc(t.listPaths(placed), func(p path) bool { return !p.findsOneRow() }); len(paths) > 0 {
					c.singles = append(c.singles, step{table: t, path: paths[0], served: paths[0].terms})
				}
			}
		}
	}
}

// needsHint reports whether SQLite might miss the only candidate. It may read a whole index for its order instead of a
// range, or search for the predicate of a partial index that has the order.
func (c *Choice) needsHint(candidate *Candidate) bool {
	q, driver := c.block.query, candidate.steps[0]
	if candidate.endsEarly {
		return driver.index != nil && driver.index.Predicate != nil && q.OrderBy != nil && slices.ContainsFunc(driver.source.Indexes, func(other ir.IndexDefinition) bool {
			return other.Predicate == nil && slices.ContainsFunc(driver.table.lookups, func(l lookup) bool { return optimize.ContainsKey(other.Keys[:1], l.key) })
		})
	}
	return q != nil && (q.OrderBy != nil || q.Select.GroupBy != nil || q.Select.IsDistinct) && driver.path.lookups != nil && driver.path.lookups[0].kind == lookupRange
}

// addCandidates returns false if a plan that it cannot describe may be the best.
func (c *Choice) addCandidates(tables []*table, dialect Dialect) bool {
	fixed := listStepSources(c.singles)
	hasJoiningOr := slices.ContainsFunc(c.graph.terms, func(term ir.Expr) bool {
		logical, isLogical := term.(*ir.Logical)
		return isLogical && logical.Operator == ir.Or && len(ir.GetUsage(term).FreeSources) > 1
	})
	for _, t := range tables {
		if slices.Contains(fixed, t.source) {
			continue
		}
		steps := orderSteps(tables, []*ir.Source{t.source}, fixed)
		if len(fixed)+1+len(steps) == len(tables) {
			c.addDrivers(t, fixed, Candidate{steps: steps}, c.goal)
		} else if steps != nil || hasJoiningOr { // Otherwise a plan that starts with another table can search t.
			return false
		}
	}
	for _, semi := range c.semiJoins {
		c.addMembershipCandidates(semi, tables, dialect)
	}
	return true
}

// addMembershipCandidates adds those that read the subquery of semi first.
func (c *Choice) addMembershipCandidates(semi *semiJoin, tables []*table, dialect Dialect) {
	fixed := listStepSources(c.singles)
	position := slices.IndexFunc(c.graph.sources, func(source *ir.Source) bool { return ir.GetUsage(semi.inner.terms...).References(source) })
	if semi.membership == nil || position < 0 || slices.Contains(fixed, c.graph.sources[position]) {
		return
	}
	first, found := newTable(c.graph.sources[position], slices.Concat(semi.inner.terms, c.graph.terms), dialect).findStep(semi.inner.sources, fixed)
	if !found {
		return
	}
	first.served, first.residualKeys = first.path.terms, nil
	outerSteps := append([]step{first}, orderSteps(tables, []*ir.Source{first.source}, fixed)...)
	for _, t := range semi.tables {
		if steps := orderSteps(semi.tables, []*ir.Source{t.source}, nil); 1+len(steps) == len(semi.tables) && len(fixed)+len(outerSteps) == len(tables) {
			c.addDrivers(t, nil, Candidate{steps: slices.Concat(steps, outerSteps), semiJoin: semi}, nil)
		}
	}
}

// addDrivers adds a copy of template for each path of t that no other is certain to beat. target may be nil.
func (c *Choice) addDrivers(t *table, fixed []*ir.Source, template Candidate, target *goal) {
	var candidates []*Candidate
	for _, p := range slices.Concat([]path{{}}, t.listPaths(fixed), t.listUnionPaths(fixed)) {
		candidate := template
		candidate.choice, candidate.steps = c, append([]step{{table: t, path: p, served: p.terms}}, template.steps...)
		if target != nil {
			count := p.countOrderedKeys(t.source, target.orders[0])
			candidate.endsEarly, candidate.hasTies = count > 0 || len(target.orders[0]) == 0, count < len(target.orders[0])
		}
		beats := func(winner, loser *Candidate) bool {
			return containsAll(winner.steps[0].served, loser.steps[0].served) && (!loser.endsEarly || winner.endsEarly && (loser.hasTies || !winner.hasTies))
		}
		if !slices.ContainsFunc(candidates, func(other *Candidate) bool { return beats(other, &candidate) }) {
			candidates = append(slices.DeleteFunc(candidates, func(other *Candidate) bool { return beats(&candidate, other) }), &candidate)
		}
	}
	c.Candidates = append(c.Candidates, candidates...)
}

// isBoundedByList reports whether c reads one row of each table for each element of a list, as SQLite can tell.
func (c *Candidate) isBoundedByList() bool {
	return c.choice.semiJoins == nil && !slices.ContainsFunc(c.steps, func(s step) bool { return !s.isUnique })
}

// getRank is lower for a candidate that is likely to read fewer rows.
func (c *Candidate) getRank() int {
	switch driver := c.steps[0]; {
	case driver.path.lookups != nil && driver.path.lookups[0].kind <= lookupList && c.endsEarly:
		return 0
	case driver.hasKind(lookupValue) || driver.hasKind(lookupList):
		return 1
	case driver.served != nil && (driver.hasKind(lookupRange) || !driver.hasKind(lookupFlag) || c.endsEarly):
		return 2
	case driver.served != nil:
		return 3
	case c.endsEarly:
		return 4
	case driver.hasFilter():
		return 5
	}
	return 6
}

// listTerms returns the terms of the block, with each semi-join in the form that c uses for it, except for its own.
func (c *Candidate) listTerms() []ir.Expr {
	terms := slices.Clone(c.choice.graph.terms)
	for _, semi := range c.choice.semiJoins {
		if semi != c.semiJoin && semi.steps != nil {
			terms[slices.Index(terms, semi.term)] = semi.buildExists()
		}
	}
	return terms
}

// addTemporaryCandidate adds a copy of the first candidate whose indexes serve only a part of the keys of a join.
func (c *Choice) addTemporaryCandidate(dialect Dialect) {
	for _, original := range c.Candidates {
		if original.semiJoin != nil {
			continue
		}
		for _, t := range c.block.listDependentTables(c.graph, original.listTerms(), dialect) {
			if s, found := t.findStep(c.graph.sources, listStepSources(c.singles)); found && s.residualKeys != nil {
				original.dependents = append(original.dependents, s)
			}
		}
	}
	for _, original := range c.Candidates {
		steps := slices.Concat(original.steps, original.dependents)
		if position := slices.IndexFunc(steps, func(s step) bool { return s.residualKeys != nil }); position > 0 && original.semiJoin == nil {
			candidate := *original
			for _, s := range steps[position:] {
				if s.residualKeys != nil {
					candidate.Hints.Temporary = append(candidate.Hints.Temporary, s.source)
				}
			}
			candidate.Probe, candidate.Precondition = candidate.buildTemporaryProbes(steps[:min(position, len(original.steps))], steps[position])
			c.Candidates = append(c.Candidates, &candidate)
			return
		}
	}
}
