package translate

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// signatures covers SQLite's functions and those that Quorate adds, except for dynamicFunctionNames.
var signatures = indexByName(map[string]signature{
	"count random changes total_changes last_insert_rowid row_number rank dense_rank": newDynamicSignature(newType(types.Integer)),

	"unicode json_array_length json_valid json_error_position": newDynamicSignature(narrowIntegerType),

	"percent_rank cume_dist total median percentile percentile_cont percentile_disc bm25": newDynamicSignature(newType(types.Float)),

	"printf quote typeof soundex unistr sqlite_version json json_pretty json_type": newDynamicSignature(untypedType),

	"json_array json_object json_insert json_replace json_set json_remove json_patch json_quote json_group_array " +
		"json_group_object": newJSONSignature(untypedType),

	"jsonb jsonb_array jsonb_object jsonb_insert jsonb_replace jsonb_set jsonb_remove jsonb_patch jsonb_group_array " +
		"jsonb_group_object": newJSONSignature(newType(types.Bytea)),

	"asinh atan atan2 cos cosh degrees log2 pi radians sin sinh tan tanh": newTypedSignature(types.Float, types.Float),

	"json_extract":                    newDynamicSignature(jsonValueType),
	"unhex":                           newDynamicSignature(newType(types.Bytea)),
	"hex":                             requireArguments(1, 1, lowerHex),
	"like glob":                       newTypedSignature(types.Boolean, types.Text),
	"ntile":                           newTypedSignature(types.Integer, types.Integer),
	"char":                            newTypedSignature(types.Text, types.Integer),
	"randomblob zeroblob":             newTypedSignature(types.Bytea, types.Integer),
	"length octet_length instr":       lowerMeasurement,
	"trim ltrim rtrim replace":        lowerTextFunction,
	"string_agg group_concat":         lowerTextFunction,
	"concat concat_ws format":         lowerConcat,
	"lower upper":                     requireArguments(1, 1, lowerCaseMapping),
	"substr substring":                requireArguments(2, 3, lowerSubstring),
	"right":                           requireArguments(2, 2, lowerRight),
	"coalesce ifnull likely unlikely": lowerChoice,
	"first_value last_value":          lowerChoice,
	"lag lead nth_value likelihood":   requireArguments(1, 3, lowerOffsetFunction),
	"iif if":                          lowerConditional,
	"nullif":                          requireArguments(2, 2, lowerNullIf),
	"min max":                         lowerExtremum,
	"least greatest":                  requireArguments(1, math.MaxInt8, lowerLeastOrGreatest),
	"sum":                             requireArguments(1, 1, lowerSum),
	"avg":                             requireArguments(1, 1, lowerAverage),
	"abs sign ceil ceiling floor":     requireArguments(1, 1, lowerNumberFunction),
	"round trunc":                     requireArguments(1, 2, lowerRounding),
	"trim_scale":                      requireArguments(1, 1, lowerTrimScale),
	"mod":                             requireArguments(2, 2, lowerModulo),
	"sqrt exp ln log log10":           requireArguments(1, 1, lowerFloatFunction),
	"acos asin acosh atanh":           requireArguments(1, 1, lowerFloatFunction),
	"pow power":                       requireArguments(2, 2, lowerFloatFunction),
	"time datetime strftime timediff": newCalendarSignature(untypedType),
	"unixepoch":                       lowerUnixEpoch,
	"julianday":                       newCalendarSignature(newType(types.Float)),
	"date":                            lowerDate,
	"date_trunc":                      requireArguments(2, 2, lowerDateTrunc),
	"extract date_part":               requireArguments(2, 2, lowerExtract),
	"now":                             requireArguments(0, 0, lowerNow),
	"gen_random_uuid":                 requireArguments(0, 0, lowerRandomUUID),
})

// postgreSQLSignatures replaces signatures for the names that mean something else in PostgreSQL.
var postgreSQLSignatures = indexByName(map[string]signature{
	"random":                            requireArguments(0, 0, lowerRandom),
	"like":                              lowerLikeFunction,
	"string_agg":                        requireArguments(2, 2, lowerStringAggregate),
	"substring":                         requireArguments(2, 3, lowerStandardSubstring),
	"abs sign ceil ceiling floor round": lowerUntypedAsFloat,
	"octet_length":                      requireArguments(1, 1, lowerOctetLength),
	"lag lead":                          requireArguments(1, 3, lowerNeighbor),
	"replace":                           requireArguments(3, 3, lowerReplace),
	"format":                            lowerFormat,
	"json_array":                        lowerJSONArray,
	"json_array_length":                 lowerArrayLength,
	"json_object jsonb_object":          lowerJSONObject,
	"json jsonb":                        requireArguments(1, 1, lowerJSONConstructor),
})

// dynamicFunctionNames lists the functions that PostgreSQL lacks, and whose results have SQLite's typing.
var dynamicFunctionNames = indexByName(map[string]bool{
	"jsonb_extract json_array_insert jsonb_array_insert subtype unistr_quote regexp regexpi match highlight snippet": true,
})

// isDynamicFunction includes SQLite's extensions, and package function, whose calls are in dumps.
func isDynamicFunction(name string) bool {
	return dynamicFunctionNames[name] || slices.ContainsFunc([]string{function.Prefix, "sqlite_", "fts5", "rtree", "geopoly_", "ieee754"},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// newDynamicSignature is for a function that PostgreSQL lacks, or that ignores the types of its arguments.
func newDynamicSignature(resultType valueType) signature {
	return func(t *translator, c *call) operand {
		for index, argument := range c.arguments {
			switch {
			case c.isDistinct && (argument.Kind != types.Numeric || !strings.HasPrefix(c.name, "json")):
			case argument.Kind.HasDate() && c.name != "quote" && c.name != "typeof" && c.name != "count":
				c.arguments[index] = canonicalizeArgument(argument) // SQLite's date functions yield NULL for the offset +00.
			default:
				c.arguments[index] = convertToDynamic(argument)
			}
		}
		return t.formatCall(c, c.name, resultType)
	}
}

// newJSONSignature embeds a computed JSON argument as a document, as SQLite does with the result of ->.
func newJSONSignature(resultType valueType) signature {
	return func(t *translator, c *call) operand {
		for index, argument := range c.arguments {
			if argument.Kind.IsJSON() && argument.form != formStored {
				c.arguments[index] = callBuiltin("json", untypedType, argument)
			}
		}
		return newDynamicSignature(resultType)(t, c)
	}
}

func newTypedSignature(resultKind, argumentKind types.Kind) signature {
	return func(t *translator, c *call) operand {
		for index, argument := range c.arguments {
			c.arguments[index] = t.convertKind(argument, argumentKind)
		}
		return t.formatCall(c, c.name, newType(resultKind))
	}
}

func lowerHex(t *translator, c *call) operand {
	if indexes := c.arguments[0].parameters; len(indexes) > 0 && t.parameters[indexes[0]].Kind == types.Any {
		c.arguments[0] = t.convertKind(c.arguments[0], types.Bytea)
	}
	return newDynamicSignature(untypedType)(t, c)
}

func lowerMeasurement(t *translator, c *call) operand {
	for index, argument := range c.arguments {
		if c.arguments[0].Kind == types.Bytea {
			c.arguments[index] = t.convertKind(argument, types.Bytea)
		} else {
			c.arguments[index] = t.convertToString(argument)
		}
	}
	return t.formatCall(c, c.name, narrowIntegerType)
}

func lowerTextFunction(t *translator, c *call) operand {
	for index, argument := range c.arguments {
		c.arguments[index] = t.convertToString(argument)
	}
	return t.formatCall(c, c.name, newType(types.Text))
}

// lowerConcat uses the output form of a boolean, t or f, where a cast gives true or false.
func lowerConcat(t *translator, c *call) operand {
	if c.name == "format" && (len(c.arguments) == 0 || c.arguments[0].constant == nil ||
		strings.Contains(strings.NewReplacer("%%", "", "%s", "").Replace(c.arguments[0].sql), "%")) {
		if t.isSQLiteClient {
			return newDynamicSignature(untypedType)(t, c)
		}
		panic(c.newError("format() needs a constant with only %s and %%. SQLite's function is also named printf()."))
	}
	t.audit.inspectText(c.name, c.arguments...)
	for index, argument := range c.arguments {
		if argument.Kind == types.Boolean {
			c.arguments[index] = callScalar("format_boolean", types.Text, argument)
		} else if t.isPostgreSQL {
			c.arguments[index] = restorePadding(argument)
		}
	}
	return lowerTextFunction(t, c)
}

func lowerCaseMapping(t *translator, c *call) operand {
	result := callScalar(c.name, types.Text, t.convertToString(c.arguments[0]))
	if c.arguments[0].hasASCIIIndex && c.arguments[0].Kind == types.Text {
		result.asciiSQL = callBuiltin(c.name, result.valueType, c.arguments[0]).sql
	}
	return result
}

func lowerSubstring(t *translator, c *call) operand {
	if c.arguments[0].Kind != types.Bytea {
		c.arguments[0] = t.convertToString(c.arguments[0])
	}
	for index := 1; index < len(c.arguments); index++ {
		if bound := c.arguments[index]; c.name == "substring" && bound.Kind == types.Text && bound.constant != nil && !bound.isNull() {
			panic(c.newError("Regular expressions are not supported. Pass the start and length as integers."))
		}
		c.arguments[index] = t.convertToInteger(c.arguments[index])
		if !t.isSQLiteClient || c.arguments[0].Kind == types.Bytea { // In SQLite a negative bound counts backward.
			c.arguments[index] = callScalar("substr_bound", types.Integer, c.arguments[index])
		}
	}
	switch c.arguments[0].Kind {
	case types.Any:
		return t.formatCall(c, c.name, valueType{likelyKind: types.Text})
	case types.Bytea: // SQLite's function yields NULL for an empty blob.
		return callScalar("bytea_substr", types.Bytea, append(c.arguments, newIntegerConstant(math.MaxInt32))[:3]...)
	default:
		return t.formatCall(c, c.name, newType(types.Text))
	}
}

func lowerRight(t *translator, c *call) operand {
	length := callScalar("substr_bound", types.Integer, t.convertToInteger(c.arguments[1]))
	return callBuiltin("substr", newType(types.Text), t.convertToString(c.arguments[0]), newOperation(types.Integer, "-"+length.enclose()), length)
}

func lowerChoice(t *translator, c *call) operand {
	return t.formatChoice(c.name, c.arguments, func(resultType valueType) operand { return t.formatCall(c, c.name, resultType) })
}

// mergeArguments is mergeValues for the arguments that convertOther leaves, by returning false.
func (t *translator) mergeArguments(c *call, convertOther func(index int) bool) operand {
	var indexes []int
	var values []operand
	for index := range c.arguments {
		if !convertOther(index) {
			indexes, values = append(indexes, index), append(values, c.arguments[index])
		}
	}
	resultType := t.mergeValues(c.name, values)
	for valueIndex, index := range indexes {
		c.arguments[index] = values[valueIndex]
	}
	return t.formatCall(c, c.name, resultType)
}

// lowerOffsetFunction is the signature (value, offset, default value).
func lowerOffsetFunction(t *translator, c *call) operand {
	return t.mergeArguments(c, func(index int) bool {
		if index == 1 {
			c.arguments[index] = convertToDynamic(t.convertToNumber(c.arguments[index], types.Integer))
		}
		return index == 1
	})
}

// lowerConditional is the signature (condition, value, condition, value, ..., default value).
func lowerConditional(t *translator, c *call) operand {
	return t.mergeArguments(c, func(index int) bool {
		isCondition := index%2 == 0 && index+1 < len(c.arguments)
		if isCondition {
			c.arguments[index] = t.convertToCondition(c.arguments[index])
		}
		return isCondition
	})
}

// lowerNullIf keeps the type of the first argument if PostgreSQL compares the two without converting it.
func lowerNullIf(t *translator, c *call) operand {
	first := c.arguments[0]
	if first.Kind.HasDate() || first.Kind == types.JSONB || isFloat4(first) || slices.ContainsFunc(c.arguments, isPadded) {
		t.refuseVolatileCall(first.isVolatile, "nullif of type "+first.Kind.String())
		isEqual := t.compareValues("=", first, c.arguments[1])
		first = t.convertNullIfResult(first, c.arguments[1])
		return operand{valueType: first.valueType, sql: "CASE WHEN " + isEqual.sql + " THEN NULL ELSE " + first.sql + " END"}
	}
	if !usesFloat4Operator(c.arguments...) {
		c.arguments[1] = widenFloat4(c.arguments[1])
	}
	result := lowerExtremum(t, c)
	if result.Kind == types.Integer && first.Kind == types.Integer {
		result.Type = first.Type
	}
	return result
}

// prepareAlternatives converts arguments that are compared with each other, and of which one is the result.
func (t *translator) prepareAlternatives(c *call) valueType {
	resultType := t.mergeValues(c.name, c.arguments)
	for index, argument := range c.arguments {
		c.arguments[index] = t.prepareKey(t.convertToMergedType(argument, resultType.Type), true)
	}
	if resultType.Kind != types.Numeric {
		resultType.form, resultType.parameters = formCanonical, nil
	}
	return resultType
}

func lowerExtremum(t *translator, c *call) operand {
	resultType := t.prepareAlternatives(c)
	resultType.isVarchar = false // PostgreSQL has min, max and the = of nullif only for text.
	return t.formatCall(c, c.name, resultType)
}

// lowerLeastOrGreatest replaces each NULL by another argument, because min() and max() do not skip it.
func lowerLeastOrGreatest(t *translator, c *call) operand {
	mayBeNull := func(argument operand) bool {
		return !argument.isVolatile && !argument.isNotNull && (argument.constant == nil || argument.isNull())
	}
	t.refuseVolatileCall(slices.ContainsFunc(c.arguments, func(argument operand) bool { return argument.isVolatile }) && slices.ContainsFunc(c.arguments, mayBeNull),
		c.name+" with a value that can be NULL")
	resultType := t.prepareAlternatives(c)
	if len(c.arguments) == 1 {
		return c.arguments[0]
	}
	const maxRepeatedBytes = 16 << 20
	values := slices.Clone(c.arguments)
	for index := range values {
		c.arguments[index] = callBuiltin("coalesce", resultType, slices.Concat(values[index:], values[:index])...)
		if len(values)*(len(c.arguments[index].sql)-len(t.text)) > maxRepeatedBytes {
			panic(sqlstate.NewError(sqlstate.StatementTooComplex, "calls of greatest and least are nested too deeply").
				WithHint("Pass all values to one call, as in greatest(a, b, c), or compute the inner call in a subquery."))
		}
		t.addWork(len(c.arguments[index].sql))
	}
	if c.name == "least" {
		// min() yields the last of equal values, such as 2 and 2.0. Other types keep the SQL that indexes contain.
		if resultType.Kind == types.Interval || resultType.Kind == types.Numeric && resultType.form != formStored {
			slices.Reverse(c.arguments)
		}
		return t.formatCall(c, "min", resultType)
	}
	return t.formatCall(c, "max", resultType)
}

func lowerRandomUUID(*translator, *call) operand {
	return callScalar("uuid_v4", types.UUID, callBuiltin("randomblob", valueType{}, newIntegerConstant(types.UUIDBytes)))
}
