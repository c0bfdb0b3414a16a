package lower

import (
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// addCollation makes SQLite compare sql as a value of valueType.
func addCollation(sql string, valueType *types.Type) string {
	if valueType.Storage != query.KindText {
		return sql
	}
	return sql + " COLLATE " + valueType.Collation.String()
}

func renderKey(r *renderer, expression ir.Expr) string {
	return addCollation(renderExpr(r, expression), expression.GetType().Type)
}

// collateLeftOperand returns leftSQL with the collation for its comparison with right, which is nil for a list of
// values. It omits COLLATE where SQLite is certain to choose that collation, because SQLite uses no index for an OR or
// a row comparison that contains one.
func collateLeftOperand(r *renderer, left ir.Expr, leftSQL string, right ir.Expr, rightSQL string) string {
	valueType := left.GetType().Type
	if valueType.Storage != query.KindText {
		return leftSQL
	}
	isImplied := isStoredColumn(r, left, valueType.Collation) || hasNoCollation(r, left) && right != nil &&
		(isStoredColumn(r, right, valueType.Collation) || hasNoCollation(r, right) && valueType.Collation == types.CollationBinary)
	if isImplied && !strings.Contains(leftSQL, " COLLATE ") && !strings.Contains(rightSQL, " COLLATE ") {
		return leftSQL
	}
	return addCollation(leftSQL, valueType)
}

// isStoredColumn reports whether expression is a column that SQLite's schema declares with collation.
func isStoredColumn(r *renderer, expression ir.Expr, collation types.Collation) bool {
	reference := ir.AsColumn(expression)
	return reference != nil && r.substitutes[expression] == "" && r.substitutes[reference] == "" && reference.Type.Collation == collation &&
		(r.isSchema || r.placements[reference.Source].isStored)
}

// hasNoCollation reports whether the SQL of expression is a constant, a parameter or a call.
func hasNoCollation(r *renderer, expression ir.Expr) bool {
	switch operand := ir.StripRelabeling(expression); operand.(type) {
	case *ir.Const, *ir.Parameter, *ir.Call, *ir.Cast:
		return r.substitutes[expression] == "" && r.substitutes[operand] == "" && !isRoutineCall(operand)
	}
	return false
}

// renderOperands returns the SQL of the arguments of a native comparison.
func renderOperands(r *renderer, comparison *ir.Call) (left, right string) {
	arguments := comparison.Arguments
	left, right = renderExpr(r, arguments[0]), renderExpr(r, arguments[1])
	return collateLeftOperand(r, arguments[0], left, arguments[1], right), right
}

// renderComparison applies an operator of SQLite to the arguments of a native comparison.
func renderComparison(r *renderer, comparison *ir.Call, operator string) string {
	left, right := renderOperands(r, comparison)
	return "(" + left + " " + operator + " " + right + ")"
}
