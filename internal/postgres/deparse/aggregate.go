package deparse

import "quorate/internal/postgres/ir"

func (p *printer) printAggregate(e *ir.Aggregate) {
	p.printFunctionName(e.Function)
	p.write("(")
	p.writeIf(e.IsDistinct, "DISTINCT ")
	p.writeIf(len(e.Arguments) == 0 && e.Function.Name == "count", "*")
	if p.printFunctionArguments(false, e.Arguments); len(e.OrderBy) > 0 {
		p.write(map[bool]string{false: " ORDER BY ", true: ") WITHIN GROUP (ORDER BY "}[e.IsWithinGroup])
		p.printSortKeys(e.OrderBy, p.printKey)
	}
	if p.write(")"); e.Filter != nil {
		p.write(" FILTER (WHERE ")
		p.printExpression(e.Filter, false)
		p.write(")")
	}
	if e.Window != nil {
		p.printWindow(e.Window)
	}
}

func (p *printer) printWindow(window *ir.Window) {
	p.write(" OVER (")
	start := len(p.output)
	startClause := func(keyword string) {
		p.writeIf(len(p.output) > start, " ")
		p.write(keyword)
	}
	if len(window.PartitionBy) > 0 {
		startClause("PARTITION BY ")
		printList(p, window.PartitionBy, ", ", p.printKey)
	}
	if len(window.OrderBy) > 0 {
		startClause("ORDER BY ")
		p.printSortKeys(window.OrderBy, p.printKey)
	}
	if frame := window.Frame; frame != nil {
		startClause(frame.Unit + " BETWEEN ")
		printList(p, []ir.FrameBound{frame.Start, frame.End}, " AND ", func(bound ir.FrameBound) {
			if bound.Offset != nil {
				p.printExpression(bound.Offset, false)
				p.write(" ")
			}
			p.write(bound.Kind)
		})
		p.writeIf(frame.Exclusion != "", " EXCLUDE "+frame.Exclusion)
	}
	p.write(")")
}

// printKey prints an element of GROUP BY, ORDER BY or PARTITION BY, where a bare integer would name a target.
func (p *printer) printKey(key ir.Expr) {
	switch e := key.(type) {
	case *ir.Const:
		p.printConstant(e, false)
		p.write("::")
		p.writeType(e.Typed)
	case *ir.Call, *ir.Aggregate:
		call, isCall := e.(*ir.Call)
		isEnclosed := p.IsPretty || !isCall || call.Operator == nil
		p.writeIf(isEnclosed, "(")
		p.printExpression(key, true)
		p.writeIf(isEnclosed, ")")
	default:
		p.printExpression(key, true)
	}
}

func (p *printer) printSortKeys(keys []ir.SortKey, printKey func(ir.Expr)) {
	printList(p, keys, ", ", func(key ir.SortKey) {
		printKey(key.Expr)
		p.write(FormatOrder(key.IsDescending, key.HasNullsFirst))
	})
}

// FormatOrder returns the options that follow a sort key, without the default ones.
func FormatOrder(isDescending, hasNullsFirst bool) string {
	switch {
	case isDescending && hasNullsFirst:
		return " DESC"
	case isDescending:
		return " DESC NULLS LAST"
	case hasNullsFirst:
		return " NULLS FIRST"
	}
	return ""
}
