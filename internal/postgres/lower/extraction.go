package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// extractionNames lists the functions that return a part of a jsonb, and never fail.
var extractionNames = []string{"jsonb_object_field", "jsonb_object_field_text", "jsonb_array_element", "jsonb_array_element_text"}

// compileExtraction returns nil unless expression selects an element or a member of a parameter by other parameters and
// constants. Binding only that part keeps a loop of a routine from copying the whole array or document in each pass.
func compileExtraction(p *planner, expression ir.Expr) binding {
	var function *builtin.Function
	var operands []ir.Expr
	switch node := expression.(type) {
	case *ir.Subscript:
		if node.Lower == nil && node.Replacement == nil && node.Array.GetType().Type.GetBase().Element != nil {
			function, operands = builtin.GetElement, append([]ir.Expr{node.Array}, node.Upper...)
		}
	case *ir.Call:
		if node.Function.OID < types.FirstUserOID && slices.Contains(extractionNames, node.Function.Name) {
			function, operands = node.Function, node.Arguments
		}
	}
	if function == nil || slices.ContainsFunc(operands[1:], func(operand ir.Expr) bool { return !isConstantOrParameter(operand) }) {
		return nil
	}
	container := compileExtraction(p, operands[0])
	if parameter, isParameter := operands[0].(*ir.Parameter); isParameter {
		container = compileBinding(p, parameter)
	}
	if container == nil {
		return nil
	}
	return bindCall(function, append([]binding{container}, compileBindings(p, operands[1:])...), nil)
}

func isConstantOrParameter(expression ir.Expr) bool {
	switch expression.(type) {
	case *ir.Const, *ir.Parameter:
		return true
	}
	return false
}
