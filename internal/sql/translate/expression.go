package translate

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// nowSQL is the time of the statement in canonical form. It needs no function of Quorate, so that a
// column default works in any SQLite.
const nowSQL = "rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', 'now'), '0'), '.')"

func (t *translator) lowerValue(e *syntax.Expression, s *scope) operand {
	value := t.lowerRowOrValue(e, s)
	if value.row != nil {
		panic(errRowMisused)
	}
	return value
}

func (t *translator) lowerValues(expressions []*syntax.Expression, s *scope) []operand {
	values := make([]operand, len(expressions))
	for index, e := range expressions {
		values[index] = t.lowerValue(e, s)
	}
	return values
}

func (t *translator) lowerRowOrValue(e *syntax.Expression, s *scope) operand {
	t.enterLevel()
	collationCount, referenceCount, volatileCount := t.collationCount, len(s.ungrouped), s.volatileCount
	totalVolatileCount, earlier := t.volatileCount, t.constantTracker
	outerTypings := t.typings
	t.typings = 0
	hadDayCountOperand := t.hasDayCountOperand
	t.hasDayCountOperand = false
	outerScaleUse := t.scale.scaleUse
	t.scale.scaleUse = scaleUse{expression: e}
	var result operand
	if t.audit == nil {
		result = t.lowerByKind(e, s)
	} else {
		result = t.auditExpression(e, s)
	}
	result.isIntegral = roundsToInteger(e) || result.isIntegral && (e.Kind == syntax.ExpressionColumn || e.Kind == syntax.ExpressionRow || e.Kind == syntax.ExpressionSubquery)
	result.isDayCount = result.Kind == types.Float && (result.isDayCount || t.hasDayCountOperand || e.Call != nil && e.Name == "julianday")
	t.hasDayCountOperand = hadDayCountOperand || result.isDayCount
	t.trackScale(&result, outerScaleUse)
	if t.comparesWithSQLite() && result.row == nil {
		if t.volatileCount > totalVolatileCount {
			result.isUnrepeatable = true
		} else {
			result = t.checkUnmarkedExpression(e, result)
		}
	}
	// SQLite would apply the collation of a nested numeric comparison to this text too.
	if t.collationCount != collationCount && e.Kind != syntax.ExpressionCollate && e.Kind != syntax.ExpressionRow && result.row == nil &&
		result.Kind != types.Boolean && result.Kind != types.Interval && !result.Kind.IsNumber() {
		result = applyCollation(result, "BINARY")
	}
	if s.volatileCount > volatileCount && t.isPostgreSQL {
		result = hideFromPlanner(e, result)
		result.isVolatile = true
	}
	result.typings |= t.typings
	t.typings = outerTypings | result.typings
	t.recordExpression(e, result, earlier)
	s.applyGroupKeys(result.sql, referenceCount)
	t.addWork(len(result.sql))
	t.leaveLevel()
	return result
}

func (t *translator) lowerByKind(e *syntax.Expression, s *scope) operand {
	switch e.Kind {
	case syntax.ExpressionLiteral:
		value := t.lowerLiteral(e.Token)
		if value.clockKeyword != "" && t.isSQLiteText[e] {
			return operand{valueType: untypedType, sql: value.clockKeyword, clockKeyword: value.clockKeyword}
		}
		return value
	case syntax.ExpressionParameter:
		return t.lowerParameter(e.Token)
	case syntax.ExpressionColumn:
		return t.lowerColumn(e, s)
	case syntax.ExpressionUnary:
		return t.lowerUnary(e, s)
	case syntax.ExpressionBinary:
		return t.lowerBinary(e, s)
	case syntax.ExpressionMatch:
		return t.lowerMatch(e, s)
	case syntax.ExpressionBetween:
		return t.lowerBetween(e, s)
	case syntax.ExpressionIn:
		return t.lowerIn(e, s)
	case syntax.ExpressionCase:
		return t.lowerCase(e, s)
	case syntax.ExpressionCast:
		return t.lowerCast(e, s)
	case syntax.ExpressionCollate:
		return t.collateText(t.lowerValue(e.Operands[0], s), e.Token)
	case syntax.ExpressionCall:
		return t.lowerCall(e, s)
	case syntax.ExpressionSubquery:
		return t.lowerScalarSubquery(e.Select, s)
	case syntax.ExpressionExists:
		return t.lowerExists(e.Select, s)
	case syntax.ExpressionRaise:
		return callBuiltin("RAISE", untypedType, append([]operand{{sql: e.Token.Text}}, t.lowerValues(e.Operands, s)...)...)
	}
	if len(e.Operands) == 1 {
		value := t.lowerRowOrValue(e.Operands[0], s)
		if value.Kind == types.Boolean && strings.HasPrefix(e.GetText(t.text), integerCastPrefix) {
			return t.castValue(value, narrowIntegerType.Type)
		}
		return value
	}
	return operand{row: &row{elements: t.lowerValues(e.Operands, s), formatSQL: formatRow}}
}

func (t *translator) lowerLiteral(token syntax.Token) operand {
	switch {
	case token.Kind == syntax.KindNumber:
		return lowerNumber(token.Text)
	case token.Kind == syntax.KindBlob:
		return operand{valueType: newType(types.Bytea), sql: token.Text}
	case token.Kind != syntax.KindWord:
		return newConstant(untypedType, requireSuccess(types.Text.ParseText([]byte(token.Unquote()))))
	case token.Is("NULL"):
		return newConstant(untypedType, query.Value{})
	case token.IsAny("TRUE", "FALSE"):
		return newConstant(newType(types.Boolean), types.NewBoolean(token.Is("TRUE")))
	case token.Is("CURRENT_DATE"):
		t.timeZoneUse = "CURRENT_DATE"
		return operand{valueType: newType(types.Date), sql: token.Text, clockKeyword: token.Text}
	case token.Is("CURRENT_TIME"):
		t.timeZoneUse = "CURRENT_TIME"
		if t.hasPostgreSQLClock() {
			return operand{valueType: newType(types.Time), sql: "substr(" + nowSQL + ", 12)", clockKeyword: token.Text}
		}
		return operand{valueType: newType(types.Time), sql: token.Text, clockKeyword: token.Text}
	default:
		return operand{valueType: newType(types.Timestamptz), sql: nowSQL, clockKeyword: token.Text}
	}
}

// lowerNumber returns an integer if text is one that fits 64 bits, and otherwise an exact numeric.
func lowerNumber(text string) operand {
	if strings.ContainsAny(text, "xX") {
		return newOperation(types.Integer, text)
	}
	digits := strings.ReplaceAll(text, "_", "")
	if !strings.Contains(digits, ".") {
		if integer, err := strconv.ParseInt(digits, 10, 64); err == nil {
			return newIntegerConstant(integer)
		}
	}
	return newConstant(newType(types.Numeric), requireSuccess(types.Numeric.ParseText([]byte(digits))))
}

func (t *translator) getParameterIndex(token syntax.Token) int {
	number, err := strconv.Atoi(token.Text[1:])
	if err != nil || number < 1 || number > len(t.parameters) {
		panic(sqlstate.NewError(sqlstate.UndefinedParameter, "there is no parameter %.64s", token.Text))
	}
	return number - 1
}

func (t *translator) lowerParameter(token syntax.Token) operand {
	index := t.getParameterIndex(token)
	result := operand{valueType: newType(t.parameters[index].Kind), sql: "$" + token.Text[1:]}
	switch result.Kind {
	case types.Any, types.Text: // JDBC declares every string as varchar, whatever it stands for.
		result.valueType = untypedType
		result.parameters = []int{index}
	case types.Integer:
		if !t.parameters[index].IsBigint {
			result.valueType = narrowIntegerType
		}
	}
	t.reusesParameter = t.reusesParameter || t.parameters[index].isInferred
	result.isReusedParameter = t.parameters[index].isInferred && t.parameters[index].clauseNumber != t.clauseNumber && result.form != formUntyped && !t.followsClauseOrder
	result.isFloat4Parameter = result.Kind == types.Float && t.appliedVariants[index] == variantFloat4
	if t.parameters[index].IsFloat4 {
		return operand{valueType: valueType{Type: types.Float4}, sql: t.roundToFloat4(result).sql, unroundedSQL: result.sql}
	}
	return result
}

func (t *translator) lowerCast(e *syntax.Expression, s *scope) operand {
	value := t.lowerValue(e.Operands[0], s)
	if strings.EqualFold(e.Name, "BLOB") && len(value.parameters) == 0 { // SQLite's cast reinterprets text and never fails.
		return castWithSQLite(value, "BLOB", types.Bytea)
	}
	if isPaddedTypeName(e.Name) && (t.isPostgreSQL || (strings.Contains(e.Name, "(") || strings.EqualFold(e.Name, "bpchar")) && t.isViewOfMarkedTable(s)) {
		return t.castToPaddedText(value, e.Name)
	}
	target := t.parseTypeName(e.Name)
	t.audit.inspectCast(value, target)
	if target == types.Float4 && t.isViewOfMarkedTable(s) {
		return t.roundToFloat4(value)
	}
	if target.Kind == types.Float {
		return t.castToFloat(value, e.Name)
	}
	// SQLite's cast truncates. A client of SQLite means that one for a value that PostgreSQL could not have computed.
	isSQLiteValue := value.Kind == types.Any || value.typings == fromUntypedTable || value.Kind == types.Float && !t.isPostgreSQL && !t.hasOnlyMarkedTables
	if target.Kind == types.Integer && !target.IsLimited && (t.isSQLiteClient && isSQLiteValue || value.isDayCount && (t.isSQLiteClient || t.isForeign)) {
		return castWithSQLite(value, "INTEGER", types.Integer)
	}
	result := t.castValue(removePaddedCollation(value), target)
	result.hasStoredSource = isStoredNumeric(value)
	result.isVarchar = target.Kind == types.Text && isVarcharName(e.Name)
	return result
}

// isViewOfMarkedTable reports whether s is in an untranslated view, and has a table that was created with
// typedMarker. Such a view is newer than release 0.3.0, so its casts have no earlier meaning to keep.
func (t *translator) isViewOfMarkedTable(s *scope) bool {
	return s != nil && t.isForeign && t.audit == nil && (t.isViewOfMarkedTable(s.outer) || slices.ContainsFunc(s.sources, func(table *source) bool {
		marker, isConstraint := findMarker(table.text)
		return marker == typedMarker && !isConstraint
	}))
}

func (t *translator) collateText(value operand, collation syntax.Token) operand {
	if !isNative(value.Kind) {
		panic(sqlstate.NewError(sqlstate.DatatypeMismatch, "collations are not supported by type %s", value.Kind).WithHint("Remove the COLLATE clause."))
	}
	value.ignoresCase = isNocaseCollation(collation)
	return applyCollation(value, lowerCollation(collation))
}

// lowerCondition returns an empty operand if e is nil.
func (t *translator) lowerCondition(e *syntax.Expression, s *scope) operand {
	if e == nil {
		return operand{}
	}
	return t.convertToCondition(t.lowerValue(e, s))
}

// convertToCondition also accepts a number, as SQLite's dialect does.
func (t *translator) convertToCondition(value operand) operand {
	if value.Kind == types.Any || value.Kind.IsNumber() {
		return convertToDynamic(value)
	}
	t.requireFormsOfFilter(value)
	return t.prepareKey(t.convertKind(value, types.Boolean), false)
}

func (t *translator) lowerMatch(e *syntax.Expression, s *scope) operand {
	values := t.lowerValues(e.Operands, s)
	for index := range values {
		ignoresCase := values[index].ignoresCase
		values[index] = t.convertToString(values[index])
		values[index].ignoresCase = ignoresCase
	}
	if e.Name == "LIKE" && t.isPostgreSQL && !t.typings.keepsSQLiteRules() && !syntax.HasSQLiteLike(t.text) || e.Name == "ILIKE" {
		return lowerLike(e, values)
	}
	if e.Name == "LIKE" && t.isViewOfMarkedTable(s) {
		values[0] = restorePadding(values[0])
	}
	result := newOperation(types.Boolean, values[0].enclose()+getNegation(e)+" "+e.Name+" "+values[1].enclose())
	if len(values) > 2 {
		result.sql += " ESCAPE " + values[2].enclose()
	}
	return result
}

// convertToString converts the argument of an operation on text, unless SQLite's conversion is the same.
func (t *translator) convertToString(value operand) operand {
	value = markCastBoolean(value)
	if value.Kind == types.Any || value.Kind == types.Integer {
		return value
	}
	if value.Kind == types.Bytea {
		panic(sqlstate.NewError(sqlstate.UndefinedFunction, "this operation on text is not supported for type bytea").
			WithHint("Use hex(value), substr(value, start, length) or instr(value, part)."))
	}
	return t.convertKind(value, types.Text)
}

func (t *translator) lowerCase(e *syntax.Expression, s *scope) operand {
	base, defaultResult := e.Operands[0], e.Operands[len(e.Operands)-1]
	tests, results, lowerTest := []operand{{}}, []operand(nil), t.lowerCondition
	if base != nil {
		tests[0], lowerTest = t.lowerValue(base, s), t.lowerValue
	}
	for index := 1; index < len(e.Operands)-1; index += 2 {
		tests = append(tests, lowerTest(e.Operands[index], s))
		results = append(results, t.lowerValue(e.Operands[index+1], s))
	}
	if base != nil {
		t.prepareComparison("=", tests)
	}
	if defaultResult != nil { // PostgreSQL considers its type first.
		results = slices.Insert(results, 0, t.lowerValue(defaultResult, s))
	}
	return t.formatChoice("CASE", results, func(resultType valueType) operand {
		parts := []string{"CASE" + formatClause("", tests[0].sql)}
		for index, result := range results[len(results)+1-len(tests):] {
			parts = append(parts, "WHEN", tests[index+1].sql, "THEN", result.sql)
		}
		if defaultResult != nil {
			parts = append(parts, "ELSE", results[0].sql)
		}
		return operand{valueType: resultType, sql: strings.Join(append(parts, "END"), " ")}
	})
}
