package ir

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/types"
)

// NewBoolean returns the constant true or false.
func NewBoolean(isTrue bool) *Const {
	return &Const{Typed: NewTyped(types.Bool), Value: types.NewBool(isTrue), Text: strconv.FormatBool(isTrue)}
}

// NewLogical returns a single operand of AND or OR as it is.
func NewLogical(operator LogicalOperator, operands ...Expr) Expr {
	switch {
	case len(operands) == 0:
		return NewBoolean(operator == And)
	case len(operands) == 1 && operator != Not:
		return operands[0]
	}
	return &Logical{Typed: NewTyped(types.Bool), Operator: operator, Operands: operands}
}

// SplitConjunction returns the operands of nested ANDs. condition may be nil.
func SplitConjunction(condition Expr) (terms []Expr) {
	logical, isLogical := condition.(*Logical)
	switch {
	case condition == nil:
		return nil
	case !isLogical || logical.Operator != And:
		return []Expr{condition}
	}
	for _, operand := range logical.Operands {
		terms = append(terms, SplitConjunction(operand)...)
	}
	return terms
}

// IsImplied reports whether the conjunction terms has required, an alternative of it, or a comparison that proves it.
func IsImplied(required Expr, terms []Expr) bool {
	switch node := required.(type) {
	case *Logical:
		if node.Operator == Or && slices.ContainsFunc(node.Operands, func(alternative Expr) bool { return IsImplied(alternative, terms) }) {
			return true
		}
	case *Test:
		if node.Predicate == IsNotNull && slices.ContainsFunc(terms, func(term Expr) bool {
			call, isCall := term.(*Call)
			return isCall && call.Function.IsStrict && slices.ContainsFunc(call.Arguments, func(argument Expr) bool { return Equal(StripRelabeling(argument), StripRelabeling(node.Operand)) })
		}) {
			return true
		}
	}
	return slices.ContainsFunc(terms, func(term Expr) bool { return Equal(SimplifyBoolean(term), SimplifyBoolean(required)) })
}

// SimplifyBoolean turns a comparison with true or false into its other operand, or the negation of that.
func SimplifyBoolean(term Expr) Expr {
	call, isCall := term.(*Call)
	if !isCall || call.Function.Native != "=" {
		return term
	}
	constant, isConstant := call.Arguments[1].(*Const)
	if !isConstant || constant.Type != types.Bool || constant.IsNull() {
		return term
	}
	if constant.Pin(); constant.Value.Integer() == 0 {
		return NewLogical(Not, call.Arguments[0])
	}
	return call.Arguments[0]
}
