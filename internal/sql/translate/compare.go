package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// findCommonType returns the type to which all of values convert implicitly. It is untyped if all are.
func findCommonType(operation string, values []operand) valueType {
	common, clockKind, hasDynamic, isNarrow := valueType{}, types.Any, false, true
	for index := range values {
		switch value := &values[index]; {
		case value.row != nil:
			panic(errRowMisused)
		case value.form == formUntyped:
			common.parameters = append(common.parameters, value.parameters...)
		case value.clockKeyword != "":
			clockKind = combineKinds(operation, clockKind, value.Kind)
		case value.Kind == types.Any:
			hasDynamic, common.isFromJSON = true, common.isFromJSON || value.isFromJSON
			common.likelyKind = cmp.Or(common.likelyKind, value.likelyKind)
		default:
			common.Kind, isNarrow = combineKinds(operation, common.Kind, value.Kind), isNarrow && value.Precision != 0
		}
	}
	if common.Kind == types.Boolean && slices.ContainsFunc(values, func(value operand) bool { return value.Kind == types.Integer && value.owner != nil }) {
		common.Kind = types.Integer
	}
	if clockKind != types.Any && common.Kind != types.Text && !hasDynamic {
		common.Kind = combineKinds(operation, common.Kind, clockKind)
	}
	switch {
	case hasDynamic && isNative(common.Kind):
		return valueType{likelyKind: cmp.Or(common.likelyKind, common.Kind), isFromJSON: common.isFromJSON}
	case common.Kind == types.Any:
		common.Kind, common.form = types.Text, formUntyped
		return common
	case common.Kind == types.Integer && isNarrow:
		return narrowIntegerType
	default:
		return newType(common.Kind)
	}
}

var errRowMisused = sqlstate.NewError(sqlstate.SyntaxError, "a row value or subquery has the wrong number of columns")

func combineKinds(operation string, left, right types.Kind) types.Kind {
	switch {
	case left == types.Any, left == right, left.IsNumber() && right.IsNumber(), left.HasDate() && right.HasDate(), left.IsJSON() && right.IsJSON():
		return max(left, right)
	case min(left, right) == types.Boolean && max(left, right) == types.Integer: // SQLite spells booleans 0 and 1.
		return types.Boolean
	default:
		panic(sqlstate.NewError(sqlstate.DatatypeMismatch, "%s cannot combine the types %s and %s", operation, left, right).
			WithHint(getUsageHint(left, right)))
	}
}

// mergeValues converts, in place, values of which an expression yields one, and returns its type.
func (t *translator) mergeValues(operation string, values []operand) valueType {
	hasUnknownScale := slices.ContainsFunc(values, func(value operand) bool { return value.hasUnknownScale })
	hasStoredSource := slices.ContainsFunc(values, isStoredNumeric)
	isDayCount := slices.ContainsFunc(values, func(value operand) bool { return value.isDayCount })
	merged := t.convertAlternatives(operation, values)
	merged.isDayCount = isDayCount && merged.Kind == types.Float
	merged.hasStoredSource = hasStoredSource
	merged.hasUnknownScale = hasUnknownScale && showsScale(merged.Kind)
	return merged
}

func (t *translator) convertAlternatives(operation string, values []operand) valueType {
	matchSQLiteReals(values)
	matchSQLiteClocks(values)
	t.matchAssignedClocks(values)
	if mergesToFloat4(values) {
		return t.roundAllToFloat4(values)
	}
	if mergesToPaddedText(values) {
		return t.mergePaddedText(values)
	}
	common := findCommonType(operation, values)
	if common.form == formUntyped {
		return common
	}
	common.isVarchar = common.Kind == types.Text && ignoresPadding(findFirstTyped(values))
	common.isSQLiteReal = slices.ContainsFunc(values, isSQLiteReal)
	// Numerics stay in stored form only if that loses no scale.
	hasUniformForm := true
	for index := range values {
		if common.Kind == types.Date && t.mayHaveTimeOfDay(values[index]) {
			values[index] = t.storeLosslessly(values[index], common.Type)
		}
		value := t.convertToCommon(t.checkAlternative(removePaddedCollation(values[index]), common.Kind), common)
		if value.form == formStored {
			hasUniformForm = hasUniformForm && (common.form != formStored || common.Scale == value.Scale)
			common.form, common.Scale = formStored, value.Scale
			common.origins = append(common.origins, value.origins...)
			t.addWork(8 * len(value.origins))
		}
		values[index], hasUniformForm = value, hasUniformForm && (value.form == formStored || value.isNull())
	}
	if common.Kind != types.Numeric || hasUniformForm {
		return common
	}
	for index := range values {
		values[index] = canonicalize(values[index])
	}
	return newType(types.Numeric)
}

func (t *translator) convertToCommon(value operand, common valueType) operand {
	switch {
	case common.Kind != types.Any || len(value.parameters) == 0:
		return t.convertKind(value, common.Kind)
	case common.likelyKind != types.Any:
		return convertToDynamic(t.convertKind(value, common.likelyKind))
	}
	for _, index := range value.parameters {
		if common.isFromJSON && t.parameters[index].Kind == types.Any {
			t.parameters[index] = Parameter{Kind: types.Text, IsAmbiguous: true}
		}
	}
	return value
}

// prepareKey returns an operand that SQLite compares for equality, and with needsOrder also for
// order, as PostgreSQL compares value. An indexed column stays bare, so that its index applies. A
// guard fails the statement if a visited row holds a value in another form.
func (t *translator) prepareKey(value operand, needsOrder bool) operand {
	switch {
	case value.Kind == types.JSON, value.Kind == types.JSONB && needsOrder:
		panic(sqlstate.NewError(sqlstate.UndefinedFunction, "values of type %s cannot be sorted, grouped or compared in this way", value.Kind).
			WithHint("Use a member, as in value ->> 'key', or CAST(value AS TEXT)."))
	case value.Kind == types.Text && value.hasUnknownScale && t.isPostgreSQL && !t.scale.isInResultColumn():
		panic(errUnknownScale)
	case value.Kind == types.JSONB:
		return callScalar("jsonb_key", types.Text, value)
	case value.Kind == types.Interval, value.Kind == types.Numeric && value.form == formCanonical:
		t.collationCount++
		return applyCollation(value, function.Prefix+value.Kind.String())
	case value.form != formStored, value.Kind.IsNumber() && !needsOrder, isNative(value.Kind) && !value.Kind.IsNumber():
		return value
	}
	t.requireFormsOfKey(value)
	switch {
	case t.isDefinition:
	case value.acceptsGuard() && slices.ContainsFunc(value.origins, t.lacksPrecondition):
		// No index applies. In a separate guard, SQLite could replace the column by a constant that it must equal.
		value.sql = "CASE WHEN " + formatGuard(value) + " THEN " + value.sql + " END"
	case value.acceptsGuard():
		value.owner.addGuard(value)
	case !value.Kind.IsNumber():
		return canonicalize(value)
	}
	if value.Kind != types.Numeric {
		value.form = formCanonical
	}
	return value
}

func applyCollation(value operand, collation string) operand {
	return operand{valueType: value.valueType, sql: value.enclose() + " COLLATE " + collation, binding: bindingOperator, isNotNull: value.isNotNull}
}

// formatGuard returns a condition that is true, or fails if column holds a value in another form.
func formatGuard(column operand) string {
	name := strings.Trim(column.sql[strings.LastIndexByte(column.sql, '.')+1:], "`")
	guard := callScalar("check_"+column.Kind.String(), types.Boolean, column, newTextConstant(name)).sql
	if column.Kind.IsNumber() { // Every number passes without a call.
		return "(+" + column.sql + " <= 9e999 OR " + guard + ")"
	}
	return guard
}

func (s *scope) addGuard(column operand) {
	if guard := formatGuard(column); !slices.Contains(s.guards, guard) {
		s.guards = append(s.guards, guard)
	}
}

// storedBounds names the function that turns x into a stored form with the same result of "stored operator x".
var storedBounds = map[string]string{">": "stored_below", "<=": "stored_below", "<": "stored_above", ">=": "stored_above"}

// convertNumericsToDynamic lets SQLite itself compare values[0], if that is a column of kind, with the reals
// that a libSQL or HTTP client sent. Converting the column to numeric instead would exclude its index.
func (t *translator) convertNumericsToDynamic(kind types.Kind, values []operand) {
	if !t.isSQLiteClient || values[0].Kind != kind || values[0].owner == nil {
		return
	}
	for index, value := range values {
		// A literal may have more digits than a real, which only a column without a type may ignore.
		if value.Kind == types.Numeric && (value.isPlaceholder() || value.constant != nil && kind == types.Any) {
			values[index] = convertToDynamic(value)
			values[index].sql, values[index].binding = "+"+values[index].enclose(), bindingOperator // A cast has an affinity.
		}
	}
}

// midnightSuffix is what the canonical form of a timestamp adds to that of the equal date.
const midnightSuffix = " 00:00:00"

// mayHaveTimeOfDay recognizes a value without a type that is neither a literal nor a parameter. For an
// unmarkedTable, the comparison with SQLite's result covers computed text.
func (t *translator) mayHaveTimeOfDay(value operand) bool {
	return t.audit == nil && (value.Kind == types.Any || value.form == formUntyped && value.constant == nil && len(value.parameters) == 0 && !t.comparesWithSQLite())
}

// prepareComparison converts, in place, values whose first is compared with each of the others. It
// changes the first as little as possible.
func (t *translator) prepareComparison(operator string, values []operand) {
	matchSQLiteReals(values)
	matchSQLiteClocks(values)
	t.replaceFloat4Comparison(values)
	t.applyTextVariants(values)
	replacePaddedComparison(values)
	t.convertNumericsToDynamic(types.Any, values)
	common, first := findCommonType("a comparison", values), values[0]
	if common.Kind == types.Date && slices.ContainsFunc(values, t.mayHaveTimeOfDay) {
		common.Kind = types.Timestamp
	}
	t.audit.inspectComparison(operator, common.Kind, values)
	if t.comparesWithSQLite() {
		t.checkUnmarkedComparison(operator, common.Kind, values)
		first = values[0]
	}
	t.requireFormsOfFilter(values...)
	bound, needsOrder := storedBounds[operator]
	keepsDate := first.Kind == types.Date && first.owner != nil && isTimestamp(common.Kind)
	if keepsDate {
		t.recordZonedConversion(first, common.Kind)
	} else {
		first = t.convertForComparison(first, common)
	}
	values[0] = t.prepareKey(first, needsOrder)
	for index := 1; index < len(values); index++ {
		switch other := t.convertForComparison(values[index], common); {
		case keepsDate: // A date sorts before every timestamp of its day, and must equal only midnight.
			values[index] = callBuiltin("replace", common, t.prepareKey(other, needsOrder), newTextConstant(midnightSuffix), newTextConstant(""))
			if !needsOrder && !t.isDefinition { // SQLite would copy a constant without an affinity into the guard.
				values[index].sql = "CAST(" + values[index].sql + " AS TEXT)"
			}
		case common.Kind != types.Numeric || first.form == other.form:
			values[index] = t.prepareKey(other, needsOrder)
		case first.form == formStored:
			values[index] = t.callEagerly(cmp.Or(bound, "stored_equal"), types.Any, other)
		default:
			values[index] = canonicalize(other)
		}
	}
}

func (t *translator) convertForComparison(value operand, common valueType) operand {
	if common.Kind == types.Float && value.form == formStored {
		return value
	}
	return t.convertToCommon(value, common)
}

var mirroredOperators = map[string]string{"<": ">", "<=": ">=", ">": "<", ">=": "<="}

// preparePair is prepareComparison for two values or rows. It prefers to leave a column unchanged.
func (t *translator) preparePair(operator string, left, right operand) (operand, operand) {
	if left.row != nil || right.row != nil {
		rows := []operand{left, right}
		t.prepareRows(operator, rows)
		return rows[0], rows[1]
	}
	if left.form != formStored && left.owner == nil && right.constant == nil {
		pair := []operand{right, left}
		t.prepareComparison(mirroredOperators[operator], pair)
		return pair[1], pair[0]
	}
	pair := []operand{left, right}
	t.prepareComparison(operator, pair)
	return pair[0], pair[1]
}

// prepareRows is prepareComparison for each column of rows. A single value counts as a row.
func (t *translator) prepareRows(operator string, rows []operand) {
	elements := make([][]operand, len(rows))
	for index := range rows {
		if rows[index].row == nil {
			rows[index].row = &row{elements: []operand{rows[index]}, formatSQL: formatRow}
		}
		elements[index] = slices.Clone(rows[index].row.elements)
	}
	transformColumns(elements, func(_ int, column []operand) {
		t.convertNumericsToDynamic(types.Any, column)
		t.convertNumericsToDynamic(types.Integer, column)
		// A rounded bound could tie with a stored value, and the next column would then decide.
		if storedBounds[operator] != "" && findCommonType("a comparison", column).Kind == types.Numeric {
			column[0] = canonicalize(t.convertKind(column[0], types.Numeric))
		}
		t.prepareComparison(operator, column)
	})
	for index := range rows {
		rows[index] = operand{sql: rows[index].row.formatSQL(elements[index])}
	}
}

// transformColumns lets transform change each column of rows in place.
func transformColumns(rows [][]operand, transform func(columnIndex int, column []operand)) {
	column := make([]operand, len(rows))
	for columnIndex := range rows[0] {
		for rowIndex, elements := range rows {
			if len(elements) != len(rows[0]) {
				panic(errRowMisused)
			}
			column[rowIndex] = elements[columnIndex]
		}
		transform(columnIndex, column)
		for rowIndex, elements := range rows {
			elements[columnIndex] = column[rowIndex]
		}
	}
}

func (t *translator) compareValues(operator string, left, right operand) operand {
	left, right = t.preparePair(operator, left, right)
	return formatInfix(types.Boolean, left, operator, right)
}

func formatInfix(kind types.Kind, left operand, operator string, right operand) operand {
	return newOperation(kind, left.enclose()+" "+operator+" "+right.enclose())
}

func getNegation(e *syntax.Expression) string {
	if e.IsNegated {
		return " NOT"
	}
	return ""
}

func (t *translator) lowerComparison(e *syntax.Expression, s *scope) operand {
	left, right := t.lowerRowOrValue(e.Operands[0], s), t.lowerRowOrValue(e.Operands[1], s)
	if e.Name == "IS" && right.isNull() && right.Kind != types.JSON && left.row == nil {
		if left.constant != nil { // SQLite would fold it, and then take it for a column number in GROUP BY.
			return newConstant(newType(types.Boolean), types.NewBoolean(left.isNull() != e.IsNegated))
		}
		return formatInfix(types.Boolean, left, e.Name+getNegation(e), right)
	}
	if truth := e.Operands[1]; e.Name == "IS" && truth.Kind == syntax.ExpressionLiteral && truth.Token.IsAny("TRUE", "FALSE") &&
		left.row == nil && (left.Kind == types.Any || left.Kind.IsNumber()) { // Every number but 0 is true.
		return formatInfix(types.Boolean, newOperation(types.Boolean, "NOT NOT "+convertToDynamic(left).enclose()), e.Name+getNegation(e), right)
	}
	if e.Name == "=" && left.asciiSQL != "" { // Equality with ASCII text does not depend on the case of other letters.
		return formatInfix(types.Boolean, operand{sql: left.asciiSQL}, e.Name, callScalar("require_ascii", types.Text, t.convertKind(right, types.Text)))
	}
	return t.compareValues(e.Name+getNegation(e), left, right)
}

func (t *translator) lowerBetween(e *syntax.Expression, s *scope) operand {
	value := t.lowerRowOrValue(e.Operands[0], s)
	first, lower := t.preparePair(">=", value, t.lowerRowOrValue(e.Operands[1], s))
	if e.Operands[0].Kind == syntax.ExpressionParameter && !t.isSQLiteClient { // The lower bound has determined its type.
		value = t.lowerRowOrValue(e.Operands[0], s)
	}
	second, upper := t.preparePair("<=", value, t.lowerRowOrValue(e.Operands[2], s))
	if first.sql == second.sql {
		return newOperation(types.Boolean, first.enclose()+getNegation(e)+" BETWEEN "+lower.enclose()+" AND "+upper.enclose())
	}
	bounds := formatInfix(types.Boolean, first, ">=", lower).sql + " AND " + formatInfix(types.Boolean, second, "<=", upper).sql
	return newOperation(types.Boolean, getNegation(e)+"("+bounds+")")
}

// mergeListConstants handles "values[0] IN (values[1:])". If several elements name no column, PostgreSQL converts
// them to the type that they have in common with values[0]. constantIndexes lists those elements.
func (t *translator) mergeListConstants(values []operand, constantIndexes []int) {
	if len(constantIndexes) < 2 || !slices.ContainsFunc(values, isFloat4) && !slices.ContainsFunc(values, isPadded) {
		return // The conversion changes no comparison of other types.
	}
	merged := []operand{values[0]}
	for _, index := range constantIndexes {
		merged = append(merged, values[index])
	}
	t.mergeValues("IN", merged)
	for position, index := range constantIndexes {
		values[index] = merged[position+1]
	}
}

// resolveListDates gives the literals and parameters among those elements their type if values[0] has a date.
// The elements that name a column have no influence on it.
func (t *translator) resolveListDates(values []operand, constantIndexes []int) {
	if t.isSQLiteClient || !t.isPostgreSQL || !values[0].Kind.HasDate() || len(constantIndexes) == len(values)-1 {
		return
	}
	kind := values[0].Kind
	for _, index := range constantIndexes {
		if values[index].Kind.HasDate() {
			kind = max(kind, values[index].Kind)
		}
	}
	for _, index := range constantIndexes {
		if value := values[index]; value.form == formUntyped && (value.constant != nil || value.isPlaceholder()) {
			values[index] = t.convertKind(value, kind)
		}
	}
}

func (t *translator) lowerIn(e *syntax.Expression, s *scope) operand {
	values := make([]operand, len(e.Operands), len(e.Operands)+1)
	var constantIndexes []int
	for index, element := range e.Operands {
		referenceCount := len(s.ungrouped)
		if values[index] = t.lowerRowOrValue(element, s); index > 0 && len(s.ungrouped) == referenceCount {
			constantIndexes = append(constantIndexes, index)
		}
	}
	t.mergeListConstants(values, constantIndexes)
	t.resolveListDates(values, constantIndexes)
	if e.Select != nil {
		values = append(values, operand{row: t.lowerSelect(e.Select, s, nil).getRow()})
		t.prepareRows("=", values)
		return newOperation(types.Boolean, values[0].sql+getNegation(e)+" IN "+values[1].sql)
	}
	if len(values) == 2 && values[0].Kind == types.Date { // SQLite's own rewrite to = drops the affinity that the guard needs.
		return newOperation(types.Boolean, getNegation(e)+t.compareValues("=", values[0], values[1]).enclose())
	}
	if values[0].row != nil {
		t.prepareRows("=", values)
	} else {
		t.prepareComparison("=", values)
	}
	return newOperation(types.Boolean, values[0].enclose()+getNegation(e)+" IN "+formatRow(values[1:]))
}
