package engine

import (
	"quorate/internal/postgres/lower"
)

// SpecializePlan returns the variant of plan for the values of inputs.
func (e *Executor) SpecializePlan(plan boundPlan, _ *lower.Inputs) boundPlan { return plan }
