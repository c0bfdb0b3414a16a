package translate

import (
	"slices"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A parameter is converted once, to the kind of the use that is lowered first. This file refuses the
// uses that need a part of the value which that conversion, or the client's, would drop.

const codeAmbiguousParameter sqlstate.Code = "42P08"

func newParameterConflict(placeholder string, first, second types.Kind) *sqlstate.Error {
	return sqlstate.NewError(codeAmbiguousParameter, "parameter %.64s is used with the types %s and %s", placeholder, first, second).
		WithHint("Use a separate parameter for each type, or cast it to the same type at every use.")
}

func isParameterConflict(err error) bool {
	return sqlstate.ConvertError(err).Code == codeAmbiguousParameter
}

// inferInClauseOrder returns declared with the kinds that PostgreSQL infers, or nil if they equal those in
// inferred. PostgreSQL analyzes result columns before WHERE, and WHERE before SET, but they are lowered the other way around.
// With hasConflict, that order has led to a conflict, which a declared kind avoids unless PostgreSQL has it too.
func inferInClauseOrder(text string, statement syntax.Statement, declared, inferred []Parameter, hasConflict bool, catalog Catalog) (result []Parameter) {
	ordered, err := translateStatement(&translation{catalog: catalog, followsClauseOrder: true}, SemanticsPostgreSQL, text, statement, declared)
	if hasConflict && err != nil { // Otherwise an error after the first use of a parameter is irrelevant here.
		return nil
	}
	for index, parameter := range ordered.Parameters {
		hasFloat4Use := parameter.isInferredFloat4 || inferred[index].isInferredFloat4
		if parameter.isInferred && (parameter.Kind != inferred[index].Kind || hasFloat4Use || hasConflict && parameter.Kind != types.Text) {
			if result == nil {
				result = slices.Clone(declared)
			}
			result[index].Kind, result[index].IsFloat4 = parameter.Kind, parameter.isInferredFloat4
		}
	}
	return result
}

// inferParameters calls lower, which lowers a later clause early, if t.followsClauseOrder is set.
func (t *translator) inferParameters(lower func()) {
	if t.followsClauseOrder {
		t.followsClauseOrder = false // Otherwise the work would double with each level of subqueries.
		lower()
		t.followsClauseOrder = true
	}
}

// inferFloat4Parameters records single precision for the parameters of value that have no kind yet.
// inferInClauseOrder applies it to their other uses.
func (t *translator) inferFloat4Parameters(value operand) {
	for _, index := range value.parameters {
		if value.form == formUntyped && t.parameters[index].Kind == types.Any {
			t.parameters[index] = Parameter{Kind: types.Float, isInferred: true, isInferredFloat4: true, clauseNumber: t.clauseNumber}
		}
	}
}

// inferInsertedFloat4 is inferFloat4Parameters for an inserted row. A parameter that a column of another
// type also receives keeps double precision. PostgreSQL refuses such a row.
func (t *translator) inferInsertedFloat4(values []operand, targets []*field) {
	if t.isSQLiteClient || len(values) != len(targets) || !slices.ContainsFunc(targets, func(column *field) bool { return column.Type == types.Float4 }) {
		return
	}
	hasOtherTarget := map[int]bool{}
	for index, value := range values {
		for _, parameterIndex := range value.parameters {
			hasOtherTarget[parameterIndex] = hasOtherTarget[parameterIndex] || targets[index].Type != types.Float4
		}
	}
	for _, value := range values {
		if len(value.parameters) == 1 && !hasOtherTarget[value.parameters[0]] {
			t.inferFloat4Parameters(value)
		}
	}
}

// isDeclaredText reports whether a PostgreSQL client has declared placeholder as text, as JDBC's setString does.
func (t *translator) isDeclaredText(placeholder operand) bool {
	return !t.isSQLiteClient && len(placeholder.parameters) == 1 && t.parameters[placeholder.parameters[0]] == Parameter{Kind: types.Text}
}

// checkTimeConversion refuses to add a time of day or an offset to a parameter that was inferred without it.
func checkTimeConversion(placeholder string, inferred, required types.Kind) {
	if inferred.HasDate() && required.HasDate() && inferred < required {
		panic(newParameterConflict(placeholder, inferred, required))
	}
}

// checkReusedOperand refuses value if the kind of an earlier use changes its arithmetic with other.
func checkReusedOperand(operator string, value, other operand) {
	if value.isReusedParameter && other.constant == nil && value.Kind.IsNumber() && value.Kind > other.Kind &&
		(other.Kind == types.Numeric || other.Kind == types.Integer && operator == "/") {
		panic(newParameterConflict(value.sql, value.Kind, other.Kind))
	}
}

// convertIntervalFactor gives a parameter that multiplies other, if that is an interval, PostgreSQL's type
// double precision. A driver would truncate a fraction for an integer parameter.
func (t *translator) convertIntervalFactor(factor, other operand) operand {
	if t.isSQLiteClient || other.Kind != types.Interval || !factor.isPlaceholder() || factor.form != formUntyped && factor.Kind != types.Float {
		return factor
	}
	factor = t.convertKind(factor, types.Float)
	failure := newFailure(sqlstate.FeatureNotSupported, "the factor of an interval must be a whole number"+
		sqlstate.HintSeparator+"Multiply a smaller unit, such as INTERVAL '1 second'.")
	return failWhen(factor.sql+" <> round("+factor.sql+")", failure, t.convertKind(factor, types.Integer))
}
