package lower

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// addChecks returns write with its checks as part of the first value of RETURNING, which sees the row as it is stored.
func addChecks(write *ir.Write) *ir.Write {
	if write.Checks == nil {
		return write
	}
	checked, text := *write, ir.NewTyped(types.Text)
	if checked.Returning = slices.Clone(write.Returning); write.Returning == nil {
		checked.Returning = []ir.Expr{trueConstant}
	}
	value := checked.Returning[0]
	guard := &ir.Case{Typed: value.GetType(), Else: value}
	if write.Verb == ir.Merge {
		checked.ActionName = cmp.Or(write.ActionName, &ir.Placeholder{Typed: text})
		guard.Branches = []ir.Branch{{Condition: newComparison("=", checked.ActionName, newText("DELETE")), Result: value}}
	}
	for _, check := range write.Checks {
		code, message := "44000", fmt.Sprintf(`new row violates check option for view "%s"`, check.Relation.Name)
		if check.Relation.Bound != nil {
			code, message = string(sqlstate.CheckViolation), fmt.Sprintf(`new row for relation "%s" violates partition constraint`, check.Relation.Name)
		}
		guard.Branches = append(guard.Branches, ir.Branch{
			Condition: &ir.Test{Typed: trueConstant.Typed, Operand: check.Condition, Predicate: ir.IsNotTrue},
			Result:    &ir.Call{Typed: guard.Typed, Function: builtin.Raise, Arguments: []ir.Expr{newText(code), newText(message)}},
		})
	}
	checked.Returning[0], checked.Checks = guard, nil
	return &checked
}

// getMainOutput returns the output of the step that computes RETURNING of the main write.
func (p *planner) getMainOutput() Output {
	if p.plan.ReturnsRows {
		return OutputResult
	}
	return OutputNone
}
