package procedural

import (
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/query"
)

// specializer implements lower.Specializer for a site.
type specializer struct {
	frame *frame
	site  *site
	sql   string
	stack variableStack
}

// specializeSite returns the variant of the plan of s for parameters.
func (f *frame) specializeSite(s *site, sql string, stack variableStack, parameters []query.Value) *lower.Plan {
	if s.conversion == nil || !s.plan.HasVariants() {
		return s.plan
	}
	inputs := &lower.Inputs{Context: f.runner.getValues(), Environment: f.runner.Host.GetEnvironment(), Parameters: parameters}
	return s.plan.Specialize(inputs, specializer{f, s, sql, stack})
}

func (s specializer) Analyze() *ir.Statement {
	node, err := s.frame.parseFragment(s.sql)
	if err != nil {
		return nil
	}
	analyzed, _ := s.frame.analyzeSite(&site{node: node}, s.stack, *s.site.conversion)
	return analyzed
}

func (s specializer) RunProbe(sql string, parameters []query.Value) (isTrue bool, err error) {
	r := s.frame.runner
	_, err = r.Host.RunSQL(sql, parameters, r.nestedDepth > 0, func(row []query.Value) error {
		isTrue = row[0].Integer() != 0
		return nil
	})
	return isTrue, err
}
