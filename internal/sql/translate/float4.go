package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// float4Marker precedes the type of a column of types.Float4. A column that was declared without it, by
// another protocol or release, has double precision. Schemas contain it, so it cannot change.
const float4Marker = "/* quorate_float4 */ "

func isFloat4(value operand) bool { return value.Type == types.Float4 }

func hasFloat4Marker(column *syntax.ColumnDefinition, text string) bool {
	return strings.HasSuffix(text[:column.Type.Start], float4Marker)
}

// isFloat4Name reports whether typeName means types.Float4 in t.text. REAL does not: it is SQLite's name for
// double precision, and rounding would lose digits of dumps and of programs that were written for release 0.3.0.
func (t *translator) isFloat4Name(typeName string) bool {
	return t.isPostgreSQL && isRealName(typeName) && !strings.EqualFold(typeName, "real")
}

// isRealName reports whether typeName has single precision in PostgreSQL.
func isRealName(typeName string) bool {
	parsed, _ := types.ParseName(typeName)
	return parsed == types.Float4 || strings.EqualFold(typeName, "real")
}

func isSQLiteReal(value operand) bool { return value.isSQLiteReal }

func expectsSQLiteReal(value operand) bool { return value.isSQLiteReal || value.Kind == types.Any }

// convertToSQLiteReal gives a types.Float4 the digits that were written, and leaves any other value.
func convertToSQLiteReal(value operand) operand {
	switch {
	case !isFloat4(value):
		return value
	case value.unroundedSQL != "":
		return operand{valueType: newType(types.Float), sql: value.unroundedSQL}
	default:
		return value.withKind(types.Float)
	}
}

// matchSQLiteReals converts values in place if one is such a column, so that its 0.1 equals CAST(0.1 AS FLOAT4).
func matchSQLiteReals(values []operand) {
	if slices.ContainsFunc(values, expectsSQLiteReal) {
		for index, value := range values {
			values[index] = convertToSQLiteReal(value)
		}
	}
}

// markFloat4Column handles a column that the statement defines. A table that already has a typing marker
// comes from a dump, and its columns keep their precision.
func (t *translator) markFloat4Column(editor *textEditor, column *field) {
	typeName := column.definition.Type.GetText(t.text)
	if column.Type == types.Float4 || !t.isFloat4Name(typeName) {
		return
	}
	if marker, _ := findMarker(t.text); marker == "" {
		column.Type, column.isSQLiteReal = types.Float4, false
		editor.replaceSpan(column.definition.Type, float4Marker+typeName)
	}
}

func applyConversion(conversion function.Conversion, resultKind types.Kind, value operand) operand {
	return callScalar("fit", resultKind, value, newTextConstant(string(conversion)))
}

// widenFloat4 converts a types.Float4 to double precision, and leaves any other value.
func widenFloat4(value operand) operand {
	if !isFloat4(value) {
		return value
	}
	return applyConversion(function.Float4ToFloat8, types.Float, value)
}

func (t *translator) roundToFloat4(value operand) operand {
	t.inferVariant(value, variantFloat4)
	return t.convertToFloat4(value, function.Conversion(types.Float4.String()))
}

func (t *translator) convertToFloat4(value operand, rounding function.Conversion) operand {
	if !isFloat4(value) {
		value = applyConversion(rounding, types.Float, t.convertKind(value, types.Float))
		value.Type = types.Float4
	}
	return value
}

func (t *translator) castToFloat(value operand, typeName string) operand {
	if t.isFloat4Name(typeName) {
		return t.roundToFloat4(value)
	}
	isReal := strings.EqualFold(typeName, "real")
	if isReal && isFloat4(value) {
		return value
	}
	result := t.castValue(value, types.Type{Kind: types.Float})
	result.isSQLiteReal = isReal
	return result
}

// assignFloat4 keeps a copy of a column with double precision from losing digits.
func (t *translator) assignFloat4(value operand) operand {
	if value.form == formStored && (value.Kind == types.Float || t.mustBePreserved(value, types.Float4)) {
		return t.storeLosslessly(value, types.Float4)
	}
	t.inferVariant(value, variantFloat4)
	return t.convertToFloat4(value, function.CheckedFloat4)
}

// usesFloat4Operator reports whether an operator on values has single precision. With any other number it has double precision.
func usesFloat4Operator(values ...operand) bool {
	return slices.ContainsFunc(values, isFloat4) &&
		!slices.ContainsFunc(values, func(value operand) bool { return !isFloat4(value) && !adaptsToFloat4(value) })
}

// mergesToFloat4 reports whether an expression that yields one of values is a types.Float4.
func mergesToFloat4(values []operand) bool {
	return slices.ContainsFunc(values, isFloat4) && !slices.ContainsFunc(values, func(value operand) bool {
		return !isFloat4(value) && !adaptsToFloat4(value) && value.Kind != types.Integer && value.Kind != types.Numeric
	})
}

// convertToMergedType is convertKind, except that it keeps single precision if merged has it.
func (t *translator) convertToMergedType(value operand, merged types.Type) operand {
	if merged == types.Float4 {
		return t.roundToFloat4(value)
	}
	return t.convertKind(value, merged.Kind)
}

// roundAllToFloat4 converts values in place, and returns their type.
func (t *translator) roundAllToFloat4(values []operand) valueType {
	for index, value := range values {
		values[index] = t.roundToFloat4(value)
	}
	return valueType{Type: types.Float4}
}

// replaceFloat4Comparison converts, in place, the values of a comparison to double precision numbers with
// the same result. The first keeps its SQL, so that its index applies.
func (t *translator) replaceFloat4Comparison(values []operand) {
	if adaptsToFloat4(values[0]) && usesFloat4Operator(values...) {
		values[0] = t.roundToFloat4(values[0])
	}
	comparesFloat4 := isFloat4(values[0])
	for index, value := range values {
		switch {
		case !comparesFloat4:
			values[index] = widenFloat4(value)
		case isFloat4(value), adaptsToFloat4(value):
			values[index] = t.roundToFloat4(value).withKind(types.Float)
		case value.Kind.IsNumber(), value.Kind == types.Any:
			values[index] = applyConversion(function.Float4Key, types.Float, t.convertKind(value, types.Float))
		}
	}
}

// lowerFloatAggregate lowers sum or avg of a floating-point argument.
func (t *translator) lowerFloatAggregate(c *call) operand {
	conversion, windowConversion, resultType := function.Float8Addend, function.Float8WindowAddend, types.Type{Kind: types.Float}
	if isFloat4(c.arguments[0]) && c.name == "sum" {
		conversion, windowConversion, resultType = function.Float4Addend, function.Float4WindowAddend, types.Float4
	}
	if c.isWindowCall {
		conversion = windowConversion
	}
	if c.isDistinct && c.innerClauses == "" { // PostgreSQL sorts to find the duplicates.
		c.innerClauses = " ORDER BY " + c.arguments[0].sql
	}
	c.arguments[0] = callBuiltin(function.Prefix+"fit", valueType{}, widenFloat4(c.arguments[0]), newTextConstant(string(conversion)))
	return t.convertToMergedType(t.formatCall(c, function.Prefix+"numeric_"+c.name, valueType{}), resultType)
}
