package report

import (
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// newOperation applies the built-in operator with the given name and types.
func newOperation(name string, left, right *types.Type, arguments ...ir.Expr) ir.Expr {
	operator := findOperator(name, left, right)
	if operator == nil {
		refuse("the operator %s for the types %s and %s", name, left, right)
	}
	return &ir.Call{Typed: ir.NewTyped(operator.Result), Function: operator.Function, Operator: operator, Arguments: arguments}
}

// restateRowComparison turns (a, b) <= (x, y) into a < x OR a = x AND b <= y, which is NULL in the same cases.
func restateRowComparison(pairs []*ir.Call) ir.Expr {
	first := pairs[0]
	if len(pairs) == 1 {
		return first
	}
	compare := func(name string) ir.Expr {
		return newOperation(name, first.Operator.Left, first.Operator.Right, first.Arguments...)
	}
	return ir.NewLogical(ir.Or, compare(strings.TrimSuffix(first.Operator.Name, "=")), ir.NewLogical(ir.And, compare("="), restateRowComparison(pairs[1:])))
}
