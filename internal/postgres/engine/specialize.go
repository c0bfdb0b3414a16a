package engine

import (
	"strings"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
)

// SpecializePlan returns the variant of plan for the values of inputs.
func (e *Executor) SpecializePlan(plan boundPlan, inputs *lower.Inputs) boundPlan {
	if !plan.HasVariants() {
		return plan
	}
	inputs.Environment = &e.environment
	if chosen := plan.Specialize(inputs, specializer{e, plan.literals}); chosen != plan.Plan {
		variant := *plan.compiledPlan
		variant.Plan, plan.compiledPlan = chosen, &variant
	}
	return plan
}

// specializer implements lower.Specializer for the running statement.
type specializer struct {
	*Executor
	literals []scan.Literal
}

func (s specializer) Analyze() *ir.Statement {
	context := s.getAnalysisContext()
	context.SQL, context.ParameterTypes, context.Literals = strings.Clone(s.statement.SQL), s.statement.ParameterTypes, s.literals
	node, _ := scan.Parse(context.SQL)
	if explanation := node.GetExplainStmt(); explanation != nil {
		node = explanation.Query
	}
	if !isPlanned(node) {
		return nil
	}
	statement, _ := analyze.AnalyzeStatement(context, node)
	return statement
}

// RunProbe runs sql as a step, so that its prepared statement is cached.
func (s specializer) RunProbe(sql string, parameters []query.Value) (isTrue bool, err error) {
	_, err = s.connection.RunStep(sql, parameters, &rowVisitor{visit: func(row []query.Value) error {
		isTrue = row[0].Integer() != 0
		return nil
	}})
	return isTrue, err
}
