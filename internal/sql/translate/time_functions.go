package translate

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

func lowerNow(*translator, *call) operand {
	return operand{valueType: newType(types.Timestamptz), sql: nowSQL}
}

// hasPostgreSQLClock reports whether CURRENT_TIMESTAMP and CURRENT_TIME have PostgreSQL's text.
func (t *translator) hasPostgreSQLClock() bool { return t.isPostgreSQL && t.unmarked == nil }

// convertToSQLiteClock gives CURRENT_TIMESTAMP and its like SQLite's text, and leaves any other value.
func convertToSQLiteClock(value operand) operand {
	if value.clockKeyword == "" {
		return value
	}
	return convertToText(value)
}

// matchSQLiteClocks converts values in place if one is a column with hasSQLiteReaders.
func matchSQLiteClocks(values []operand) {
	if slices.ContainsFunc(values, func(value operand) bool { return value.hasSQLiteReaders }) {
		for index, value := range values {
			values[index] = convertToSQLiteClock(value)
		}
	}
}

// lowerAssignedValue lowers e, which is assigned to the first of targets, if there is one.
func (t *translator) lowerAssignedValue(e *syntax.Expression, targets []*field, s *scope) operand {
	if inner := removeParentheses(e); inner.Kind == syntax.ExpressionSubquery {
		t.recordSQLiteTextResults(inner.Select, targets)
	} else if len(targets) > 0 && targets[0].hasSQLiteReaders {
		t.recordSQLiteTextChoices(e)
	}
	return t.lowerRowOrValue(e, s)
}

// recordSQLiteTextResults records the result columns of tree that a write assigns to a column with hasSQLiteReaders.
func (t *translator) recordSQLiteTextResults(tree *syntax.Select, targets []*field) {
	for _, core := range tree.Cores {
		var results []*syntax.Expression
		for _, column := range core.Columns {
			results = append(results, column.Expression)
		}
		for _, row := range append([][]*syntax.Expression{results}, core.Rows...) {
			for index := 0; index < min(len(row), len(targets)) && row[index] != nil; index++ { // A star hides the later positions.
				if e := removeParentheses(row[index]); targets[index].hasSQLiteReaders && e.Kind == syntax.ExpressionLiteral {
					t.recordSQLiteText(e)
				} else if targets[index].hasSQLiteReaders {
					t.recordSQLiteTextChoices(e)
				}
			}
		}
	}
}

// recordSQLiteTextChoices records e, which is assigned to such a column, and its alternatives if they are conditional.
func (t *translator) recordSQLiteTextChoices(e *syntax.Expression) {
	e = removeParentheses(e)
	isCase := e.Kind == syntax.ExpressionCase
	if !isCase && (e.Call == nil || !conditionalNames[e.Name]) {
		return
	}
	t.recordSQLiteText(e)
	for index, alternative := range e.Operands {
		isLast := index == len(e.Operands)-1
		isCondition := isCase && (index == 0 || index%2 == 1) || (e.Name == "iif" || e.Name == "if") && index%2 == 0
		if alternative != nil && (isLast || !isCondition) {
			t.recordSQLiteTextChoices(alternative)
		}
	}
}

func (t *translator) recordSQLiteText(e *syntax.Expression) {
	if t.isSQLiteText == nil {
		t.isSQLiteText = map[*syntax.Expression]bool{}
	}
	t.isSQLiteText[e] = true
}

// matchAssignedClocks converts alternatives in place if only a clock keyword would keep them from being text.
func (t *translator) matchAssignedClocks(values []operand) {
	if t.isSQLiteText[t.scale.expression] && !slices.ContainsFunc(values, func(value operand) bool { return value.Kind != types.Text && value.clockKeyword == "" }) {
		for index, value := range values {
			if value.clockKeyword != "" {
				values[index] = operand{valueType: untypedType, sql: value.clockKeyword}
			}
		}
	}
}

// lowerUnixEpoch has a dynamic result if an argument can be the modifier 'subsec'.
func lowerUnixEpoch(t *translator, c *call) operand {
	for index, argument := range c.arguments {
		if argument.constant == nil && index > 0 || argument.constant != nil && strings.Contains(strings.ToLower(argument.sql), "subsec") {
			return newCalendarSignature(valueType{likelyKind: types.Numeric})(t, c)
		}
	}
	return newCalendarSignature(newType(types.Integer))(t, c)
}

func formatClock(clock operand) operand {
	if clock.Kind == types.Date {
		return convertToText(clock)
	}
	return formatInfix(types.Text, clock, "||", newTextConstant("+00"))
}

// newCalendarSignature is for SQLite's date and time functions. They yield NULL for the offset +00, with
// which a timestamptz is stored in a text column.
func newCalendarSignature(resultType valueType) signature {
	return func(t *translator, c *call) operand {
		for index, argument := range c.arguments {
			if (t.isPostgreSQL || t.isForeign && t.audit == nil) && argument.Kind == types.Text && argument.form != formUntyped && argument.constant == nil && !argument.isVolatile && !argument.hasSQLiteReaders {
				c.arguments[index] = operand{sql: "iif(" + argument.enclose() + " GLOB '*:*+00', " + argument.enclose() + " || ':00', " + argument.sql + ")"}
			}
		}
		return newDynamicSignature(resultType)(t, c)
	}
}

// lowerDate is a cast, as in PostgreSQL. With modifiers, a number or 'now' it is SQLite's function.
func lowerDate(t *translator, c *call) operand {
	if len(c.arguments) == 1 {
		if argument := c.arguments[0]; argument.form == formUntyped && argument.isPlaceholder() && !t.isDeclaredText(argument) {
			if t.isSQLiteClient { // Each other use then converts the original text.
				argument = t.convertKind(argument, types.Text)
			}
			c.arguments[0] = t.convertKind(argument, types.Timestamptz)
		}
		c.arguments[0] = t.bindAsLocalTime(c.arguments[0])
		if argument := c.arguments[0]; argument.Kind.HasDate() || t.isPostgreSQL && !isNative(argument.Kind) && argument.Kind != types.Numeric ||
			argument.Kind == types.Text && !strings.EqualFold(argument.sql, "'now'") {
			return t.castValue(argument, types.Type{Kind: types.Date})
		}
	}
	return newCalendarSignature(untypedType)(t, c)
}

func lowerDateTrunc(t *translator, c *call) operand {
	kind := types.Timestamptz
	if c.arguments[1].Kind == types.Timestamp {
		kind = types.Timestamp
	}
	return t.callZonedScalar("timestamp_trunc", kind, t.convertKind(c.arguments[0], types.Text), t.convertKind(c.arguments[1], kind))
}

var sampleTexts = map[types.Kind]string{types.Date: "2000-01-01", types.Interval: "1 day"}

// checkExtractedUnit refuses a literal unit for which the named function fails on every value of kind.
func (t *translator) checkExtractedUnit(name string, unit operand, kind types.Kind) {
	if !t.isPostgreSQL || unit.constant == nil || unit.isNull() || unit.Kind != types.Text {
		return
	}
	sample := requireSuccess(kind.ParseText([]byte(sampleTexts[kind])))
	if _, err := function.Scalars[name].Call([]query.Value{*unit.constant, sample}); err != nil {
		panic(sqlstate.ConvertError(err).WithHint("Extract another unit, such as epoch or day."))
	}
}

func lowerExtract(t *translator, c *call) operand {
	source, name := c.arguments[1], "timestamp_extract"
	switch {
	case source.Kind == types.Interval, source.Kind == types.Date && c.name == "extract":
		name = source.Kind.String() + "_extract"
		t.checkExtractedUnit(name, c.arguments[0], source.Kind)
	case source.Kind == types.Date, source.Kind == types.Timestamp:
		source = t.convertKind(source, types.Timestamp)
	default:
		source = t.convertKind(source, types.Timestamptz)
	}
	result := t.callZonedScalar(name, types.Numeric, t.convertKind(c.arguments[0], types.Text), source)
	if c.name == "date_part" {
		return t.convertKind(result, types.Float)
	}
	return result
}
