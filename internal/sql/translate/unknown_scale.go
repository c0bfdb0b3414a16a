package translate

import (
	"slices"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A NUMERIC column without a scale stores 1.50 as 1.5. The number is the same, but its text is not
// PostgreSQL's. A statement may return that text, but must not store it or select rows by it. In a table
// that was not created with typedMarker, the text without zeros is the documented one, and has no such limit.

var errUnknownScale = sqlstate.NewError(sqlstate.FeatureNotSupported,
	"a NUMERIC column without a scale does not keep trailing zeros, so its text cannot be stored or compared").
	WithHint("Choose the digits with round(value, 2), or drop the zeros with trim_scale(value).")

// scaleTracker follows such values through the expressions of a statement.
type scaleTracker struct {
	// statement is the client's, whose result columns may have the text.
	statement syntax.Statement
	scaleUse
}

// scaleUse describes the direct operands of the expression that is being lowered.
type scaleUse struct {
	expression      *syntax.Expression
	hasUnknownScale bool
	// isText is set if such an operand is text, or is converted to it.
	isText bool
}

var scaleSettingNames = indexByName(map[string]bool{"round trunc ceil ceiling floor sign trim_scale": true})

func showsScale(kind types.Kind) bool { return kind == types.Numeric || kind == types.Text }

func setsScale(e *syntax.Expression, result operand) bool {
	return result.IsLimited || e.Kind == syntax.ExpressionCall && scaleSettingNames[e.Name]
}

// trackScale completes result, which was lowered from t.scale.expression. outerUse is the state from before that.
func (t *translator) trackScale(result *operand, outerUse scaleUse) {
	if t.scale.isText && result.Kind != types.Text && t.isPostgreSQL && !t.scale.isInResultColumn() {
		panic(errUnknownScale)
	}
	if result.Kind == types.Numeric {
		result.hasUnknownScale = (result.hasUnknownScale || t.scale.hasUnknownScale) && !setsScale(t.scale.expression, *result)
	} else {
		result.hasUnknownScale = result.Kind == types.Text && (result.hasUnknownScale || t.scale.isText)
	}
	t.scale.scaleUse = outerUse
	t.scale.hasUnknownScale = outerUse.hasUnknownScale || result.hasUnknownScale
	t.scale.isText = outerUse.isText || result.hasUnknownScale && result.Kind == types.Text
}

// isInResultColumn reports whether s.expression is in a result column, outside its subqueries.
func (s *scaleTracker) isInResultColumn() bool {
	var columns []syntax.ResultColumn
	switch statement := s.statement.(type) {
	case *syntax.Select:
		isDistinct := slices.ContainsFunc(statement.Operators, func(operator string) bool { return operator != "UNION ALL" })
		for _, core := range statement.Cores {
			if !isDistinct && !core.IsDistinct {
				columns = append(columns, core.Columns...)
			}
		}
	case *syntax.Explain:
		return true
	case *syntax.Insert:
		columns = statement.Returning
	case *syntax.Update:
		columns = statement.Returning
	case *syntax.Delete:
		columns = statement.Returning
	}
	return s.expression != nil &&
		slices.ContainsFunc(columns, func(column syntax.ResultColumn) bool { return containsExpression(column.Expression, s.expression) })
}

func containsExpression(outer, inner *syntax.Expression) bool {
	return outer == inner || outer != nil && outer.Start <= inner.Start && inner.End <= outer.End &&
		slices.ContainsFunc(outer.Operands, func(operand *syntax.Expression) bool { return containsExpression(operand, inner) })
}

func lowerTrimScale(t *translator, c *call) operand {
	return applyConversion(function.TrimmedNumeric, types.Numeric, t.convertKind(t.prepareNumberArgument(c), types.Numeric))
}
