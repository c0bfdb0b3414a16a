package report

import (
	"math"
	"slices"
	"sort"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

var operatorOutcomes = map[string]vector.Outcomes{
	"<": vector.Less, "<=": vector.Less | vector.Equal, "=": vector.Equal,
	"<>": vector.Less | vector.Greater, ">=": vector.Greater | vector.Equal, ">": vector.Greater,
}

func getCollation(expression ir.Expr) types.Collation {
	return expression.GetType().Type.GetBase().Collation
}

// findOperator returns nil if there is none.
func findOperator(name string, left, right *types.Type) *builtin.Operator {
	for _, operator := range builtin.FindOperators(name) {
		if operator.Left == left && operator.Right == right {
			return operator
		}
	}
	return nil
}

// compileComparison returns nil unless call is a comparison that needs no function.
func (p *planner) compileComparison(call *ir.Call) vector.Expression {
	if outcomes := operatorOutcomes[call.Function.Native]; outcomes != 0 {
		left, right := p.compile(call.Arguments[0]), p.compile(call.Arguments[1])
		if !vector.HasFormOf(right, call.Arguments[0].GetType().Type) {
			refuse("the operator %s for %s", call.Function.Native, call.Function)
		}
		return vector.NewComparison(left, outcomes, right, getCollation(call.Arguments[0]))
	}
	if call.Operator == nil || operatorOutcomes[call.Operator.Name] == 0 {
		return nil
	}
	argumentTypes := listTypes(call.Arguments)
	if len(argumentTypes) != 2 || !slices.Contains(optimize.TimeTypes, argumentTypes[0]) || !slices.Contains(optimize.TimeTypes, argumentTypes[1]) {
		return nil
	}
	operands := p.compileList(call.Arguments)
	for index, operand := range operands {
		if bound, isKnown := p.findValue(operands[1-index]); isKnown && bound.Kind() != query.KindNull {
			if comparison := p.restateTimeComparison(call, index, operand, bound); comparison != nil {
				return comparison
			}
		}
	}
	return vector.NewCall(call.Function, types.Bool, operands, argumentTypes)
}

// restateTimeComparison takes an inequality of two different types of times, whose argument at index is operand and whose
// other one is bound. It returns one with a constant of operand's type, at which the function's result changes, or nil.
func (p *planner) restateTimeComparison(call *ir.Call, index int, operand vector.Expression, bound query.Value) vector.Expression {
	outcomes, argumentTypes := operatorOutcomes[call.Operator.Name], listTypes(call.Arguments)
	if index == 1 {
		outcomes = outcomes.Commute()
	}
	switch {
	case outcomes == outcomes.Commute() || argumentTypes[index] == types.Timestamp && argumentTypes[1-index] == types.Timestamptz:
		return nil // Local times do not ascend with the instants around a change of the offset.
	case argumentTypes[index] != types.Date:
		cast := builtin.FindCast(argumentTypes[1-index], argumentTypes[index]).Function
		converted, err := cast.Evaluate(&builtin.Call{Environment: p.Environment}, []query.Value{bound})
		if err != nil {
			return nil
		}
		return vector.NewComparison(operand, outcomes, vector.NewConstant(argumentTypes[index], converted), types.CollationBinary)
	}
	holdsForLateDates, arguments := outcomes&vector.Greater != 0, []query.Value{bound, bound}
	firstLateDate := math.MinInt32 + int64(sort.Search(1<<32, func(offset int) bool {
		arguments[index] = query.NewInteger(math.MinInt32 + int64(offset))
		return checkResult(call.Function.Evaluate(&builtin.Call{Environment: p.Environment}, arguments)).Integer() != 0 == holdsForLateDates
	}))
	if outcomes = vector.Less; holdsForLateDates {
		outcomes = vector.Greater | vector.Equal
	}
	return vector.NewComparison(operand, outcomes, newConstant(types.Date, firstLateDate), types.CollationBinary)
}

// listConstantElements returns nil unless array is a constant with at least one element.
func (p *planner) listConstantElements(array ir.Expr) (elements []query.Value) {
	if list, isList := array.(*ir.Array); isList && !list.IsNested {
		for _, element := range list.Elements {
			if constant, isConstant := ir.StripRelabeling(element).(*ir.Const); isConstant && !constant.IsDeferred {
				elements = append(elements, constant.Value) // A long list of these does not count toward maxNodeCount.
			}
		}
		if len(elements) == len(list.Elements) {
			return elements
		}
	}
	elements = nil
	if value, isKnown := p.findValue(p.compile(array)); isKnown && value.Kind() != query.KindNull {
		decoded := types.DecodeArray(value)
		for _, element := range decoded.IterateElements() {
			elements = append(elements, element)
		}
	}
	return elements
}

func (p *planner) compileQuantified(node *ir.Quantified) vector.Expression {
	left, function := node.Comparison.Arguments[0], node.Comparison.Function
	t := left.GetType().Type
	if isMembership := function.Native == "=" && !node.IsAll || function.Native == "<>" && node.IsAll; isMembership && vector.IsKeyType(t) {
		if elements := p.listConstantElements(node.Array); elements != nil {
			test := p.execution.NewMembership(p.compile(left), t, elements)
			if node.IsAll {
				return vector.NewNot(test)
			}
			return test
		}
	}
	helper := builtin.MatchAny
	if node.IsAll {
		helper = builtin.MatchAll
	}
	return p.compileCall(helper, types.Bool, left, node.Array, newIntegerNode(types.ObjectID, int64(function.OID)))
}
