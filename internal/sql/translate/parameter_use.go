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

// inferInClauseOrder returns declared with the kinds that PostgreSQL infers, and their variants. The result is nil if
// the kinds equal those in inferred and no variant matters.
// PostgreSQL analyzes result columns before WHERE, and WHERE before SET, but they are lowered the other way around.
// With hasConflict, that order has led to a conflict, which a declared kind avoids unless PostgreSQL has it too.
func inferInClauseOrder(text string, statement syntax.Statement, declared, inferred []Parameter, hasConflict bool, catalog Catalog) (result []Parameter, variants map[int]typeVariant) {
	state := &translation{catalog: catalog, followsClauseOrder: true, variantTracker: variantTracker{inferredVariants: map[int]typeVariant{}}}
	ordered, err := translateStatement(state, SemanticsPostgreSQL, text, statement, declared)
	if hasConflict && err != nil { // Otherwise an error after the first use of a parameter is irrelevant here.
		return nil, nil
	}
	if variants = state.getRelevantVariants(); variants != nil {
		result = slices.Clone(declared)
	}
	for index, parameter := range ordered.Parameters {
		if parameter.isInferred && (parameter.Kind != inferred[index].Kind || hasConflict && parameter.Kind != types.Text) {
			if result == nil {
				result = slices.Clone(declared)
			}
			result[index].Kind = parameter.Kind
		}
	}
	return result, variants
}

// inferParameters calls lower, which lowers a later clause early, if t.followsClauseOrder is set.
func (t *translator) inferParameters(lower func()) {
	if t.followsClauseOrder {
		t.followsClauseOrder = false // Otherwise the work would double with each level of subqueries.
		lower()
		t.followsClauseOrder = true
	}
}

// isDeclaredText reports whether a PostgreSQL client has declared placeholder as text, as JDBC's setString does.
func (t *translator) isDeclaredText(placeholder operand) bool {
	if t.isSQLiteClient || len(placeholder.parameters) != 1 {
		return false
	}
	parameter := t.parameters[placeholder.parameters[0]]
	return parameter == Parameter{Kind: types.Text, IsZonedText: parameter.IsZonedText}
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
