package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// unmarkedTable is a table that is typed only by a guess, and so may belong to a SQLite application. A
// statement on it also computes SQLite's result of the operations below, and fails if the two differ.
type unmarkedTable struct {
	name string
	// isStored is set for a new trigger or column. It would keep a comparison after the table is marked,
	// so it is refused if it needs one.
	isStored bool
	// declaredParameters has the kinds from before inference, in which Numeric stands for a real.
	declaredParameters []Parameter
	// sqliteOperands has, for each lowered expression, its typed kind and the SQL of SQLite's result.
	sqliteOperands map[*syntax.Expression]operand
}

// TranslateUnmarked is Translate for a statement that SQLite accepts, and that names tableName, a typed
// table without a marker.
func TranslateUnmarked(tableName string, semantics Semantics, text string, statement syntax.Statement, parameters []Parameter, catalog Catalog) (Result, error) {
	unmarked := &unmarkedTable{name: tableName, declaredParameters: parameters, sqliteOperands: map[*syntax.Expression]operand{}}
	switch statement := statement.(type) {
	case *syntax.AddColumn:
		unmarked.isStored = true
	case *syntax.CreateTrigger:
		table, err := catalog.GetRelation(statement.Table.Unquote())
		if err != nil {
			return Result{}, err
		}
		unmarked.isStored = table == nil || !slices.ContainsFunc(table.triggers, func(existing trigger) bool {
			return strings.EqualFold(existing.Name.Unquote(), statement.Name.Unquote())
		})
	}
	return translateStatement(&translation{catalog: catalog, unmarked: unmarked}, semantics, text, statement, parameters)
}

func (t *translator) comparesWithSQLite() bool {
	return t.unmarked != nil && (!t.isDefinition || t.unmarked.isStored && t.audit == nil)
}

// requireSQLiteResult makes value fail unless it equals sqliteValue. Neither may be volatile.
func (t *translator) requireSQLiteResult(value, sqliteValue operand) operand {
	if value.sql == sqliteValue.sql {
		return value
	}
	checked := callScalar("require_sqlite_result", value.Kind, value, sqliteValue, newTextConstant(t.unmarked.name))
	if checked.constant != nil {
		return value
	}
	if t.isDefinition {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "PostgreSQL's types can give another result than SQLite for %.64s", sqliteValue.sql))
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
	if e.Name == "->>" && result.Kind == types.Text { // The text of a number compares and sorts differently.
		sqliteValue = operand{sql: "iif(typeof(" + sqliteValue.sql + ") = 'text', '', 'the number ') || " + sqliteValue.enclose()}
	}
	return t.requireSQLiteResult(result, sqliteValue)
}

// hasTextInput reports whether a conversion of text to kind can give another value than SQLite stores.
func hasTextInput(kind types.Kind) bool { return kind > types.Text }

// assignCheckedValue is assignValue that, for an unmarkedTable, fails instead of rounding or rewriting value.
func (t *translator) assignCheckedValue(value operand, column *field) operand {
	switch {
	case !t.comparesWithSQLite(), value.isNull(), column.Kind == types.Any, column.Kind == types.Float, value.Kind == types.Integer && column.Kind.IsNumber(),
		column.Kind == types.Text && (isNative(value.Kind) && value.Kind != types.Float || value.clockKeyword != ""):
		return t.assignValue(value, column)
	case value.clockKeyword != "" && (value.Kind == column.Kind || isTimestamp(value.Kind) && isTimestamp(column.Kind)):
		return operand{valueType: newType(column.Kind), sql: value.clockKeyword}
	case value.clockKeyword != "" && hasTextInput(column.Kind):
		value = operand{valueType: untypedType, sql: value.clockKeyword}
	case value.form == formUntyped && hasTextInput(column.Kind): // A parameter must arrive as it was sent.
		value = t.convertKind(value, types.Text)
	}
	result := t.assignValue(value, column)
	if value.isUnrepeatable {
		return result
	}
	sqliteValue := convertToDynamic(value)
	switch {
	case column.Kind == types.Text && value.Kind == types.Numeric && value.isPlaceholder():
		sqliteValue = castWithSQLite(castWithSQLite(value, "REAL", types.Any), "TEXT", types.Text)
	case column.Kind == types.Text:
		sqliteValue = castWithSQLite(sqliteValue, "TEXT", types.Text)
	case value.constant != nil:
		sqliteValue = value
	}
	return t.requireSQLiteResult(result, sqliteValue)
}

// checkUnmarkedComparison converts, in place, the literals and parameters among values, which SQLite
// would compare as they are written.
func (t *translator) checkUnmarkedComparison(operator string, kind types.Kind, values []operand) {
	for index, value := range values {
		if value.form != formUntyped || value.isNull() || value.isUnrepeatable || !hasTextInput(kind) && (kind != types.Boolean || value.constant == nil) {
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
