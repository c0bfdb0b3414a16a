package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
)

// maxInlineCount is the length above which a list of constants and parameters is bound as one value.
const maxInlineCount = 16

// maxGuardedTermCount bounds the conditions that are repeated to protect one that can fail.
const maxGuardedTermCount = 32

// renderFilter returns the conjunction of terms, or "" if there are none. SQLite tests the terms in an order of its
// own, so one that can fail is placed under the others on its sources, which may be meant to protect it.
func renderFilter(r *renderer, terms []ir.Expr) string {
	if len(terms) == 0 {
		return ""
	}
	texts := make([]string, len(terms))
	for index, term := range terms {
		if texts[index] = renderFilterTerm(r, term); slices.Contains(r.hints.Unindexed, term) {
			texts[index] = "(+" + texts[index] + ")"
		}
	}
	if len(terms) == 1 || len(terms) > maxGuardedTermCount {
		return joinBalanced(texts, "AND")
	}
	guarded := slices.Clone(texts)
	for index, term := range terms {
		if !ir.Contains(term, canFail) || canDriveSearch(term) {
			continue
		}
		sources := ir.GetUsage(term).FreeSources
		var guards []string
		for otherIndex, other := range terms {
			usage := ir.GetUsage(other)
			isOnSameSources := !slices.ContainsFunc(usage.FreeSources, func(source *ir.Source) bool { return !slices.Contains(sources, source) })
			if isOnSameSources && !usage.IsVolatile && usage.Sources == nil && (otherIndex < index || !ir.Contains(other, canFail)) {
				guards = append(guards, texts[otherIndex])
			}
		}
		if guards != nil {
			guarded[index] = "CASE WHEN " + joinBalanced(guards, "AND") + " THEN " + texts[index] + " END"
		}
	}
	if slices.Equal(guarded, texts) {
		return joinBalanced(texts, "AND")
	}
	// SQLite replaces a column that equals a constant, also in a guard. So such a term must be tested first itself.
	var first, later []string
	for index, term := range terms {
		if fixesColumn(term) {
			first = append(first, guarded[index])
		} else {
			later = append(later, guarded[index])
		}
	}
	return joinBalanced(append(first, later...), "AND")
}

func fixesColumn(term ir.Expr) bool {
	call, isCall := term.(*ir.Call)
	return isCall && call.Function.Native == "=" && (ir.AsColumn(call.Arguments[0]) != nil && isBindable(call.Arguments[1]) ||
		ir.AsColumn(call.Arguments[1]) != nil && isBindable(call.Arguments[0]))
}

// renderJunction returns the value of an AND or an OR. SQLite computes all operands of one, so an operand that can fail
// is placed under the earlier ones, which may be meant to protect it.
func renderJunction(r *renderer, node *ir.Logical) string {
	texts, decisive := renderList(r, node.Operands), formatBoolean(node.Operator == ir.Or)
	sql, last := joinBalanced(texts, string(node.Operator)), len(texts)-1
	for last > 0 && !ir.Contains(node.Operands[last], canFail) {
		last--
	}
	guards := ""
	for index, operand := range node.Operands[:min(last, maxGuardedTermCount)] {
		if usage := ir.GetUsage(operand); !usage.IsVolatile && usage.Sources == nil && !hasGuardedJunction(operand) {
			guards += " WHEN " + texts[index] + " = " + decisive + " THEN " + decisive
		}
	}
	if guards == "" {
		return sql
	}
	return "CASE" + guards + " ELSE " + sql + " END"
}

// hasGuardedJunction reports whether the SQL of expression may already repeat operands. Repeating it would be exponential.
func hasGuardedJunction(expression ir.Expr) bool {
	return ir.Contains(expression, canFail) && ir.Contains(expression, func(operand ir.Expr) bool {
		logical, isLogical := operand.(*ir.Logical)
		return isLogical && logical.Operator != ir.Not
	})
}

// partialFunctions are those that applications protect with another condition.
var partialFunctions = []string{"sqrt", "ln", "log", "power", "mod", "div", "to_date", "to_number", "to_timestamp", "make_date",
	"json_array_length", "jsonb_array_length", "substr", "substring", "decode"}

// canFail reports whether the node expression itself fails for ordinary values of a column.
func canFail(expression ir.Expr) bool {
	switch node := expression.(type) {
	case *ir.Cast:
		source := node.Operand.GetType().Type
		return node.Method != ir.CastRelabel && node.Type.Category != types.CategoryString && !isBindable(node.Operand) &&
			(source.Category == types.CategoryString || source == types.JSONB || source == types.JSON || node.Type.Length > 0 && node.Type.Length < source.Length)
	case *ir.Call:
		if node.Operator != nil {
			return (node.Operator.Name == "/" || node.Operator.Name == "%") && !isBindable(node.Arguments[1])
		}
		return slices.Contains(partialFunctions, node.Function.Name)
	}
	return false
}

// canDriveSearch reports whether term may let SQLite find rows in an index, which CASE would prevent.
func canDriveSearch(term ir.Expr) bool {
	comparison, isCall := term.(*ir.Call)
	if !isCall || comparison.Function.Native == "" {
		return false
	}
	left, right := ir.GetUsage(comparison.Arguments[0]), ir.GetUsage(comparison.Arguments[1])
	if left.References(right.FreeSources...) {
		return false
	}
	isKey := func(usage ir.Usage, side ir.Expr) bool {
		return len(usage.FreeSources) == 1 && (ir.AsColumn(side) != nil || optimize.IsIndexKey(usage.FreeSources[0], side, nil))
	}
	return left.FreeSources != nil && right.FreeSources != nil || isKey(left, comparison.Arguments[0]) || isKey(right, comparison.Arguments[1])
}

// renderFilterTerm is renderExpr where NULL and false are equivalent. It prefers the forms that can use an index.
func renderFilterTerm(r *renderer, term ir.Expr) string {
	if r.substitutes[term] != "" {
		return r.substitutes[term]
	}
	switch node := term.(type) {
	case *ir.ColumnRef:
		return "(" + renderExpr(r, node) + " = 1)"
	case *ir.Quantified:
		return renderQuantified(r, node, true)
	case *ir.Subquery:
		return renderSubquery(r, node, true)
	case *ir.Test:
		if node.Predicate == ir.IsTrue || node.Predicate == ir.IsFalse {
			return "(" + renderExpr(r, node.Operand) + " = " + formatBoolean(node.Predicate == ir.IsTrue) + ")"
		}
	case *ir.Logical:
		if node.Operator != ir.Not {
			terms := make([]string, len(node.Operands))
			for index, operand := range node.Operands {
				terms[index] = renderFilterTerm(r, operand)
			}
			return joinBalanced(terms, string(node.Operator))
		}
		if distinct, isDistinct := node.Operands[0].(*ir.Distinct); isDistinct && distinct.Equality.Function.Native == "=" {
			return renderComparison(r, distinct.Equality, "IS")
		}
		if ir.AsColumn(node.Operands[0]) != nil {
			return "(" + renderExpr(r, node.Operands[0]) + " = 0)"
		}
	}
	return renderExpr(r, term)
}

// getMembershipKeyword returns IN or NOT IN if one of them implements the comparison with ANY or ALL, or else "".
func getMembershipKeyword(comparison *ir.Call, isAll bool) string {
	switch native := comparison.Function.Native; {
	case native == "=" && !isAll:
		return " IN "
	case native == "<>" && isAll:
		return " NOT IN "
	}
	return ""
}

func renderQuantified(r *renderer, node *ir.Quantified, isFilter bool) string {
	left, keyword := node.Comparison.Arguments[0], getMembershipKeyword(node.Comparison, node.IsAll)
	formatTest := func(values string) string {
		return "(" + collateLeftOperand(r, left, renderExpr(r, left), nil, values) + keyword + "(" + values + "))"
	}
	if elements := listElements(r, node.Array); elements != nil && keyword != "" {
		if len(elements) > maxInlineCount && !r.isSchema && areBindable(elements) && !hasPinnedLiteral(elements) {
			return formatTest("SELECT c0 FROM " + formatRows(r.addBinding(node, bindRows(r.planner, elements, 1)), 1))
		}
		return formatTest(joinList(renderList(r, elements)))
	}
	// A subquery over the elements is evaluated once if the array is constant, and lets SQLite search an index.
	usage := ir.GetUsage(node.Array)
	isPlain := !usage.IsVolatile && !ir.Contains(node.Array, func(e ir.Expr) bool { return ir.IsGroupAggregate(e) || ir.IsWindowCall(e) })
	isSearch := isFilter && !node.IsAll && ir.AsColumn(left) != nil && isIndexKeyAnywhere(ir.AsColumn(left))
	if keyword != "" && !r.isSchema && isPlain && !isBindable(left) && (usage.FreeSources == nil || isSearch) {
		array := renderExpr(r, node.Array)
		test := formatTest("SELECT c0 FROM " + findUnnest().FormatCall([]string{array}, listTypes([]ir.Expr{node.Array})))
		if isFilter && !node.IsAll {
			return test
		}
		return "CASE WHEN " + array + " IS NOT NULL THEN " + test + " END"
	}
	helper := builtin.MatchAny
	if node.IsAll {
		helper = builtin.MatchAll
	}
	return helper.FormatCall([]string{renderExpr(r, left), renderExpr(r, node.Array), formatOID(node.Comparison.Function.OID)},
		append(listStoredTypes([]ir.Expr{left, node.Array}), types.ObjectID))
}

// listElements returns the elements of array if they are known and few enough to be a list, or else nil.
func listElements(r *renderer, array ir.Expr) (elements []ir.Expr) {
	if r.substitutes[array] != "" {
		return nil
	}
	elementType := ir.NewTyped(array.GetType().Type.GetBase().Element)
	switch node := array.(type) {
	case *ir.Array:
		if !node.IsNested {
			return node.Elements
		}
	case *ir.Const:
		if isVariable(node) || node.IsNull() || len(node.Value.Bytes()) > maxInlineBytes {
			return nil
		}
		decoded := types.DecodeArray(node.Value)
		for _, value := range decoded.IterateElements() {
			elements = append(elements, &ir.Const{Typed: elementType, Value: value})
		}
	case *ir.Cast:
		if node.Method != ir.CastElements {
			return nil
		}
		pathway, _ := overload.FindPathway(node.Operand.GetType().Type.GetBase().Element, elementType.Type, builtin.CastExplicit)
		for _, element := range listElements(r, node.Operand) {
			elements = append(elements, &ir.Cast{Typed: elementType, Operand: element, Method: pathway.Method, Function: pathway.Function})
		}
	}
	return elements
}

// hasPinnedLiteral reports whether a list may have to match the predicate of an index.
func hasPinnedLiteral(elements []ir.Expr) bool {
	constant, isConstant := ir.StripRelabeling(elements[0]).(*ir.Const)
	return isConstant && constant.Literal != nil && constant.Literal.IsPinned
}

func findOverload(name string, argumentTypes ...*types.Type) *builtin.Function {
	overloads := builtin.FindFunctions(name)
	function := overloads[slices.IndexFunc(overloads, func(f *builtin.Function) bool { return slices.Equal(f.ArgumentTypes, argumentTypes) })]
	if !function.IsSupported() {
		panic(failure{function.NewUnsupportedError()})
	}
	return function
}

func findUnnest() *builtin.Function { return findOverload("unnest", types.AnyArray) }
