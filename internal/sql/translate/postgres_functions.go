package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// These functions differ between the dialects only for unusual arguments.

var oppositeNeighbors = map[string]string{"lag": "lead", "lead": "lag"}

// lowerNeighbor handles the offsets of lag and lead that SQLite does not define: negative ones and NULL.
func lowerNeighbor(t *translator, c *call) operand {
	result := lowerOffsetFunction(t, c)
	if len(c.arguments) < 2 {
		return result
	}
	offset := c.arguments[1]
	if offset.constant != nil && !offset.isNull() && offset.constant.Integer() >= 0 {
		return result
	}
	c.arguments[1] = newOperation(types.Integer, "-"+offset.enclose())
	opposite := t.formatCall(c, oppositeNeighbors[c.name], result.valueType)
	result.sql = "CASE " + offset.enclose() + " >= 0 WHEN 1 THEN " + result.sql + " WHEN 0 THEN " + opposite.sql + " END"
	return result
}

// lowerReplace yields NULL for a NULL replacement, which SQLite ignores if the searched text is empty.
func lowerReplace(t *translator, c *call) operand {
	result := lowerTextFunction(t, c)
	searched, replacement := c.arguments[1], c.arguments[2]
	if searched.constant != nil && searched.sql != "''" || replacement.constant != nil && !replacement.isNull() {
		return result
	}
	result.sql = "CASE WHEN " + replacement.enclose() + " IS NOT NULL THEN " + result.sql + " END"
	return result
}

func lowerFormat(t *translator, c *call) operand {
	result := lowerConcat(t, c)
	if strings.Count(strings.ReplaceAll(c.arguments[0].sql, "%%", ""), "%s") >= len(c.arguments) {
		panic(sqlstate.NewError(sqlstate.InvalidParameterValue, "too few arguments for format(%.64s)", c.arguments[0].sql))
	}
	return result
}

func lowerOctetLength(t *translator, c *call) operand {
	c.arguments[0] = restorePadding(c.arguments[0])
	return lowerMeasurement(t, c)
}

// lowerStringAggregate avoids empty values in a window, whose separators SQLite loses when the frame moves.
func lowerStringAggregate(t *translator, c *call) operand {
	result := lowerTextFunction(t, c)
	if !strings.Contains(c.outerClauses, " OVER ") {
		return result
	}
	value, separator := c.arguments[0], c.arguments[1]
	if separator.constant == nil || len(separator.constant.Bytes()) == 0 {
		c.arguments[0] = failWhen(value.enclose()+" = ''", newFailure(sqlstate.FeatureNotSupported,
			"string_agg of an empty string in a window needs a literal separator"+sqlstate.HintSeparator+"Skip it with nullif(value, '')."), value)
		return lowerTextFunction(t, c)
	}
	c.arguments = []operand{formatInfix(types.Text, separator, "||", value), newTextConstant("")}
	return callBuiltin("substr", result.valueType, lowerTextFunction(t, c), newOperation(types.Integer, "length("+separator.sql+") + 1"))
}

// lowerStandardSubstring refuses parameters without a type, which PostgreSQL takes for a pattern.
func lowerStandardSubstring(t *translator, c *call) operand {
	if !t.isSQLiteClient && !slices.ContainsFunc(c.arguments[1:], func(bound operand) bool { return bound.form != formUntyped || !bound.isPlaceholder() }) {
		panic(c.newError("Regular expressions are not supported. For a start and a length, use substr()."))
	}
	return lowerSubstring(t, c)
}

// lowerUntypedAsFloat gives a single argument without a type PostgreSQL's preferred one.
func lowerUntypedAsFloat(t *translator, c *call) operand {
	if len(c.arguments) == 1 && !t.isSQLiteClient && c.arguments[0].form == formUntyped && (c.arguments[0].constant != nil || c.arguments[0].isPlaceholder()) {
		c.arguments[0] = t.convertKind(c.arguments[0], types.Float)
	}
	return signatures[c.name](t, c)
}
