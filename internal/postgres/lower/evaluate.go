package lower

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// CompileExpression returns a function that computes the only value of statement without SQLite, or nil unless the
// statement is a SELECT of one simple expression. The statement must have no literals, and its Inputs an Environment.
func CompileExpression(statement *ir.Statement) func(*Inputs) (query.Value, error) {
	q := statement.Query
	if q == nil || statement.IsCall || q.Select == nil || len(q.Columns) != 1 || q.With != nil || q.Limit != nil || q.Offset != nil {
		return nil
	}
	if s := q.Select; s.From != nil || s.Where != nil || s.IsGrouped || len(q.ListOutputs()) > 1 {
		return nil
	}
	return compileEvaluation(q.Select.Targets[0])
}

// compileOperands returns nil unless compileEvaluation accepts all of operands.
func compileOperands(operands ...ir.Expr) []binding {
	bindings := make([]binding, len(operands))
	for index, operand := range operands {
		if bindings[index] = compileEvaluation(operand); bindings[index] == nil {
			return nil
		}
	}
	return bindings
}

func compileEvaluation(expression ir.Expr) binding {
	switch node := expression.(type) {
	case *ir.Const, *ir.Parameter:
		return compileBinding(nil, node)
	case *ir.Keyword:
		return compileEvaluation(node.Value)
	case *ir.Cast:
		switch operand := compileEvaluation(node.Operand); {
		case operand == nil || node.Method == ir.CastElements || node.Method == ir.CastDomain:
		case node.Method == ir.CastText:
			target := bindValue(query.NewInteger(int64(node.Type.OID)))
			return bindCall(builtin.CastThroughText, []binding{operand, target}, []*types.Type{node.Operand.GetType().Type.GetBase(), types.ObjectID})
		default:
			return bindCast(node, operand)
		}
	case *ir.Call:
		if operands := compileOperands(node.Arguments...); operands != nil && node.Function.Scalar != nil && !node.PassesArray && node.Function.Volatility != builtin.Volatile {
			return bindCall(node.Function, operands, listTypes(node.Arguments))
		}
	case *ir.Subscript:
		if node.Lower == nil && node.Replacement == nil && node.Array.GetType().Type.GetBase().Element != nil {
			if operands := compileOperands(append([]ir.Expr{node.Array}, node.Upper...)...); operands != nil {
				return bindCall(builtin.GetElement, operands, nil)
			}
		}
	case *ir.Case:
		if node.Operand == nil && node.Else != nil {
			return bindCase(node)
		}
	case *ir.Test:
		return combineValues(compileOperands(node.Operand), func(values []query.Value) bool {
			switch isNull, isTrue := values[0].Kind() == query.KindNull, values[0].Integer() != 0; node.Predicate {
			case ir.IsNull, ir.IsUnknown, ir.IsNotNull, ir.IsNotUnknown:
				return isNull == (node.Predicate == ir.IsNull || node.Predicate == ir.IsUnknown)
			case ir.IsTrue, ir.IsNotTrue:
				return isTrue == (node.Predicate == ir.IsTrue)
			default:
				return (!isNull && !isTrue) == (node.Predicate == ir.IsFalse)
			}
		})
	case *ir.Distinct:
		if node.Equality.Function.Native == "=" {
			collation := node.Equality.Arguments[0].GetType().Type.Collation
			return combineValues(compileOperands(node.Equality.Arguments...), func(values []query.Value) bool {
				if values[0].Kind() == query.KindNull || values[1].Kind() == query.KindNull {
					return values[0].Kind() != values[1].Kind()
				}
				return collation.CompareValues(values[0], values[1]) != 0
			})
		}
	case *ir.Logical:
		if operands := compileOperands(node.Operands...); operands != nil {
			return bindLogical(node.Operator, operands)
		}
	case *ir.Choice:
		if operands := compileOperands(node.Operands...); operands != nil && node.Kind == ir.Coalesce {
			return bindCoalesce(operands)
		}
	}
	return nil
}

// combineValues returns nil if operands is nil.
func combineValues(operands []binding, test func([]query.Value) bool) binding {
	if operands == nil {
		return nil
	}
	return func(inputs *Inputs) (query.Value, error) {
		values, err := appendValues(make([]query.Value, 0, len(operands)), operands, inputs)
		return types.NewBool(err == nil && test(values)), err
	}
}

// bindLogical stops at the first operand that decides the result.
func bindLogical(operator ir.LogicalOperator, operands []binding) binding {
	return func(inputs *Inputs) (query.Value, error) {
		result := types.NewBool(operator == ir.And)
		for _, operand := range operands {
			switch value, err := operand(inputs); {
			case err != nil:
				return value, err
			case value.Kind() == query.KindNull:
				result = value
			case operator == ir.Not:
				return types.NewBool(value.Integer() == 0), nil
			case (value.Integer() != 0) == (operator == ir.Or):
				return value, nil
			}
		}
		return result, nil
	}
}

func bindCoalesce(operands []binding) binding {
	return func(inputs *Inputs) (value query.Value, err error) {
		for index := 0; index < len(operands) && value.Kind() == query.KindNull && err == nil; index++ {
			value, err = operands[index](inputs)
		}
		return value, err
	}
}

// bindCase returns nil unless compileEvaluation accepts all parts of node, which has no operand.
func bindCase(node *ir.Case) binding {
	var parts []ir.Expr
	for _, branch := range node.Branches {
		parts = append(parts, branch.Condition, branch.Result)
	}
	operands := compileOperands(append(parts, node.Else)...)
	if operands == nil {
		return nil
	}
	return func(inputs *Inputs) (query.Value, error) {
		rest := operands
		for ; len(rest) > 1; rest = rest[2:] {
			if condition, err := rest[0](inputs); err != nil {
				return condition, err
			} else if condition.Integer() != 0 {
				return rest[1](inputs)
			}
		}
		return rest[0](inputs)
	}
}
