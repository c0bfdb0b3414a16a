package translate

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/types"
)

// prepareNumberArgument gives the first argument of c a type, which is a number or Any, and returns it.
func (t *translator) prepareNumberArgument(c *call) operand {
	argument := t.convertToNumber(c.arguments[0], types.Numeric)
	if argument.Kind > types.Float {
		panic(c.newError(getUsageHint(argument.Kind, argument.Kind)))
	}
	c.arguments[0] = argument
	return argument
}

func lowerSum(t *translator, c *call) operand {
	t.audit.inspectOperation(c.name, c.arguments...)
	if c.arguments[0].Kind == types.Interval {
		return t.formatCall(c, function.Prefix+"interval_sum", newType(types.Interval))
	}
	switch argument := t.prepareNumberArgument(c); {
	case argument.Kind == types.Any:
		return t.formatCall(c, c.name, valueType{likelyKind: types.Numeric})
	case argument.Kind == types.Float && (t.isPostgreSQL || isFloat4(argument)):
		return t.lowerFloatAggregate(c)
	case argument.Kind == types.Float:
		c.arguments[0] = t.prepareKey(argument, true)
		return t.formatCall(c, c.name, newType(types.Float))
	case argument.Kind == types.Integer: // SQLite's sum is exact or fails.
		c.arguments[0] = t.prepareKey(argument, true)
		sum := t.formatCall(c, c.name, valueType{Type: types.Type{Kind: types.Integer}, form: formStored})
		if argument.Precision == 0 && t.audit == nil { // An audit must not mistake it for a stored numeric.
			return sum.withKind(types.Numeric)
		}
		return sum
	case argument.form == formStored && argument.Scale > 0:
		return canonicalize(t.formatCall(c, function.Prefix+"numeric_sum", argument.valueType))
	default:
		return t.formatCall(c, function.Prefix+"numeric_sum", newType(types.Numeric))
	}
}

func lowerAverage(t *translator, c *call) operand {
	t.audit.inspectOperation(c.name, c.arguments...)
	argument := t.prepareNumberArgument(c)
	if argument.Kind == types.Float && (t.isPostgreSQL || isFloat4(argument)) {
		return t.lowerFloatAggregate(c)
	}
	if argument.Kind == types.Any || argument.Kind == types.Float {
		c.arguments[0] = t.prepareKey(argument, true)
		return t.formatCall(c, c.name, newType(types.Float))
	}
	c.arguments[0] = t.prepareNumber(argument, types.Numeric)
	return t.formatCall(c, function.Prefix+"numeric_avg", newType(types.Numeric))
}

func lowerNumberFunction(t *translator, c *call) operand {
	switch argument := t.prepareNumberArgument(c); {
	case argument.Kind == types.Numeric:
		return callScalar("numeric_"+strings.TrimSuffix(c.name, "ing"), types.Numeric, t.prepareNumber(argument, types.Numeric))
	case argument.Kind == types.Any:
		return t.formatCall(c, c.name, valueType{likelyKind: types.Numeric})
	case c.name == "abs" && isFloat4(argument): // SQLite's function keeps the sign of -0, and the addition removes it.
		return operand{valueType: valueType{Type: types.Float4}, sql: t.formatCall(c, c.name, valueType{}).sql + " + 0.0", binding: bindingOperator}
	case c.name == "abs":
		c.arguments[0] = t.prepareKey(argument, true)
		return t.formatCall(c, c.name, argument.valueType)
	default: // PostgreSQL converts an integer to double precision.
		c.arguments[0] = t.prepareKey(widenFloat4(argument), true)
		return castWithSQLite(t.formatCall(c, c.name, valueType{}), "REAL", types.Float)
	}
}

func lowerRounding(t *translator, c *call) operand {
	t.audit.inspectOperation(c.name, c.arguments...)
	argument, scale, hasScale := t.prepareNumberArgument(c), newIntegerConstant(0), len(c.arguments) > 1
	if hasScale {
		scale = t.convertToInteger(c.arguments[1])
		c.arguments[1] = scale
	}
	t.audit.inspectRounding(c.name, argument, scale)
	switch {
	case argument.Kind == types.Numeric, argument.Kind == types.Integer && hasScale:
		return callScalar("numeric_"+c.name, types.Numeric, argument, scale)
	case argument.Kind == types.Any, hasScale: // PostgreSQL has no such function.
		return t.formatCall(c, c.name, newType(types.Float))
	case c.name == "round":
		return callScalar("float8_round", types.Float, widenFloat4(argument))
	default:
		return lowerNumberFunction(t, c)
	}
}

func lowerModulo(t *translator, c *call) operand {
	return inheritWidth(t.computeArithmetic("%", c.arguments[0], c.arguments[1]), c.arguments...)
}

var floatFunctionNames = map[string]string{"log": "log10", "pow": "power"}

// lowerFloatFunction refuses the arguments for which PostgreSQL would compute a numeric.
func lowerFloatFunction(t *translator, c *call) operand {
	hasKind := func(kind types.Kind) bool {
		return slices.ContainsFunc(c.arguments, func(argument operand) bool { return argument.Kind == kind })
	}
	if isTrigonometric := c.name[0] == 'a'; hasKind(types.Numeric) && !hasKind(types.Float) && !isTrigonometric {
		panic(c.newError("For an approximate result, pass CAST(value AS DOUBLE PRECISION)."))
	}
	for index, argument := range c.arguments {
		c.arguments[index] = t.prepareNumber(argument, types.Float)
	}
	return callScalar("float8_"+cmp.Or(floatFunctionNames[c.name], c.name), types.Float, c.arguments...)
}
