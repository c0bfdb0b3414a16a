package translate

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

var operatorNames = map[string]string{"+": "add", "-": "subtract", "*": "multiply", "/": "divide", "%": "modulo"}

func newOperatorError(left types.Kind, operator string, right types.Kind) *sqlstate.Error {
	return sqlstate.NewError(sqlstate.UndefinedFunction, "operator does not exist or is not supported: %s %s %s", left, operator, right).
		WithHint(getUsageHint(left, right))
}

func (t *translator) lowerUnary(e *syntax.Expression, s *scope) operand {
	argument := e.Operands[0]
	switch {
	case e.Name == "NOT":
		return newOperation(types.Boolean, "NOT "+t.lowerCondition(argument, s).enclose())
	case e.Name == "-" && argument.Kind == syntax.ExpressionLiteral && argument.Token.Kind == syntax.KindNumber:
		return lowerNumber("-" + argument.Token.Text)
	}
	switch value := t.lowerValue(argument, s); {
	case e.Name == "-" && isFloat4(value):
		return t.computeArithmetic("*", value, newTextConstant("-1"))
	case e.Name == "-":
		return inheritWidth(t.computeArithmetic("*", value, newIntegerConstant(-1)), value)
	case e.Name == "~":
		return inheritWidth(newOperation(types.Integer, "~"+t.convertToInteger(value).enclose()), value)
	case value.constant != nil:
		return value
	default: // In SQLite's dialect + keeps the planner from using an index.
		return operand{valueType: value.valueType, sql: "+" + value.enclose(), binding: bindingOperator}
	}
}

func (t *translator) lowerBinary(e *syntax.Expression, s *scope) operand {
	switch e.Name {
	case "AND":
		return joinConditions(t.lowerCondition(e.Operands[0], s), " AND ", t.lowerCondition(e.Operands[1], s), bindingAnd)
	case "OR":
		return joinConditions(t.lowerCondition(e.Operands[0], s), " OR ", t.lowerCondition(e.Operands[1], s), bindingOr)
	case "=", "<>", "<", "<=", ">", ">=", "IS":
		return t.lowerComparison(e, s)
	}
	left, right := t.lowerValue(e.Operands[0], s), t.lowerValue(e.Operands[1], s)
	switch left, right = adaptRandom(e.Name, left, right), adaptRandom(e.Name, right, left); e.Name {
	case "||":
		return t.concatenateValues(left, right)
	case "->", "->>":
		return t.extractMember(e.Name, left, right)
	case "&", "|":
		return inheritWidth(formatInfix(types.Integer, t.convertToInteger(left), e.Name, t.convertToInteger(right)), left, right)
	case "<<", ">>":
		return t.computeShift(e.Name, left, right)
	default:
		t.checkRemovalPrecedence(e, left, right)
		t.audit.inspectOperation(e.Name, left, right)
		return inheritWidth(t.computeArithmetic(e.Name, left, right), left, right)
	}
}

func joinConditions(left operand, operator string, right operand, level binding) operand {
	return operand{valueType: newType(types.Boolean), sql: left.encloseAbove(level) + operator + right.encloseAbove(level-1), binding: level}
}

// convertToInteger converts an argument that must be an integer. Unlike a cast it does not round.
func (t *translator) convertToInteger(value operand) operand {
	switch {
	case value.Kind == types.Any:
		return value
	case value.form == formUntyped, value.Kind == types.Integer, value.Kind == types.Boolean:
		return t.convertKind(value, types.Integer)
	default:
		panic(sqlstate.NewError(sqlstate.DatatypeMismatch, "expected an integer, but %.64s has type %s", value.sql, value.Kind).
			WithHint("Convert the value with CAST(value AS BIGINT)."))
	}
}

// convertToNumber gives an argument of arithmetic a type. untypedKind is that of a literal or parameter.
func (t *translator) convertToNumber(value operand, untypedKind types.Kind) operand {
	switch {
	case value.Kind == types.Boolean:
		return t.convertKind(value, types.Integer)
	case value.form != formUntyped:
		return value
	case value.constant == nil && len(value.parameters) == 0 && untypedKind.IsNumber(): // As in strftime('%s') / 60.
		if strings.HasPrefix(value.sql, "strftime(") && !strings.Contains(value.sql, "%f") && !strings.Contains(value.sql, "%J") {
			return convertToDynamic(t.convertKind(value, types.Numeric)) // It has no fraction, and indexes contain this SQL.
		}
		return convertToSQLiteNumber(t.convertKind(value, types.Numeric))
	default:
		return t.convertKind(value, untypedKind)
	}
}

// chooseOperandKind returns the kind of an untyped operand, given the other operand.
func chooseOperandKind(operator string, other operand) types.Kind {
	switch kind := other.Kind; {
	case kind == types.Any, kind == types.Text:
		return types.Numeric
	case kind == types.Boolean, kind == types.Date && operator == "+", kind == types.Interval && operator == "*":
		return types.Integer
	case isTimestamp(kind) && operator == "+":
		return types.Interval
	case kind.IsJSON():
		return types.Text
	default:
		return kind
	}
}

func (t *translator) computeArithmetic(operator string, left, right operand) operand {
	checkReusedOperand(operator, left, right)
	checkReusedOperand(operator, right, left)
	if operator == "*" {
		left, right = t.convertIntervalFactor(left, right), t.convertIntervalFactor(right, left)
	}
	if expectsSQLiteReal(left) || expectsSQLiteReal(right) {
		left, right = convertToSQLiteReal(left), convertToSQLiteReal(right)
	}
	if usesFloat4Operator(left, right) { // Double precision has enough bits that rounding twice is exact.
		return t.roundToFloat4(t.computeArithmetic(operator, widenFloat4(t.roundToFloat4(left)), widenFloat4(t.roundToFloat4(right))))
	}
	left, right = t.convertToNumber(left, chooseOperandKind(operator, right)), t.convertToNumber(right, chooseOperandKind(operator, left))
	kind := max(left.Kind, right.Kind)
	switch {
	case kind > types.Float:
		return t.computeTypedArithmetic(operator, left, right)
	case kind <= types.Integer && min(left.Kind, right.Kind) == types.Any:
		result := formatInfix(types.Any, left, operator, right)
		result.likelyKind = types.Numeric
		return result
	}
	return callScalar(kind.String()+"_"+operatorNames[operator], kind, t.prepareNumber(left, kind), t.prepareNumber(right, kind))
}

// inheritWidth gives an integer result the type integer unless one of operands is a bigint.
func inheritWidth(result operand, operands ...operand) operand {
	isBigint := func(value operand) bool { return value.Kind == types.Integer && value.Precision == 0 }
	if result.Kind == types.Integer && !slices.ContainsFunc(operands, isBigint) {
		result.valueType = narrowIntegerType
	}
	return result
}

// prepareNumber converts value for a function of kind, which also reads the integers and reals of SQLite.
func (t *translator) prepareNumber(value operand, kind types.Kind) operand {
	if value.Kind == types.Integer || value.Kind == types.Numeric && value.form == formStored && (value.Scale == 0 || kind == types.Float) {
		return value
	}
	return canonicalize(t.convertKind(value, kind))
}

// computeTypedArithmetic handles the operands that are not both numbers.
func (t *translator) computeTypedArithmetic(operator string, left, right operand) operand {
	if operator == "+" && right.Kind.HasDate() || operator == "*" && right.Kind == types.Interval {
		left, right = right, left
	}
	name, isAdditive := operatorNames[operator], operator == "+" || operator == "-"
	switch {
	case isAdditive && left.Kind == types.Date && right.Kind == types.Integer:
		return callScalar("date_"+name, types.Date, left, right)
	case isAdditive && left.Kind.HasDate() && right.Kind == types.Interval:
		return t.callZonedScalar("timestamp_"+name, max(left.Kind, types.Timestamp), left, right)
	case left.Kind == types.Interval && (isAdditive && right.Kind == types.Interval || operator == "*" && right.Kind == types.Integer):
		return callScalar("interval_"+name, types.Interval, left, right)
	case operator != "-":
	case left.Kind == types.Date && right.Kind == types.Date:
		return callScalar("date_difference", types.Integer, left, right)
	case left.Kind.HasDate() && right.Kind.HasDate():
		return t.callZonedScalar("timestamp_difference", types.Interval, left, right)
	case left.Kind == types.Time && right.Kind == types.Time:
		return callScalar("time_difference", types.Interval, left, right)
	case left.Kind == types.JSONB && (right.Kind == types.Text || right.Kind == types.Integer):
		return callScalar("jsonb_remove", types.JSONB, left, right)
	}
	panic(newOperatorError(left.Kind, operator, right.Kind))
}

func (t *translator) concatenateValues(left, right operand) operand {
	hasKind := func(kind types.Kind) bool {
		return max(left.Kind, right.Kind) == kind && (left.Kind == right.Kind || left.form == formUntyped || right.form == formUntyped)
	}
	switch {
	case hasKind(types.JSONB):
		t.audit.inspectOperation("||", left, right)
		return callScalar("jsonb_concat", types.JSONB, t.convertKind(left, types.JSONB), t.convertKind(right, types.JSONB))
	case hasKind(types.Bytea):
		return castWithSQLite(formatInfix(types.Any, t.convertKind(left, types.Bytea), "||", t.convertKind(right, types.Bytea)), "BLOB", types.Bytea)
	case hasKind(types.JSON), !isNative(left.Kind) && !isNative(right.Kind):
		panic(newOperatorError(left.Kind, "||", right.Kind))
	default:
		t.audit.inspectText("||", left, right)
		return formatInfix(types.Text, t.convertToString(left), "||", t.convertToString(right))
	}
}

// extractMember implements -> and ->>. On text, and with a path such as '$.a', they are SQLite's.
func (t *translator) extractMember(operator string, document, key operand) operand {
	if document.memberCondition != "" && !document.Kind.IsJSON() {
		return t.extractFromMember(operator, document, key)
	}
	if isPath := key.constant != nil && bytes.HasPrefix(key.constant.Bytes(), []byte("$")) &&
		(len(key.constant.Bytes()) == 1 || bytes.ContainsAny(key.constant.Bytes()[1:2], ".[")); isPath || !document.Kind.IsJSON() {
		if t.isPostgreSQL && !document.Kind.IsJSON() && (!isNative(document.Kind) || document.Kind.IsNumber()) { // SQLite would yield NULL.
			panic(newOperatorError(document.Kind, operator, key.Kind))
		}
		result := formatInfix(types.Any, document, operator, key)
		result.valueType = untypedType
		if operator == "->>" {
			result.valueType = jsonValueType
		}
		return result
	}
	if key.form == formUntyped {
		key = t.convertKind(key, types.Text)
	}
	if key.Kind != types.Text && key.Kind != types.Integer && key.Kind != types.Any {
		panic(newOperatorError(document.Kind, operator, key.Kind))
	}
	member := callScalar(document.Kind.String()+"_get", document.Kind, document, key)
	if operator == "->>" {
		return callScalar("json_unquote", types.Text, member)
	}
	return member
}
