package joinplan

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// The parameters that a probe has after those of the statement.
const (
	budgetParameter = iota + 1
	// scanBudgetParameter applies to rows that are read in their stored order and mostly discarded.
	scanBudgetParameter
	// buildBudgetParameter applies to the rows of a temporary index.
	buildBudgetParameter
	// traceBudgetParameter applies to rows that the probe itself joins, at a far higher cost than counting them.
	traceBudgetParameter
	// sampleBudgetParameter applies to the searches for a few rows.
	sampleBudgetParameter
	lastRowParameter
)

// GetFirstBudget returns the budget of the first round. A plan within it is too cheap to look for a better one.
func GetFirstBudget(goalRowCount int64) int64 { return 256 + 2*goalRowCount }

// AppendBudget appends the values of the probes' own parameters. budget counts rows that are found through an index,
// and goalRowCount is the sum of the limit and the offset, or 1 without them.
func AppendBudget(parameters []query.Value, budget, goalRowCount int64) []query.Value {
	return append(parameters, query.NewInteger(budget), query.NewInteger(4*budget), query.NewInteger(budget/2),
		query.NewInteger(max(budget/4, GetFirstBudget(goalRowCount))), query.NewInteger(max(budget/16, 512)), query.NewInteger(max(goalRowCount-1, 0)))
}

func (c *Choice) newParameter(number int) ir.Expr {
	return &ir.Parameter{Typed: ir.NewTyped(types.Int8), Number: c.parameterCount + number}
}

func newCount(count int64) ir.Expr {
	return &ir.Const{Typed: ir.NewTyped(types.Int8), Value: query.NewInteger(count)}
}

func newTest(operand ir.Expr, predicate ir.Predicate) ir.Expr {
	return &ir.Test{Typed: ir.NewTyped(types.Bool), Operand: operand, Predicate: predicate}
}

// newConditional returns a CASE, which evaluates only one of its results.
func newConditional(condition, result, otherwise ir.Expr) ir.Expr {
	return &ir.Case{Typed: result.GetType(), Branches: []ir.Branch{{Condition: condition, Result: result}}, Else: otherwise}
}

// requireAll returns the conjunction of conditions, which evaluates them in their order.
func requireAll(conditions []ir.Expr) ir.Expr {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return newConditional(conditions[0], requireAll(conditions[1:]), ir.NewBoolean(false))
}

// newQuery accepts a nil from.
func newQuery(from ir.FromItem, terms []ir.Expr, targets ...ir.Expr) *ir.Query {
	q := &ir.Query{Select: &ir.Select{Targets: targets}}
	if from != nil {
		q.Select.From = []ir.FromItem{from}
	}
	if len(terms) > 0 {
		q.Select.Where = ir.NewLogical(ir.And, terms...)
	}
	for _, target := range targets {
		q.Columns = append(q.Columns, ir.Column{Typed: target.GetType()})
	}
	return q
}

func newDerivedSource(q *ir.Query) *ir.Source { return &ir.Source{Query: q, Columns: q.Columns} }

// selectRow returns the first column of the row of q at offset, or null.
func selectRow(q *ir.Query, offset ir.Expr) ir.Expr {
	q.Limit, q.Offset = newCount(1), offset
	return &ir.Subquery{Typed: q.Columns[0].Typed, Kind: ir.SubqueryScalar, Source: newDerivedSource(q)}
}

// hasAtMost returns the test that the rows of from that meet terms do not exceed count.
func hasAtMost(from ir.FromItem, terms []ir.Expr, count ir.Expr) ir.Expr {
	return newTest(selectRow(newQuery(from, terms, ir.NewBoolean(true)), count), ir.IsNull)
}

// listProbedTerms returns the terms from which the probes of c take their filters.
func (c *Candidate) listProbedTerms() []ir.Expr {
	if c.semiJoin == nil {
		return c.choice.graph.terms
	}
	return slices.Concat(c.choice.graph.terms, c.semiJoin.inner.terms)
}

// joinSteps returns the singles joined with earlier and last, the filters before last, and the terms that last serves.
func (c *Candidate) joinSteps(earlier []step, last step) (ir.FromItem, []ir.Expr) {
	sources := listStepSources(slices.Concat(c.choice.singles, earlier))
	return joinSources(append(sources, last.source)), appendNew(tieFiltersToJoins(listFilters(c.listProbedTerms(), sources), earlier[min(1, len(earlier)):]), last.served...)
}

// getDriverBudget returns the number of rows that the driver may read.
func (c *Candidate) getDriverBudget() ir.Expr {
	driver := c.steps[0]
	isSequential := driver.index == nil && driver.served == nil || driver.index != nil && driver.index.Relation.Storage == 0
	if isSequential && len(listFilters(driver.table.terms, []*ir.Source{driver.source})) > len(driver.served) {
		return c.choice.newParameter(scanBudgetParameter)
	}
	return c.choice.newParameter(budgetParameter)
}

// listStageTests returns a test for the driver and for each of steps that can multiply the rows. The work of each is
// bounded if the earlier ones are true.
func (c *Candidate) listStageTests(steps []step) (tests []ir.Expr) {
	for position, s := range steps {
		budget := c.choice.newParameter(budgetParameter)
		if position == 0 {
			budget = c.getDriverBudget()
		}
		// The test also shows that SQLite accepts the hint for an index.
		if position == 0 || !s.findsOneRow() || c.Hints.Indexes[s.source] != nil {
			from, terms := c.joinSteps(steps[:position], s)
			tests = append(tests, hasAtMost(from, terms, budget))
		}
	}
	return tests
}

func (c *Candidate) buildProbe() *ir.Query {
	tests, lastSteps := c.listStageTests(c.steps), slices.Clip(c.dependents)
	for _, semi := range c.choice.semiJoins { // Without a filter, the search ends at its first row.
		if semi != c.semiJoin && semi.steps != nil && !semi.steps[0].isUnique && semi.steps[0].residualKeys == nil && len(semi.inner.terms) > len(semi.steps[0].served) {
			lastSteps = append(lastSteps, semi.steps[0])
		}
	}
	for _, s := range lastSteps {
		from, terms := c.joinSteps(c.steps, s)
		tests = append(tests, hasAtMost(from, terms, c.choice.newParameter(budgetParameter)))
	}
	test := requireAll(tests)
	if c.endsEarly {
		var goalTests, served []ir.Expr
		for _, s := range slices.Concat(c.choice.singles, c.steps) {
			served = append(served, s.served...)
		}
		for _, s := range c.dependents { // The goal tests do not count the rows that these searches read.
			goalTests = append(goalTests, c.buildSampleTest(c.steps, served, s, 16, c.choice.newParameter(sampleBudgetParameter)))
		}
		for _, order := range c.choice.goal.orders {
			goalTests = append(goalTests, c.listGoalTests(order)...)
		}
		test = newConditional(requireAll(goalTests), ir.NewBoolean(true), test)
	}
	return newQuery(nil, nil, test)
}

// listGoalTests returns tests that are true if the first rows in order reach the goal within the budget.
func (c *Candidate) listGoalTests(order []ir.SortKey) (tests []ir.Expr) {
	var key ir.Expr = ir.NewBoolean(true)
	driver, goal := c.steps[0], c.choice.goal
	order = order[:driver.countOrderedKeys(driver.source, order)]
	if end := slices.IndexFunc(order, func(key ir.SortKey) bool {
		return !slices.Equal(ir.GetUsage(key.Expr).FreeSources, []*ir.Source{driver.source}) || !isEvaluable(key.Expr)
	}); end >= 0 { // No rows of the driver tie in the earlier keys.
		order = order[:end]
	}
	if len(order) > 0 {
		key = order[0].Expr
	}
	from, terms := c.joinSteps(nil, driver)
	if c.hasTies { // SQLite sorts all rows that tie with the last one of the result.
		tests = append(tests, c.buildTieTest(from, terms, order))
	}
	from, isMatch := c.traceSteps(from)
	if goal.skipsNulls {
		isMatch = ir.NewLogical(ir.And, isMatch, newTest(key, ir.IsNotNull))
	}
	trace := newQuery(from, terms, newTest(isMatch, ir.IsTrue), key)
	if trace.OrderBy, trace.Limit = order, c.choice.newParameter(budgetParameter); len(c.steps) > 1 || c.choice.semiJoins != nil {
		trace.Limit = c.choice.newParameter(traceBudgetParameter)
	}
	rows := newDerivedSource(trace)
	matches := newQuery(rows, []ir.Expr{rows.NewRef(0)}, rows.NewRef(0))
	if goal.countsKeys {
		matches = newQuery(rows, []ir.Expr{rows.NewRef(0)}, rows.NewRef(0), rows.NewRef(1))
		matches.Select.IsDistinct = true
		rows = newDerivedSource(matches)
		matches = newQuery(rows, nil, rows.NewRef(0))
	}
	return append(tests, selectRow(matches, c.choice.newParameter(lastRowParameter)))
}

// buildTieTest returns the test that the keys of order change within the budget.
func (c *Candidate) buildTieTest(from ir.FromItem, terms []ir.Expr, order []ir.SortKey) ir.Expr {
	var keys []ir.Expr
	for _, key := range order {
		keys = append(keys, key.Expr)
	}
	start := newQuery(from, terms, slices.Clone(keys)...)
	start.OrderBy, start.Limit = order, c.choice.newParameter(budgetParameter)
	rows := newDerivedSource(start)
	for index := range keys {
		keys[index] = rows.NewRef(index)
	}
	groups := newQuery(rows, nil, keys...)
	groups.Select.IsDistinct = true
	return ir.NewLogical(ir.Not, hasAtMost(newDerivedSource(groups), nil, newCount(1)))
}

// traceSteps joins the steps after the driver to from, such that each row that the candidate would read and discard is
// a row of the result. isMatch tells the others.
func (c *Candidate) traceSteps(from ir.FromItem) (_ ir.FromItem, isMatch ir.Expr) {
	sources := listStepSources(append(slices.Clip(c.choice.singles), c.steps[0]))
	tested := slices.Clip(c.steps[0].served)
	var pending []ir.Expr
	addFilters := func() {
		filters := slices.DeleteFunc(listFilters(c.choice.graph.terms, sources), func(term ir.Expr) bool { return slices.Contains(tested, term) })
		pending, tested = append(pending, filters...), append(tested, filters...)
	}
	for _, s := range c.steps[1:] {
		addFilters()
		terms, first := slices.Clone(s.served), s.path.lookups[0]
		if call, isCall := first.term.(*ir.Call); isCall && call.Function.Native != "" && pending != nil {
			// As a term of ON, the condition would be tested only after the search.
			gated, position := *call, 1-slices.Index(call.Arguments, first.key)
			gated.Arguments = slices.Clone(call.Arguments)
			gated.Arguments[position] = newConditional(ir.NewLogical(ir.And, pending...), call.Arguments[position], &ir.Const{Typed: call.Arguments[position].GetType()})
			terms[slices.Index(terms, first.term)], pending = &gated, nil
		}
		from = &ir.Join{Kind: ir.JoinLeft, Left: from, Right: s.source, Condition: ir.NewLogical(ir.And, terms...)}
		sources, tested = append(sources, s.source), append(tested, s.served...)
		if position := slices.IndexFunc(s.path.lookups, func(l lookup) bool { return l.kind != lookupFlag }); position >= 0 {
			pending = append(pending, newTest(s.path.lookups[position].key, ir.IsNotNull))
		}
	}
	addFilters()
	for _, semi := range c.choice.semiJoins {
		pending = append(pending, semi.buildExists())
	}
	return from, ir.NewLogical(ir.And, pending...)
}

// buildTemporaryProbes returns the probe and the precondition of c, whose first temporary index is for last.
func (c *Candidate) buildTemporaryProbes(earlier []step, last step) (probe, precondition *ir.Query) {
	const sampledRowCount, maxRowsPerSearch = 256, 32
	tests := c.listStageTests(earlier)
	for _, source := range c.Hints.Temporary {
		tests = append(tests, hasAtMost(source, nil, c.choice.newParameter(buildBudgetParameter)))
	}
	filters := listFilters(c.choice.graph.terms, listStepSources(slices.Concat(c.choice.singles, earlier)))
	isSelective := c.buildSampleTest(earlier, filters, last, sampledRowCount, newCount(sampledRowCount*maxRowsPerSearch))
	return newQuery(nil, nil, requireAll(tests)), newQuery(nil, nil, ir.NewLogical(ir.Not, isSelective))
}

// buildSampleTest returns the test that last finds at most maxCount rows for the first rows of earlier that meet filters.
func (c *Candidate) buildSampleTest(earlier []step, filters []ir.Expr, last step, sampledRowCount int64, maxCount ir.Expr) ir.Expr {
	var values, terms []ir.Expr
	var calls []*ir.Call
	for _, l := range last.path.lookups {
		if call, isCall := l.term.(*ir.Call); isCall && call.Function.Native != "" {
			copied := *call
			copied.Arguments = slices.Clone(call.Arguments)
			calls, terms, values = append(calls, &copied), append(terms, &copied), append(values, call.Arguments[1-slices.Index(call.Arguments, l.key)])
		} else if l.inputs == nil {
			terms = append(terms, l.term)
		}
	}
	sample := newQuery(joinSources(listStepSources(slices.Concat(c.choice.singles, earlier))), filters, values...)
	sample.Limit = newCount(sampledRowCount)
	rows := newDerivedSource(sample)
	for index, call := range calls {
		call.Arguments[slices.Index(call.Arguments, values[index])] = rows.NewRef(index)
	}
	return hasAtMost(joinSources([]*ir.Source{rows, last.source}), terms, maxCount)
}
