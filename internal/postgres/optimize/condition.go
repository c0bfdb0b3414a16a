package optimize

import (
	"slices"

	"quorate/internal/postgres/types"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
)

// simplifier rewrites conditions in which NULL is equivalent to false.
type simplifier struct {
	oracle Oracle
	// predicates holds the terms of partial indexes, which must keep their form.
	predicates []ir.Expr
}

func (b *block) simplifyConditions(oracle Oracle) {
	s := simplifier{oracle: oracle}
	for _, source := range b.sources {
		for _, index := range source.Indexes {
			s.predicates = append(s.predicates, ir.SplitConjunction(index.Predicate)...)
		}
	}
	var proven []func()
	if s.predicates != nil {
		b.visitSources(func(source *ir.Source, terms []ir.Expr, slot *ir.Expr) {
			for _, term := range listProvenPredicates(source, terms, oracle) {
				proven = append(proven, func() { addTerm(slot, term) })
			}
		})
	}
	s.simplifyTerms(b.where)
	var simplifyJoins func(item ir.FromItem)
	simplifyJoins = func(item ir.FromItem) {
		if join, isJoin := item.(*ir.Join); isJoin {
			s.simplifyTerms(&join.Condition)
			simplifyJoins(join.Left)
			simplifyJoins(join.Right)
		}
	}
	for _, item := range b.from {
		simplifyJoins(item)
	}
	for _, add := range proven {
		add()
	}
}

func (s simplifier) simplifyTerms(slot *ir.Expr) {
	if *slot == nil {
		return
	}
	terms, isChanged := ir.SplitConjunction(*slot), false
	for index, term := range terms {
		if !isConstant(term) { // Its value would not change the plan.
			terms[index] = s.simplify(term)
			isChanged = isChanged || terms[index] != term
		}
	}
	if isChanged {
		*slot = combineTerms(ir.And, terms)
	}
}

var trueTerm, falseTerm = ir.NewBoolean(true), ir.NewBoolean(false)

// IsTrue reports whether Rewrite has simplified term to true.
func IsTrue(term ir.Expr) bool { return term == trueTerm }

func combineTerms(operator ir.LogicalOperator, terms []ir.Expr) ir.Expr {
	var neutral, decisive ir.Expr = trueTerm, falseTerm
	if operator == ir.Or {
		neutral, decisive = decisive, neutral
	}
	if terms = slices.DeleteFunc(terms, func(term ir.Expr) bool { return term == neutral }); len(terms) == 0 {
		return neutral
	} else if slices.Contains(terms, decisive) {
		return decisive
	}
	return ir.NewLogical(operator, terms...)
}

// decide returns trueTerm or falseTerm if the value of the guard condition is known, and else condition.
func (s simplifier) decide(condition ir.Expr) ir.Expr {
	var value query.Value
	isKnown := true
	if constant, isLiteral := condition.(*ir.Const); isLiteral && constant.Literal == nil {
		value = constant.Value
	} else {
		value, isKnown = s.oracle(condition)
	}
	switch {
	case !isKnown:
		return condition
	case value.Integer() != 0:
		return trueTerm
	}
	return falseTerm
}

// simplify presents the guards of all operands, also of those that it discards.
func (s simplifier) simplify(term ir.Expr) ir.Expr {
	if isConstant(term) {
		return s.decide(term)
	}
	if slices.ContainsFunc(s.predicates, func(predicate ir.Expr) bool { return ir.Equal(term, predicate) }) {
		return term
	}
	switch node := term.(type) {
	case *ir.Logical:
		if node.Operator == ir.Not {
			return s.simplifyNegation(term, node.Operands[0])
		}
		operands := make([]ir.Expr, len(node.Operands))
		for index, operand := range node.Operands {
			operands[index] = s.simplify(operand)
		}
		if !slices.Equal(operands, node.Operands) {
			return combineTerms(node.Operator, operands)
		}
	case *ir.Test:
		if node.Predicate == ir.IsTrue && ir.AsColumn(node.Operand) == nil {
			return s.simplify(node.Operand)
		}
	case *ir.Case:
		return s.simplifyCase(node)
	case *ir.Call:
		if operand := ir.SimplifyBoolean(node); operand != term && ir.AsColumn(node.Arguments[0]) == nil {
			return s.simplify(operand)
		}
		return s.simplifyDefault(node)
	}
	return term
}

// simplifyNegation takes NOT operand as term.
func (s simplifier) simplifyNegation(term, operand ir.Expr) ir.Expr {
	switch node := operand.(type) {
	case *ir.Logical:
		if node.Operator == ir.Not {
			return s.simplify(node.Operands[0])
		}
		if node.Operator == ir.Or {
			operands := make([]ir.Expr, len(node.Operands))
			for index, alternative := range node.Operands {
				operands[index] = s.simplify(ir.NewLogical(ir.Not, alternative))
			}
			return combineTerms(ir.And, operands)
		}
	case *ir.Test:
		if node.Predicate == ir.IsNotNull {
			return &ir.Test{Typed: node.Typed, Operand: node.Operand, Predicate: ir.IsNull}
		}
	case *ir.Call:
		if node.Operator != nil && node.Function.Native != "" && node.Function.Native != "=" {
			if negation := NewComparison(negatedOperators[node.Function.Native], node.Operator.Left, node.Operator.Right, node.Arguments...); negation != nil {
				return negation
			}
		}
	}
	return term
}

var negatedOperators = map[string]string{"<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}

// NewComparison returns nil unless an operator with the given name and types compares natively.
func NewComparison(name string, left, right *types.Type, arguments ...ir.Expr) *ir.Call {
	for _, operator := range builtin.FindOperators(name) {
		if operator.Left == left && operator.Right == right && operator.Function.Native == name {
			return &ir.Call{Typed: trueTerm.Typed, Function: operator.Function, Operator: operator, Arguments: arguments}
		}
	}
	return nil
}

// simplifyCase selects a branch if the conditions up to that are guards.
func (s simplifier) simplifyCase(node *ir.Case) ir.Expr {
	if node.Operand != nil || slices.ContainsFunc(node.Branches, func(branch ir.Branch) bool { return !isConstant(branch.Condition) }) {
		return node
	}
	result := s.simplify(node.Else)
	for _, branch := range slices.Backward(node.Branches) {
		if condition, value := s.decide(branch.Condition), s.simplify(branch.Result); condition == trueTerm {
			result = value
		} else if condition != falseTerm {
			result = node
		}
	}
	return result
}

// simplifyDefault turns column = COALESCE(value, other) into column = value if value is not null.
func (s simplifier) simplifyDefault(call *ir.Call) ir.Expr {
	if call.Function.Native == "" || ir.AsColumn(call.Arguments[0]) == nil {
		return call
	}
	choice, isChoice := ir.StripRelabeling(call.Arguments[1]).(*ir.Choice)
	if !isChoice || choice.Kind != ir.Coalesce || isConstant(choice) || !isConstant(choice.Operands[0]) ||
		s.decide(&ir.Test{Typed: trueTerm.Typed, Operand: choice.Operands[0], Predicate: ir.IsNotNull}) != trueTerm {
		return call
	}
	return replaceOperand(call, 1, &ir.Cast{Typed: call.Arguments[1].GetType(), Operand: choice.Operands[0], Method: ir.CastRelabel})
}
