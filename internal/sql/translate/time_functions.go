package translate

import (
	"slices"
	"strings"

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
			if t.isPostgreSQL && argument.Kind == types.Text && argument.form != formUntyped && argument.constant == nil && !argument.isVolatile && !argument.hasSQLiteReaders {
				c.arguments[index] = operand{sql: "iif(" + argument.enclose() + " GLOB '*:*+00', " + argument.enclose() + " || ':00', " + argument.sql + ")"}
			}
		}
		return newDynamicSignature(resultType)(t, c)
	}
}

// lowerDate is a cast, as in PostgreSQL. With modifiers, a number or 'now' it is SQLite's function.
func lowerDate(t *translator, c *call) operand {
	if len(c.arguments) == 1 {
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

func lowerExtract(t *translator, c *call) operand {
	source, name := c.arguments[1], "timestamp_extract"
	switch {
	case source.Kind == types.Interval, source.Kind == types.Date && c.name == "extract":
		name = source.Kind.String() + "_extract"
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
