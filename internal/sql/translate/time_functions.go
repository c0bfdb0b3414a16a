package translate

import (
	"strings"

	"quorate/internal/sql/types"
)

func lowerNow(*translator, *call) operand {
	return operand{valueType: newType(types.Timestamptz), sql: nowSQL}
}

// lowerDate is a cast, as in PostgreSQL. With modifiers, a number or 'now' it is SQLite's function.
func lowerDate(t *translator, c *call) operand {
	if len(c.arguments) == 1 {
		if argument := c.arguments[0]; argument.Kind.HasDate() || argument.Kind == types.Text && !strings.EqualFold(argument.sql, "'now'") {
			return t.castValue(argument, types.Type{Kind: types.Date})
		}
	}
	return newDynamicSignature(untypedType)(t, c)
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
