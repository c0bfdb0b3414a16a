package lower

import (
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	// The SQL of an expression can grow exponentially where operands are repeated. maxRenderedBytes bounds the sum over
	// all expressions and their operands, and so the work.
	maxExpressionBytes, maxRenderedBytes = 16 << 20, 64 << 20
	// Some of SQLite's work is quadratic, so one expression is also limited to a constant and a multiple of the text's size.
	baseExpressionBytes, maxExpansionFactor = 1 << 20, 64
	// maxArgumentCount leaves room, within SQLite's limit of 1,000, for the OID of a function and those of the types.
	maxArgumentCount = 499
)

// renderExpr returns SQL that needs no parentheses as an operand.
func renderExpr(r *renderer, expression ir.Expr) string {
	sql := r.substitutes[expression]
	if sql == "" {
		sql = renderNode(r, expression)
	}
	limit := maxExpressionBytes
	if r.statement != nil {
		limit = min(limit, baseExpressionBytes+maxExpansionFactor*r.statement.TextBytes)
	}
	if r.renderedBytes += len(sql); r.renderedBytes > maxRenderedBytes || len(sql) > limit {
		panic(failure{query.NewSQLError(sqlstate.StatementTooComplex, "statement is too complex: its expressions compile to more than %d MiB", limit>>20)})
	}
	return sql
}

func renderNode(r *renderer, expression ir.Expr) string {
	if part := compileExtraction(r.planner, expression); part != nil {
		return r.addBinding(expression, part)
	}
	switch node := expression.(type) {
	case *ir.ColumnRef:
		return renderColumn(r, node)
	case *ir.Const:
		return renderConstant(r, node)
	case *ir.Parameter:
		return r.addBinding(node.Number, compileBinding(r.planner, node))
	case *ir.Call:
		if node.Function.Native != "" {
			return renderComparison(r, node, node.Function.Native)
		}
		if node.Function.IsRoutine() {
			return renderRoutineCall(r, node)
		}
		if ir.IsJSONRecordFunction(node.Function) {
			return renderJSONRecord(r, node)
		}
		return renderCall(r, node, renderList(r, node.Arguments))
	case *ir.Keyword:
		return renderExpr(r, node.Value)
	case *ir.Cast:
		return renderCast(r, node)
	case *ir.Logical:
		if node.Operator == ir.Not {
			return "(NOT " + renderExpr(r, node.Operands[0]) + ")"
		}
		return renderJunction(r, node)
	case *ir.Test:
		return "(" + renderExpr(r, node.Operand) + " " + predicateTexts[node.Predicate] + ")"
	case *ir.Distinct:
		return renderDistinct(r, node.Equality)
	case *ir.NullIf:
		return renderNullIf(r, node.Equality)
	case *ir.Choice:
		return renderChoice(r, node)
	case *ir.Case:
		return renderCase(r, node)
	case *ir.Quantified:
		return renderQuantified(r, node, false)
	case *ir.RowComparison:
		return renderRowComparison(r, node)
	case *ir.Array:
		return renderArray(r, node)
	case *ir.Row:
		return renderRow(r, node)
	case *ir.Field:
		return renderField(r, node)
	case *ir.Subscript:
		return renderSubscript(r, node)
	case *ir.Subquery:
		return renderSubquery(r, node, false)
	case *prefixBound:
		return renderPrefixBound(r, node)
	case *ir.Aggregate:
		return renderAggregate(r, node)
	case *ir.Grouping: // Grouping sets have a substitute.
		return "0"
	}
	panic(fmt.Sprintf("lower expression: %T has no substitute", expression))
}

var predicateTexts = map[ir.Predicate]string{
	ir.IsNull: "IS NULL", ir.IsNotNull: "IS NOT NULL", ir.IsUnknown: "IS NULL", ir.IsNotUnknown: "IS NOT NULL",
	ir.IsTrue: "IS 1", ir.IsNotTrue: "IS NOT 1", ir.IsFalse: "IS 0", ir.IsNotFalse: "IS NOT 0",
}

func renderList(r *renderer, expressions []ir.Expr) []string {
	list := make([]string, len(expressions))
	for index, expression := range expressions {
		list[index] = renderExpr(r, expression)
	}
	return list
}

func listTypes(expressions []ir.Expr) []*types.Type {
	list := make([]*types.Type, len(expressions))
	for index, expression := range expressions {
		list[index] = expression.GetType().Type.GetBase()
	}
	return list
}

// listStoredTypes is listTypes for a function that needs only the order and the stored form of its arguments. It
// replaces enums by float8, since SQLite evaluates the expressions of its schema without a catalog.
func listStoredTypes(expressions []ir.Expr) []*types.Type {
	list := listTypes(expressions)
	for index, valueType := range list {
		if valueType.Kind == types.KindEnum {
			list[index] = types.Float8
		} else if valueType.Element != nil && valueType.Element.Kind == types.KindEnum {
			list[index] = types.Float8.Array
		}
	}
	return list
}

// renderRepeatable is renderExpr for an operand whose SQL is used more than once.
func renderRepeatable(r *renderer, expression ir.Expr) string {
	if r.substitutes[expression] == "" && ir.GetUsage(expression).IsVolatile {
		refuseFeature("a volatile function in an operand that is compared more than once")
	}
	return renderExpr(r, expression)
}

// joinBalanced combines terms with AND or OR. SQLite limits the depth of an expression, which a chain would exceed.
func joinBalanced(terms []string, operator string) string {
	const maxChainLength = 32
	if len(terms) == 1 {
		return terms[0]
	}
	if middle := len(terms) / 2; len(terms) > maxChainLength {
		terms = []string{joinBalanced(terms[:middle], operator), joinBalanced(terms[middle:], operator)}
	}
	return "(" + strings.Join(terms, " "+operator+" ") + ")"
}

func renderColumn(r *renderer, reference *ir.ColumnRef) string {
	source := reference.Source
	if source.Columns[reference.Index].Number == ir.TableOIDNumber && source.IsTable() {
		return guardNullExtension(r, source, formatOID(source.Relation.OID))
	}
	if r.isSchema {
		return catalog.GetColumnStorageName(reference.Index + 1)
	}
	return r.placements[source].columns[reference.Index]
}

// guardNullExtension makes sql NULL in a row for which an outer join found no match in source, which may be nil.
func guardNullExtension(r *renderer, source *ir.Source, sql string) string {
	if place := r.placements[source]; place != nil && place.marker != "" {
		return "CASE WHEN " + place.marker + " THEN " + sql + " END"
	}
	return sql
}

func formatOID(oid types.OID) string { return strconv.FormatUint(uint64(oid), 10) }

func formatBoolean(isTrue bool) string {
	if isTrue {
		return "1"
	}
	return "0"
}

var integerChecks = map[*types.Type]*builtin.Function{types.Int2: builtin.CheckInt2, types.Int4: builtin.CheckInt4, types.Int8: builtin.CheckInt8}

// renderCall takes the SQL of the arguments of a call that is not a native comparison.
func renderCall(r *renderer, call *ir.Call, arguments []string) string {
	function := call.Function
	if operator := call.Operator; operator != nil && integerChecks[operator.Left] != nil && integerChecks[operator.Right] != nil &&
		(operator.Name == "+" || operator.Name == "-" || operator.Name == "*") {
		return integerChecks[operator.Result].FormatCall([]string{arguments[0] + " " + operator.Name + " " + arguments[1]}, nil)
	}
	if function.Name == "pg_typeof" && call.Arguments[0].GetType().Type.Base != nil { // A function receives only the base of a domain.
		return formatOID(call.Arguments[0].GetType().Type.OID)
	}
	if function.Name == "nextval" || function.Name == "setval" {
		r.plan.IsWrite = true
	}
	if call.PassesArray {
		return builtin.CallVariadic.FormatCall(append(arguments, formatOID(function.OID)), append(listTypes(call.Arguments), types.ObjectID))
	}
	if function.Volatility == builtin.Immutable {
		return function.FormatCall(arguments, listStoredTypes(call.Arguments))
	}
	return function.FormatCall(arguments, listTypes(call.Arguments))
}

func formatHelperCall(helper *builtin.Function, arguments []string, argumentTypes []*types.Type) string {
	if len(arguments) > maxArgumentCount {
		refuseFeature("a row, an array or a list of more than %d computed values", maxArgumentCount)
	}
	return helper.FormatCall(arguments, argumentTypes)
}

func renderCast(r *renderer, cast *ir.Cast) string {
	operand, source := renderExpr(r, cast.Operand), cast.Operand.GetType().Type
	switch cast.Method {
	case ir.CastFunction:
		return cast.Function.FormatCall([]string{operand}, []*types.Type{source})
	case ir.CastText:
		return builtin.CastThroughText.FormatCall([]string{operand, formatOID(cast.Type.OID)}, []*types.Type{source, types.ObjectID})
	case ir.CastElements:
		return builtin.CastArray.FormatCall([]string{operand, formatOID(cast.Type.GetBase().OID)}, []*types.Type{source, types.ObjectID})
	case ir.CastDomain:
		return builtin.CheckDomain.FormatCall([]string{operand, formatOID(cast.Type.OID)}, nil)
	case ir.CastModifier:
		return builtin.ApplyModifier.FormatCall([]string{operand, strconv.Itoa(int(cast.Modifier)), formatBoolean(cast.IsExplicit)},
			[]*types.Type{cast.Type, types.Int4, types.Bool})
	}
	return operand
}

func renderDistinct(r *renderer, equality *ir.Call) string {
	if equality.Function.Native == "=" {
		return renderComparison(r, equality, "IS NOT")
	}
	left, right := renderRepeatable(r, equality.Arguments[0]), renderRepeatable(r, equality.Arguments[1])
	return "(NOT coalesce(" + renderCall(r, equality, []string{left, right}) + ", " + left + " IS NULL AND " + right + " IS NULL))"
}

func renderNullIf(r *renderer, equality *ir.Call) string {
	if equality.Function.Native == "=" {
		return "nullif(" + renderKey(r, equality.Arguments[0]) + ", " + renderExpr(r, equality.Arguments[1]) + ")"
	}
	left := renderRepeatable(r, equality.Arguments[0])
	return "CASE WHEN " + renderCall(r, equality, []string{left, renderExpr(r, equality.Arguments[1])}) + " THEN NULL ELSE " + left + " END"
}

func renderChoice(r *renderer, choice *ir.Choice) string {
	operands := renderList(r, choice.Operands)
	switch {
	case len(operands) == 1:
		return operands[0]
	case choice.Kind == ir.Greatest:
		return formatHelperCall(builtin.Greatest, operands, listStoredTypes(choice.Operands))
	case choice.Kind == ir.Least:
		return formatHelperCall(builtin.Least, operands, listStoredTypes(choice.Operands))
	}
	return "coalesce(" + joinList(operands) + ")"
}

// findCaseKey returns the left operand that all conditions of node compare natively, or nil.
func findCaseKey(node *ir.Case) (key ir.Expr) {
	for _, branch := range node.Branches {
		equality, isCall := branch.Condition.(*ir.Call)
		if !isCall || equality.Function.Native != "=" || key != nil && !ir.Equal(key, equality.Arguments[0]) {
			return nil
		}
		key = equality.Arguments[0]
	}
	return key
}

func renderCase(r *renderer, node *ir.Case) string {
	parts := []string{"CASE"}
	var key ir.Expr
	if node.Operand != nil {
		if key = findCaseKey(node); key != nil {
			r.setSubstitute(node.Placeholder, renderExpr(r, node.Operand))
			parts = append(parts, renderKey(r, key))
		} else {
			r.setSubstitute(node.Placeholder, renderRepeatable(r, node.Operand))
		}
	}
	for _, branch := range node.Branches {
		condition := branch.Condition
		if key != nil {
			condition = condition.(*ir.Call).Arguments[1]
		}
		parts = append(parts, "WHEN", renderExpr(r, condition), "THEN", renderExpr(r, branch.Result))
	}
	return strings.Join(append(parts, "ELSE", renderExpr(r, node.Else), "END"), " ")
}

func renderRowComparison(r *renderer, node *ir.RowComparison) string {
	var left, right []string
	for _, pair := range node.Pairs {
		if pair = optimize.UnifyTimeTypes(pair); pair.Function.Native == "" {
			refuseFeature("ordering rows by a field of type %s and one of type %s", pair.Operator.Left, pair.Operator.Right)
		}
		leftSQL, rightSQL := renderOperands(r, pair)
		left, right = append(left, leftSQL), append(right, rightSQL)
	}
	return "((" + joinList(left) + ") " + node.Pairs[0].Operator.Name + " (" + joinList(right) + "))"
}
