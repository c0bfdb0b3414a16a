package translate

import (
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// lowerTableArguments returns the arguments of a table function, and gives result the columns that it has in PostgreSQL.
func (t *translator) lowerTableArguments(table *syntax.Source, result *source, s *scope) string {
	s.qualifiesNames = true
	name, arguments := strings.ToLower(table.Name.Unquote()), t.lowerValues(table.Arguments, s)
	s.qualifiesNames = false
	if name == "generate_series" {
		return t.lowerSeries(arguments, result, s)
	}
	if kind, found := memberFunctionKinds[name]; found && t.isPostgreSQL && !t.isSQLiteClient && len(arguments) == 1 {
		arguments[0] = t.adaptMemberFunction(arguments[0], kind, result, s)
	}
	for index, argument := range arguments {
		arguments[index] = convertToDynamic(argument)
	}
	return formatRow(arguments)
}

// lowerSeries names the column after the table. SQLite's name for it remains valid where it has no other meaning.
func (t *translator) lowerSeries(arguments []operand, result *source, s *scope) string {
	for index, argument := range arguments {
		arguments[index] = t.convertToInteger(argument)
	}
	if len(arguments) == 3 && t.isPostgreSQL { // SQLite would take the step 1.
		arguments[2] = failWhen(arguments[2].enclose()+" = 0", newFailure(sqlstate.InvalidParameterValue, "step size cannot equal zero"), arguments[2])
	}
	if t.isPostgreSQL && !t.isSQLiteClient {
		column := newField("value", inheritWidth(operand{valueType: newType(types.Integer)}, arguments...).valueType)
		synonym := column
		synonym.isHidden, synonym.computeValue = true, func() operand { return s.useReference(reference{result, &result.fields[0]}, true) }
		column.name = foldName(result.token)
		result.fields = []field{column, synonym}
	}
	return formatRow(arguments)
}
