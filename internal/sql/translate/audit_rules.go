package translate

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// The methods in this file find where SQLite's typing gives another result than PostgreSQL's. The
// inspect methods do nothing if the audit is nil.

func (a *audit) recordFinding(format string, arguments ...any) {
	if a.finding == nil {
		a.finding = sqlstate.NewError(sqlstate.FeatureNotSupported, "%s %s, which gives wrong results", a.object, fmt.Sprintf(format, arguments...)).
			WithHint("Drop it and create it again over the PostgreSQL protocol.")
	}
}

func (a *audit) inspectOperation(name string, operands ...operand) {
	if a == nil {
		return
	}
	a.updateMaxScale(name, operands)
	a.mayOverflow = a.mayOverflow || !a.isCheck
	isDivision := name == "/" || name == "%"
	if isDivision && operands[0].Kind.IsNumber() && operands[1].Kind.IsNumber() && operands[1].Kind != types.Numeric && operands[1].owner != nil {
		a.recordFinding("divides by %.64s with SQLite's %q and so yields NULL for zero", operands[1].sql, name)
	}
	for _, value := range operands {
		switch {
		case value.form != formStored && !value.hasStoredSource, isNative(value.Kind), value.Kind == types.Boolean:
		case a.isCheck && value.Kind == types.Numeric && !isDivision:
			a.inexactCount++
		default:
			a.recordFinding("applies SQLite's %q to a value of type %s", name, value.Kind)
		}
	}
}

func isStoredNumeric(value operand) bool {
	return value.Kind == types.Numeric && (value.form == formStored || value.hasStoredSource)
}

// getScaleBound returns an upper bound on the number of fractional digits of value.
func (a *audit) getScaleBound(value operand) int {
	const unlimitedScale = 1000
	switch {
	case value.Kind != types.Numeric:
		return 0
	case value.constant != nil:
		_, fraction, _ := bytes.Cut(value.constant.Bytes(), []byte("."))
		return len(fraction)
	case value.IsLimited:
		return int(value.Scale)
	case value.form == formStored:
		return unlimitedScale
	default:
		return min(a.maxScale, unlimitedScale)
	}
}

func (a *audit) updateMaxScale(name string, operands []operand) {
	if name == "*" {
		a.maxScale = max(a.maxScale, a.getScaleBound(operands[0])+a.getScaleBound(operands[1]))
	}
	for _, value := range operands {
		a.maxScale = max(a.maxScale, a.getScaleBound(value))
	}
}

// inspectRounding finds a check in which a floating-point error can change the last digit that is kept.
// That is impossible if round drops no digit, or if a stored value becomes an integer.
func (a *audit) inspectRounding(name string, value, scale operand) {
	if a == nil || !a.isCheck || value.Kind != types.Numeric || value.constant != nil {
		return
	}
	isExact := scale.constant != nil && (name == "round" && int64(a.getScaleBound(value)) <= scale.constant.Integer() ||
		value.owner != nil && scale.constant.Integer() == 0)
	if !isExact {
		a.recordFinding("applies SQLite's floating-point %q to type numeric", name)
	}
}

// inspectLimit finds a value that may exceed the length or the integer width of column, which SQLite ignores.
func (a *audit) inspectLimit(value operand, column *field) {
	if a == nil || !column.IsLimited || column.Kind != types.Text && column.Kind != types.Integer || value.Kind == types.Any || value.isNull() {
		return
	}
	const maxFormattedLength = 36 // That of a UUID, which no integer, date or timestamp exceeds.
	fits := value.Kind == column.Kind && value.IsLimited && value.Precision <= column.Precision ||
		column.Kind == types.Text && column.Precision >= maxFormattedLength && (value.Kind == types.Integer || value.Kind == types.UUID || value.Kind.HasDate())
	if value.constant != nil {
		_, err := column.StoreValue(*value.constant)
		fits = err == nil
	}
	if !fits {
		a.recordFinding("stores a value in column %.64q without checking that it fits type %s", column.name, column.Type)
	}
}

// inspectInexactUse examines e, which contains a floating-point operation. Its error can turn a tie into
// an inequality. That makes =, <= and >= refuse a valid row, but would make their negations accept an invalid one.
func (a *audit) inspectInexactUse(e *syntax.Expression) {
	isStrict := e.Kind == syntax.ExpressionBinary && slices.Contains([]string{"<", ">", "<>"}, e.Name)
	if isStrict {
		left := removeParentheses(e.Operands[0])
		hasExactSign := !slices.ContainsFunc(left.Operands, func(operand *syntax.Expression) bool { return operand == nil || operand.Operands != nil })
		isStrict = left.Name != "abs" && (!hasExactSign || e.Operands[1].Token.Text != "0") // abs(x) < y is a tolerance.
	}
	if isStrict || e.Name == "NOT" || e.IsNegated {
		a.recordFinding("compares the result of floating-point arithmetic on type numeric")
	}
}

// inspectComparison finds a literal that SQLite compares as it is written.
func (a *audit) inspectComparison(operator string, kind types.Kind, values []operand) {
	for index := 0; a != nil && kind.HasOtherForms() && index < len(values); index++ {
		if values[index].form != formUntyped || values[index].constant == nil {
			continue
		}
		written := values[index].constant.Bytes()
		canonical, err := kind.ParseText(written)
		if err != nil {
			continue
		}
		// A day sorts right before its midnight.
		if text := types.FormatValue(canonical); !bytes.Equal(text, written) && (!bytes.HasPrefix(text, written) || operator != ">=" && operator != "<") {
			a.recordFinding("compares type %s with %.64q instead of %.64q", kind, written, text)
		}
	}
}

// inspectAssignment finds a computed fraction that SQLite stores without rounding. A translated
// definition has a call of package function there, whose kind an audit takes for Any.
func (a *audit) inspectAssignment(value operand, column *field) {
	a.inspectLimit(value, column)
	a.inspectStoredType(value, column)
	if a == nil || value.constant != nil || column.Kind != types.Integer && (column.Kind != types.Numeric || !column.IsLimited) {
		return
	}
	a.mayOverflow = a.mayOverflow || column.IsLimited && value.Type != column.Type && !strings.HasPrefix(value.sql, "`"+function.Prefix)
	if name, _, _ := strings.Cut(value.sql, "("); value.isIntegral || strings.HasSuffix(name, "round") || strings.HasSuffix(name, "floor") || strings.HasSuffix(name, "ceil") {
		return
	}
	if value.Kind == types.Float || value.Kind == types.Numeric && (value.Scale > column.Scale || numericArithmetic.MatchString(value.sql)) {
		a.recordFinding("stores a fraction in column %.64q without rounding it", column.name)
	}
}

// roundsToInteger reports whether e is a call of round, floor or ceil that keeps no fractional digit.
func roundsToInteger(e *syntax.Expression) bool {
	return e.Call != nil && (e.Name == "round" || e.Name == "floor" || e.Name == "ceil") &&
		(len(e.Operands) == 1 || len(e.Operands) == 2 && e.Operands[1].Kind == syntax.ExpressionLiteral && e.Operands[1].Token.Text == "0")
}

// numericArithmetic matches the calls that the audit has produced. Those in the definition itself are quoted.
var numericArithmetic = regexp.MustCompile(function.Prefix + `numeric_(add|subtract|multiply|divide|avg)\(`)

// storeCallPattern matches the call with which a translated definition rounds a value to the type of a column.
var storeCallPattern = regexp.MustCompile("^`" + function.Prefix + "store`" + `\(.*, '([a-z0-9]+\([0-9,]+\))'\)$`)

// skipPaddingRemoval returns the operand of e if e is the call with which removePadding encloses such a call.
func skipPaddingRemoval(e *syntax.Expression) *syntax.Expression {
	if e.Call != nil && e.Name == "rtrim" && len(e.Operands) == 1 && e.Operands[0].Call != nil && e.Operands[0].Name == function.Prefix+"store" {
		return e.Operands[0]
	}
	return e
}

// inspectStoredType finds a definition of release 0.3.0 or 0.4.0, which has no dependency comment, whose
// target column has received another type.
func (a *audit) inspectStoredType(value operand, column *field) {
	if a == nil || column.definition == nil || column.Kind == types.Any {
		return
	}
	if match := storeCallPattern.FindStringSubmatch(value.sql); match != nil && types.ParseDeclared(match[1]) != column.Type {
		a.recordFinding("converts a value to %s, an earlier type of column %.64q", match[1], column.name)
	}
}

// inspectText finds a column whose text in SQLite lacks the zeros of its scale, or is 1 instead of true.
// In a translated definition, a bare boolean is the result of a cast to integer.
func (a *audit) inspectText(operation string, values ...operand) {
	for _, value := range values {
		if a != nil && (value.form == formStored && (value.Kind == types.Boolean && !a.isTranslated || value.Kind == types.Numeric && value.Scale > 0) || value.Kind == types.Numeric && value.hasStoredSource) {
			a.recordFinding("applies SQLite's %q to a value of type %s", operation, value.Kind)
		}
	}
}

// inspectCast finds a cast of a numeric that SQLite truncates or ignores, where PostgreSQL rounds.
func (a *audit) inspectCast(value operand, target types.Type) {
	switch {
	case a == nil:
	case target.Kind == types.Text:
		a.inspectText("CAST", value)
	case isStoredNumeric(value) && (target.Kind == types.Integer || target.Kind == types.Numeric && target.IsLimited) &&
		(value.form != formStored || a.getScaleBound(value) > int(target.Scale)):
		a.recordFinding("applies SQLite's \"CAST\", which does not round, to a value of type numeric")
	}
}
