package lower

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/joinplan"
	"quorate/internal/query"
)

// The budgets of the probes, in rows. Beyond the last, SQLite's own plan is rarely much worse than the best.
const (
	budgetGrowth = 4
	lastBudget   = 1 << 18
	// From firstTemporaryBudget on, a temporary index competes if a join would otherwise take quadratic time.
	firstTemporaryBudget, lastTemporaryBudget = 1 << 12, 1 << 36
)

var joinplanDialect = joinplan.Dialect{SplitCondition: splitCondition, IsBindable: isBindable}

// decisions has, for each joinplan.Choice, 1 + the index of its candidate, or 0 to let SQLite plan.
type decisions [joinplan.MaxChoiceCount]uint8

// choice is a compiled joinplan.Choice.
type choice struct {
	probes []Step
	// precondition, if set, belongs to the last probe.
	precondition *Step
	// counts holds the limit and the offset.
	counts []binding
}

// planChoices applies the decided candidates, or else compiles the probes.
func planChoices(p *planner, decided decisions) {
	for index, c := range joinplan.ListChoices(p.statement, joinplanDialect) {
		if decided == (decisions{}) {
			p.plan.choices = append(p.plan.choices, compileChoice(p, c))
		} else if decided[index] > 0 {
			candidate := c.Candidates[decided[index]-1]
			candidate.Apply()
			p.hints.Add(candidate.Hints)
		}
	}
}

func compileChoice(p *planner, c *joinplan.Choice) (compiled choice) {
	// A literal that only a probe binds must stay pinned.
	isLiteralBound := make([]bool, len(p.isLiteralBound))
	compileProbe := func(probe *ir.Query, hints joinplan.Hints) Step {
		hints.Temporary = nil
		own := &planner{plan: &Plan{}, statement: &ir.Statement{Query: probe, Database: p.statement.Database, TextBytes: p.statement.TextBytes}, isLiteralBound: isLiteralBound, hints: hints, renderedBytes: p.renderedBytes}
		r := own.newRenderer()
		sql := renderQuery(r, probe, queryOptions{isOutermost: true})
		p.renderedBytes = own.renderedBytes
		return r.newStep(sql, OutputNone, false)
	}
	for _, candidate := range c.Candidates {
		if compiled.probes = append(compiled.probes, compileProbe(candidate.Probe, candidate.Hints)); candidate.Precondition != nil {
			compiled.precondition = new(compileProbe(candidate.Precondition, candidate.Hints))
		}
	}
	for _, count := range []ir.Expr{c.Limit, c.Offset} {
		if count != nil {
			compiled.counts = append(compiled.counts, compileBinding(nil, count))
		}
	}
	return compiled
}

// decide returns an element of decisions.
func (c *choice) decide(inputs *Inputs, host Specializer) (uint8, error) {
	const maxGoalRowCount = 1 << 24
	counts, err := appendValues(nil, c.counts, inputs)
	goalRowCount := int64(0)
	for _, count := range counts {
		goalRowCount += min(max(count.Integer(), 0), maxGoalRowCount)
	}
	if err != nil || len(counts) > 0 && counts[0].Kind() == query.KindNull {
		return 0, err
	}
	own, probes := *inputs, c.probes
	var arguments []query.Value
	runProbe := func(probe *Step) (isTrue bool) {
		if arguments, err = probe.Bind(arguments[:0], &own); err == nil {
			isTrue, err = host.RunProbe(probe.SQL, arguments)
		}
		return isTrue && err == nil
	}
	precondition, budget := c.precondition, joinplan.GetFirstBudget(goalRowCount)
	if precondition != nil {
		probes = probes[:len(probes)-1]
	}
	for limit := max(lastBudget, budget*budgetGrowth); budget/budgetGrowth < limit; budget *= budgetGrowth {
		own.Parameters = joinplan.AppendBudget(slices.Clip(inputs.Parameters), budget, goalRowCount)
		if precondition != nil && budget >= firstTemporaryBudget {
			if runProbe(precondition) {
				probes, limit = c.probes, lastTemporaryBudget
			}
			precondition = nil
		}
		for index := 0; index < len(probes) && err == nil; index++ {
			if runProbe(&probes[index]) {
				return uint8(1 + index), nil
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// formatIndexHint returns the clause that follows the alias of source, or "".
func (p *planner) formatIndexHint(source *ir.Source) string {
	switch index := p.hints.Indexes[source]; {
	case index == nil || ir.Contains(index.Predicate, canFail): // renderFilter may hide such a predicate from SQLite.
		return ""
	case index.Relation.Storage == 0:
		return " NOT INDEXED"
	default:
		return " INDEXED BY " + index.Relation.GetSource()
	}
}
