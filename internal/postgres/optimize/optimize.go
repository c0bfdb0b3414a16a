package optimize

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
)

// Oracle returns the value of a guard, or false if that is not known. Rewrite presents the guards of a statement in
// the same order each time.
type Oracle func(guard ir.Expr) (value query.Value, isKnown bool)

// block is a SELECT, or the search of an UPDATE or a DELETE.
type block struct {
	from []ir.FromItem
	// sources holds those of from.
	sources []*ir.Source
	where   *ir.Expr
	// isLimited says that the first rows may suffice.
	isLimited bool
}

// Rewrite changes statement in place.
func Rewrite(statement *ir.Statement, oracle Oracle) {
	var blocks []block
	isListed := map[*ir.Select]bool{} // Several expressions can share a subquery.
	ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) {
		if s := q.Select; s != nil && s.From != nil && !isListed[s] {
			isListed[s] = true
			blocks = append(blocks, block{s.From, ir.ListSources(s.From...), &s.Where, q.Limit != nil})
		}
	}, VisitWrite: func(write *ir.Write) {
		if write.Verb == ir.Update || write.Verb == ir.Delete {
			from := append([]ir.FromItem{write.Target}, write.From...)
			blocks = append(blocks, block{from: from, sources: ir.ListSources(from...), where: &write.Where})
		}
	}}.WalkStatement(statement)
	for _, b := range blocks { // No guard may depend on the value of another, so these are all presented first.
		b.simplifyConditions(oracle)
	}
	for _, b := range blocks {
		b.hoistAntiJoins()
	}
	for _, b := range slices.Backward(blocks) { // A block passes restrictions to its subqueries.
		for _, item := range b.from {
			reduceOuterJoins(item, listRejectedSources(*b.where))
		}
		b.visitSources(distributeRestrictions)
	}
	for _, b := range blocks {
		b.visitSources(removeUnusableIndexes)
		b.chooseSemiJoins()
	}
}

// visitSources calls visit with the conditions that the rows of each source must meet to affect the result. slot is a
// condition that may restrict the source.
func (b *block) visitSources(visit func(source *ir.Source, terms []ir.Expr, slot *ir.Expr)) {
	var visitItem func(item ir.FromItem, terms []ir.Expr, slot *ir.Expr)
	visitItem = func(item ir.FromItem, terms []ir.Expr, slot *ir.Expr) {
		join, isJoin := item.(*ir.Join)
		if !isJoin {
			visit(item.(*ir.Source), terms, slot)
			return
		}
		all := slices.Concat(terms, ir.SplitConjunction(join.Condition))
		switch join.Kind {
		case ir.JoinInner:
			visitItem(join.Left, all, &join.Condition)
			visitItem(join.Right, all, &join.Condition)
		case ir.JoinLeft:
			visitItem(join.Left, terms, slot)
			visitItem(join.Right, all, &join.Condition)
		case ir.JoinRight:
			visitItem(join.Left, all, &join.Condition)
			visitItem(join.Right, terms, slot)
		default:
			visitItem(join.Left, nil, new(ir.Expr))
			visitItem(join.Right, nil, new(ir.Expr))
		}
	}
	terms := ir.SplitConjunction(*b.where)
	for _, item := range b.from {
		visitItem(item, terms, b.where)
	}
}

func addTerm(slot *ir.Expr, term ir.Expr) {
	*slot = ir.NewLogical(ir.And, append(ir.SplitConjunction(*slot), term)...)
}

// replaceOperand returns a copy of term, a *Call or a *Quantified, with another argument at index.
func replaceOperand(term ir.Expr, index int, operand ir.Expr) ir.Expr {
	if list, isList := term.(*ir.Quantified); isList {
		copied := *list
		copied.Comparison = replaceOperand(list.Comparison, index, operand).(*ir.Call)
		return &copied
	}
	copied := *term.(*ir.Call)
	copied.Arguments = slices.Clone(copied.Arguments)
	copied.Arguments[index] = operand
	return &copied
}

// isConstant reports whether expression has one value for the whole statement that needs no table to compute.
func isConstant(expression ir.Expr) bool {
	return !ir.Contains(expression, func(operand ir.Expr) bool {
		switch node := operand.(type) {
		case *ir.Call:
			return node.Function.Volatility == builtin.Volatile || node.Function.IsRoutine()
		case *ir.Const, *ir.Parameter, *ir.Cast, *ir.Test, *ir.Logical, *ir.Array, *ir.Choice, *ir.Keyword, *ir.Distinct:
			return false
		}
		return true
	})
}

// findRestrictedColumn returns the column that term compares natively with constants, and its index among the arguments.
func findRestrictedColumn(term ir.Expr) (column *ir.ColumnRef, index int) {
	switch node := term.(type) {
	case *ir.Call:
		for index := 0; index < 2 && node.Function.Native != ""; index++ {
			if column := asKey(node.Arguments[index]); column != nil && isConstant(node.Arguments[1-index]) {
				return column, index
			}
		}
	case *ir.Quantified:
		if column := asKey(node.Comparison.Arguments[0]); column != nil && !node.IsAll && node.Comparison.Function.Native == "=" && isConstant(node.Array) {
			return column, 0
		}
	}
	return nil, 0
}

// asKey returns the column that operand is, unless a cast gives its values another order, as from citext to text.
func asKey(operand ir.Expr) *ir.ColumnRef {
	if column := ir.AsColumn(operand); column != nil && column.Type.Collation == operand.GetType().Type.Collation {
		return column
	}
	return nil
}

func isSameColumn(left, right *ir.ColumnRef) bool {
	return left != nil && right != nil && left.Source == right.Source && left.Index == right.Index
}
