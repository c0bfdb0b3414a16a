package deparse

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// printExpression prints an expression in a position that delimits it.
func (p *printer) printExpression(expression ir.Expr, showsImplicitCasts bool) {
	switch e := expression.(type) {
	case *ir.Const:
		p.printConstant(e, true)
	case *ir.ColumnRef:
		p.printColumn(e)
	case *ir.Call:
		p.printCall(e)
	case *ir.Keyword:
		p.write(e.Name)
	case *ir.Cast:
		p.printCast(e, showsImplicitCasts)
	case *ir.Logical:
		p.printParenthesized(func() {
			p.writeIf(e.Operator == ir.Not, "NOT ")
			printList(p, e.Operands, " "+string(e.Operator)+" ", func(operand ir.Expr) { p.printOperand(operand, e, false) })
		})
	case *ir.Test:
		p.printParenthesized(func() {
			p.printOperand(e.Operand, e, true)
			p.write(" ", string(e.Predicate))
		})
	case *ir.Distinct:
		p.printParenthesized(func() {
			printList(p, e.Equality.Arguments, " IS DISTINCT FROM ", func(operand ir.Expr) { p.printOperand(operand, e, true) })
		})
	case *ir.NullIf:
		p.printArguments("NULLIF(", e.Equality.Arguments, ")")
	case *ir.Choice:
		p.printArguments(string(e.Kind)+"(", e.Operands, ")")
	case *ir.Case:
		p.printCase(e)
	case *ir.Quantified:
		p.printParenthesized(func() {
			p.printOperand(e.Comparison.Arguments[0], e, true)
			p.write(" ", p.formatOperator(e.Comparison.Operator), map[bool]string{false: " ANY (", true: " ALL ("}[e.IsAll])
			p.printOperand(e.Array, e, !p.IsStored)
			p.write(")")
		})
	case *ir.Array:
		if p.printArguments("ARRAY[", e.Elements, "]"); len(e.Elements) == 0 {
			p.write("::")
			p.writeType(e.Typed)
		}
	case *ir.Row:
		p.printRow(e)
	case *ir.RowComparison:
		p.printRowComparison(e.Pairs)
	case *ir.Field:
		p.printField(e)
	case *ir.Subscript:
		p.printSubscript(e)
	case *ir.Subquery:
		p.printSubquery(e)
	case *ir.Aggregate:
		p.printAggregate(e)
	case *ir.Grouping:
		p.printArguments("GROUPING(", e.Keys, ")")
	default:
		p.refuse(fmt.Sprintf("an expression of the kind %T", e))
	}
}

func (p *printer) printParenthesized(printContent func()) {
	p.writeIf(!p.IsPretty, "(")
	printContent()
	p.writeIf(!p.IsPretty, ")")
}

func (p *printer) printArguments(prefix string, arguments []ir.Expr, suffix string) {
	p.write(prefix)
	printList(p, arguments, ", ", func(argument ir.Expr) { p.printExpression(argument, true) })
	p.write(suffix)
}

func (p *printer) printOperand(operand, parent ir.Expr, showsImplicitCasts bool) {
	needsParentheses := p.IsPretty && !isSelfDelimited(operand, parent)
	p.writeIf(needsParentheses, "(")
	p.printExpression(operand, showsImplicitCasts)
	p.writeIf(needsParentheses, ")")
}

// getArithmeticPrecedence returns 2 for *, / and %, 1 for a binary + and -, and otherwise 0.
func getArithmeticPrecedence(expression ir.Expr) int {
	call, isCall := expression.(*ir.Call)
	if !isCall || call.Operator == nil || len(call.Arguments) != 2 {
		return 0
	}
	return map[string]int{"+": 1, "-": 1, "*": 2, "/": 2, "%": 2}[call.Operator.Name]
}

// isSelfDelimited reports whether the pretty form of operand needs no parentheses inside parent.
func isSelfDelimited(operand, parent ir.Expr) bool {
	logicalParent, isInLogical := parent.(*ir.Logical)
	switch e := operand.(type) {
	case *ir.Call:
		if own, outer := getArithmeticPrecedence(e), getArithmeticPrecedence(parent); own > 0 && outer > 0 {
			return own > outer || own == outer && parent.(*ir.Call).Arguments[0] == operand
		}
		return e.Operator == nil && e.Function != builtin.TestJSON || isInLogical
	case *ir.Cast:
		return e.Collation == "" && (e.Method == ir.CastFunction || isSelfDelimited(e.Operand, e))
	case *ir.Logical:
		return isInLogical && (logicalParent.Operator == ir.Or || logicalParent.Operator == ir.And && e.Operator != ir.Or)
	case *ir.Test, *ir.Distinct:
		return isInLogical
	case *ir.Subquery, *ir.Quantified, *ir.RowComparison:
		return false
	}
	return true
}

func (p *printer) printCast(cast *ir.Cast, showsImplicitCasts bool) {
	if cast.Collation != "" {
		p.printParenthesized(func() {
			p.printOperand(cast.Operand, cast, showsImplicitCasts)
			p.write(" COLLATE ")
			p.writeName(cast.Collation)
		})
		return
	}
	if !cast.IsExplicit && !showsImplicitCasts {
		p.printExpression(cast.Operand, false)
		return
	}
	operand := cast.Operand
	for _, modifier := range []int32{cast.Type.BaseModifier, ir.NoModifier} { // A cast to a domain implies those to its base.
		if inner, isCast := operand.(*ir.Cast); isCast && cast.Method == ir.CastDomain && inner.Type == cast.Type.Base && inner.Modifier == modifier {
			operand = inner.Operand
		}
	}
	constant, isConstant := operand.(*ir.Const)
	if isConstant && constant.Type.OID == cast.Type.OID && constant.Modifier < 0 {
		p.printConstant(constant, false)
	} else {
		p.printParenthesized(func() { p.printOperand(operand, cast, false) })
	}
	p.write("::")
	p.writeType(cast.Typed)
}

func (p *printer) printCall(call *ir.Call) {
	arguments := call.Arguments
	switch {
	case call.Operator != nil:
		p.printParenthesized(func() {
			if len(arguments) == 2 {
				p.printOperand(arguments[0], call, true)
				p.write(" ")
			}
			p.write(p.formatOperator(call.Operator), " ")
			p.printOperand(arguments[len(arguments)-1], call, true)
		})
	case call.Function == builtin.TestJSON:
		p.printParenthesized(func() {
			p.printOperand(arguments[0], call, false)
			p.write(" IS ", string(arguments[1].(*ir.Const).Value.Bytes()))
		})
	case call.IsHelper:
		p.refuse("this syntax of SQL/JSON")
	case call.IsSQLSyntax && p.printSQLSyntax(call):
	default:
		p.printFunctionName(call.Function)
		p.write("(")
		p.printFunctionArguments(call.PassesArray || call.Function.Variadic != nil && call.Function.Variadic != types.Any, arguments)
		p.write(")")
	}
}

func (p *printer) printFunctionArguments(passesArray bool, arguments []ir.Expr) {
	for index, argument := range arguments {
		p.writeIf(index > 0, ", ")
		p.writeIf(index == len(arguments)-1 && passesArray, "VARIADIC ")
		p.printExpression(argument, true)
	}
}

// printSQLSyntax returns false, and prints nothing, for a function that is printed as an ordinary call.
func (p *printer) printSQLSyntax(call *ir.Call) bool {
	arguments := call.Arguments
	printParts := func(prefix string, parts []ir.Expr, separators ...string) {
		for index, part := range parts {
			p.write(append([]string{prefix}, separators...)[index])
			p.printExpression(part, false)
		}
		p.write(")")
	}
	field, isConstant := arguments[0].(*ir.Const)
	reversed := slices.Clone(arguments)
	slices.Reverse(reversed)
	switch name := call.Function.Name; {
	case name == "extract" && isConstant && types.QuoteIdentifier(string(field.Value.Bytes())) == string(field.Value.Bytes()):
		printParts("EXTRACT("+string(field.Value.Bytes())+" FROM ", arguments[1:])
	case name == "timezone" && len(arguments) == 2:
		p.write("(")
		printList(p, reversed, " AT TIME ZONE ", func(operand ir.Expr) { p.printOperand(operand, call, false) })
		p.write(")")
	case name == "timezone":
		p.write("(")
		p.printOperand(arguments[0], call, false)
		p.write(" AT LOCAL)")
	case name == "substring" && arguments[1].GetType().Type == types.Int4:
		printParts("SUBSTRING(", arguments, " FROM ", " FOR ")
	case name == "position":
		printParts("POSITION((", reversed, ") IN (")
		p.write(")")
	case strings.HasSuffix(name, "trim"):
		prefix := "TRIM(" + map[string]string{"btrim": "BOTH ", "ltrim": "LEADING ", "rtrim": "TRAILING "}[name]
		if len(arguments) == 1 {
			prefix += "FROM "
		}
		printParts(prefix, reversed, " FROM ")
	default:
		return false
	}
	return true
}

func (p *printer) printCase(e *ir.Case) {
	p.startLine(0, "CASE")
	if p.indent += listIndent; e.Operand != nil {
		p.write(" ")
		p.printExpression(e.Operand, true)
	}
	for _, branch := range e.Branches {
		condition := branch.Condition
		if comparison, isCall := condition.(*ir.Call); isCall && e.Operand != nil {
			condition = comparison.Arguments[1]
		}
		p.startLine(0, "WHEN ")
		p.printExpression(condition, false)
		p.write(" THEN ")
		p.printExpression(branch.Result, true)
	}
	if p.startLine(0, "ELSE "); e.Else != nil {
		p.printExpression(e.Else, true)
	} else {
		p.printConstant(&ir.Const{Typed: ir.NewTyped(e.Type)}, true)
	}
	p.indent -= listIndent
	p.startLine(0, "END")
}

func (p *printer) printRow(e *ir.Row) {
	if e.Source != nil {
		if relation := e.Source.Relation; relation != nil {
			p.addReference(relation.OID, 0)
		}
		p.writeName(p.getNames(e.Source).name)
		p.write(".*")
	} else {
		p.printArguments("ROW(", e.Values, ")")
	}
	if e.Source == nil && e.Type != types.Record {
		p.write("::")
		p.writeType(e.Typed)
	}
}

func listSide(pairs []*ir.Call, index int) (side []ir.Expr) {
	for _, pair := range pairs {
		side = append(side, pair.Arguments[index])
	}
	return side
}

func (p *printer) printRowComparison(pairs []*ir.Call) {
	p.printArguments("(ROW(", listSide(pairs, 0), ") "+p.formatOperator(pairs[len(pairs)-1].Operator))
	p.printArguments(" ROW(", listSide(pairs, 1), "))")
}

func (p *printer) printField(e *ir.Field) {
	p.write("(")
	p.printExpression(e.Record, true)
	p.write(").")
	record := e.Record.GetType()
	if fields := p.Scope.GetType(record.Type.OID).Fields; e.Index < len(fields) {
		p.writeName(fields[e.Index].Name)
	} else if e.Index < len(record.Fields) {
		p.writeName(record.Fields[e.Index].Name)
	} else {
		p.refuse("a field of an anonymous record")
	}
}

func (p *printer) printSubscript(e *ir.Subscript) {
	_, isColumn := e.Array.(*ir.ColumnRef)
	p.writeIf(!isColumn, "(")
	p.printExpression(e.Array, true)
	p.writeIf(!isColumn, ")")
	for index, upper := range e.Upper {
		if p.write("["); e.Lower != nil && e.Lower[index] != nil {
			p.printExpression(e.Lower[index], false)
		}
		if p.writeIf(e.Lower != nil, ":"); upper != nil {
			p.printExpression(upper, false)
		}
		p.write("]")
	}
}

func (p *printer) printSubquery(e *ir.Subquery) {
	switch e.Kind {
	case ir.SubqueryScalar:
		p.write("(")
	case ir.SubqueryArray:
		p.write("ARRAY(")
	case ir.SubqueryExists:
		p.write("(EXISTS (")
		defer p.write(")")
	default:
		p.printSubqueryTest(e)
		defer p.write(")")
	}
	names := listNames(e.Source.Query.Columns)
	for index, name := range names {
		if name == "?column?" { // Nothing can refer to it.
			names[index] = ""
		}
	}
	p.printQuery(e.Source.Query, names)
	p.write(")")
}

// printSubqueryTest prints what precedes the query of ANY or ALL.
func (p *printer) printSubqueryTest(e *ir.Subquery) {
	terms := []ir.Expr{e.Condition}
	if logical, isLogical := e.Condition.(*ir.Logical); isLogical {
		terms = logical.Operands
	}
	var pairs []*ir.Call
	if comparison, isRowComparison := e.Condition.(*ir.RowComparison); isRowComparison {
		terms, pairs = nil, comparison.Pairs
	}
	for _, term := range terms {
		pair, isCall := term.(*ir.Call)
		if !isCall || pair.Operator == nil {
			p.refuse("this comparison with a subquery")
			return
		}
		pairs = append(pairs, pair)
	}
	if p.write("("); len(pairs) == 1 {
		p.printOperand(pairs[0].Arguments[0], e, true)
	} else {
		p.printArguments("(", listSide(pairs, 0), ")")
	}
	switch operator := pairs[0].Operator.Name; {
	case e.Kind == ir.SubqueryAll:
		p.write(" ", operator, " ALL (")
	case operator == "=":
		p.write(" IN (")
	default:
		p.write(" ", operator, " ANY (")
	}
}
