package translate

import (
	"slices"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// unmarkedTable is a table that is typed only by a guess, and so may belong to a SQLite application. A
// statement on it also computes SQLite's result of the operations below, and fails if the two differ.
type unmarkedTable struct {
	name string
	// declaredParameters has the kinds from before inference, in which Numeric stands for a real.
	declaredParameters []Parameter
	// sqliteOperands has, for each lowered expression, its typed kind and the SQL of SQLite's result.
	sqliteOperands map[*syntax.Expression]operand
}

// TranslateUnmarked is Translate for a statement that SQLite accepts, and that names tableName, a typed
// table without a marker.
func TranslateUnmarked(tableName string, semantics Semantics, text string, statement syntax.Statement, parameters []Parameter, catalog Catalog) (Result, error) {
	return translateStatement(&unmarkedTable{tableName, parameters, map[*syntax.Expression]operand{}}, semantics, text, statement, parameters, catalog)
}

// comparesWithSQLite is false in a definition, which would keep the comparison after the table is marked.
func (t *translator) comparesWithSQLite() bool { return t.unmarked != nil && !t.isDefinition }

// requireSQLiteResult makes value fail unless it equals sqliteValue. Neither may be volatile.
func (t *translator) requireSQLiteResult(value, sqliteValue operand) operand {
	if value.sql == sqliteValue.sql {
		return value
	}
	checked := callScalar("require_sqlite_result", value.Kind, value, sqliteValue, newTextConstant(t.unmarked.name))
	if checked.constant != nil {
		return value
	}
	return operand{valueType: value.valueType, sql: checked.sql, isNotNull: value.isNotNull}
}

// checkUnmarkedExpression returns result, which was lowered from e, with a comparison if e needs one.
func (t *translator) checkUnmarkedExpression(e *syntax.Expression, result operand) operand {
	var arguments []operand
	for _, child := range e.Operands {
		if argument, found := t.unmarked.sqliteOperands[child]; found {
			arguments = append(arguments, argument)
			delete(t.unmarked.sqliteOperands, child)
		}
	}
	hasTypedArgument := slices.ContainsFunc(arguments, func(argument operand) bool { return !isNative(argument.Kind) || argument.Kind == types.Float })
	sqliteValue, mayDiffer := convertToDynamic(result), false
	switch {
	case len(arguments) != len(e.Operands):
	case e.Kind == syntax.ExpressionLiteral:
		sqliteValue = operand{sql: e.Token.Text}
	case e.Kind == syntax.ExpressionParameter && t.unmarked.declaredParameters[t.getParameterIndex(e.Token)].Kind == types.Numeric:
		sqliteValue = castWithSQLite(result, "REAL", types.Any)
	case e.Kind == syntax.ExpressionRow:
		sqliteValue = arguments[0]
	case e.Kind == syntax.ExpressionBinary && (operatorNames[e.Name] != "" || e.Name == "||" || e.Name == "->" || e.Name == "->>"):
		sqliteValue = formatInfix(types.Any, arguments[0], e.Name, arguments[1])
		mayDiffer = hasTypedArgument && e.Name != "+" && e.Name != "-" && e.Name != "*"
	case e.Kind == syntax.ExpressionCast:
		sqliteValue, mayDiffer = castWithSQLite(arguments[0], e.Name, types.Any), true
	case e.Kind == syntax.ExpressionCall && len(arguments) > 0 && !e.Call.IsDistinct && e.Call.OrderBy == nil && e.Call.Filter == nil && e.Call.Over == nil:
		sqliteValue = callBuiltin(syntax.QuoteWithBackticks(e.Name), valueType{}, arguments...)
		readsText := result.Kind == types.Text && result.form != formUntyped || e.Name == "length" || e.Name == "instr"
		mayDiffer = hasTypedArgument && readsText || e.Name == "round" || (e.Name == "lower" || e.Name == "upper") && result.asciiSQL == ""
	}
	t.addWork(len(sqliteValue.sql))
	t.unmarked.sqliteOperands[e] = sqliteValue.withKind(result.Kind)
	if !mayDiffer {
		return result
	}
	return t.requireSQLiteResult(result, sqliteValue)
}

// hasTextInput reports whether a conversion of text to kind can give another value than SQLite stores.
func hasTextInput(kind types.Kind) bool { return kind > types.Text }

// assignUnmarkedValue is assignValue that fails instead of rounding or rewriting value.
func (t *translator) assignUnmarkedValue(value operand, column *field) operand {
	switch {
	case value.isNull(), column.Kind == types.Any, column.Kind == types.Text, column.Kind == types.Float, value.Kind == types.Integer && column.Kind.IsNumber():
		return t.assignValue(value, column)
	case value.clockKeyword != "" && hasTextInput(column.Kind):
		value = operand{valueType: untypedType, sql: value.clockKeyword}
	case value.form == formUntyped && hasTextInput(column.Kind): // A parameter must arrive as it was sent.
		value = t.convertKind(value, types.Text)
	}
	result := t.assignValue(value, column)
	if value.isUnrepeatable {
		return result
	}
	return t.requireSQLiteResult(result, convertToDynamic(value))
}

// checkUnmarkedComparison converts, in place, the literals and parameters among values, which SQLite
// would compare as they are written.
func (t *translator) checkUnmarkedComparison(operator string, kind types.Kind, values []operand) {
	for index, value := range values {
		if value.form != formUntyped || value.isNull() || value.isUnrepeatable || !hasTextInput(kind) {
			continue
		}
		written := t.convertKind(value, types.Text)
		canonical := t.convertKind(written, kind)
		if isTimestamp(kind) && index > 0 && (operator == ">=" || operator == "<") { // A day sorts right before its midnight.
			written = newOperation(types.Text, written.enclose()+" || iif(length("+written.sql+") = 10, ' 00:00:00', '')")
		}
		values[index] = t.requireSQLiteResult(canonical, written)
	}
}
