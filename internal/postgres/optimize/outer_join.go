package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// listRejectedSources returns the sources for which condition, which may be nil, is not true in a row of nulls.
func listRejectedSources(condition ir.Expr) (sources []*ir.Source) {
	switch node := condition.(type) {
	case *ir.Logical:
		if node.Operator == ir.Not {
			break
		}
		for index, operand := range node.Operands {
			if own := listRejectedSources(operand); node.Operator == ir.And || index == 0 {
				sources = append(sources, own...)
			} else {
				sources = slices.DeleteFunc(sources, func(source *ir.Source) bool { return !slices.Contains(own, source) })
			}
		}
		return sources
	case *ir.Test:
		if node.Predicate == ir.IsNotNull || node.Predicate == ir.IsTrue || node.Predicate == ir.IsFalse {
			return listNullingSources(node.Operand)
		}
	case *ir.Quantified:
		if !node.IsAll {
			return listNullingSources(node.Comparison)
		}
	case *ir.Subquery:
		if node.Kind == ir.SubqueryAny {
			return listRejectedSources(node.Condition)
		}
	}
	return listNullingSources(condition)
}

// listNullingSources returns the sources for which expression is null in a row of nulls.
func listNullingSources(expression ir.Expr) (sources []*ir.Source) {
	switch node := expression.(type) {
	case *ir.ColumnRef:
		return []*ir.Source{node.Source}
	case *ir.Cast:
		return listNullingSources(node.Operand)
	case *ir.Logical:
		if node.Operator == ir.Not {
			return listNullingSources(node.Operands[0])
		}
	case *ir.Call:
		for index := 0; index < len(node.Arguments) && node.Function.IsStrict; index++ {
			sources = append(sources, listNullingSources(node.Arguments[index])...)
		}
	}
	return sources
}

// reduceOuterJoins receives the sources whose nulls a later condition rejects.
func reduceOuterJoins(item ir.FromItem, rejected []*ir.Source) {
	join, isJoin := item.(*ir.Join)
	if !isJoin {
		return
	}
	isRejected := func(side ir.FromItem) bool {
		return slices.ContainsFunc(ir.ListSources(side), func(source *ir.Source) bool { return slices.Contains(rejected, source) })
	}
	keepsLeft := (join.Kind == ir.JoinLeft || join.Kind == ir.JoinFull) && !isRejected(join.Right)
	keepsRight := (join.Kind == ir.JoinRight || join.Kind == ir.JoinFull) && !isRejected(join.Left)
	own := listRejectedSources(join.Condition)
	left, right := slices.Concat(rejected, own), slices.Concat(rejected, own)
	switch {
	case keepsLeft && keepsRight:
		left, right = nil, nil
	case keepsLeft:
		join.Kind, left = ir.JoinLeft, rejected
	case keepsRight:
		join.Kind, right = ir.JoinRight, rejected
	default:
		join.Kind = ir.JoinInner
	}
	reduceOuterJoins(join.Left, left)
	reduceOuterJoins(join.Right, right)
}
