package translate

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A value of type CHAR(n) is kept without trailing spaces, and a column has the collation that ignores them.
// A column that was declared without that collation, by another protocol or release, is a VARCHAR(n).
// Precision is the length with the padding, or 0 if that is unknown.
const paddedCollation = "RTRIM"

func isPaddedTypeName(typeName string) bool {
	name, _, _ := strings.Cut(typeName, "(")
	return containsName([]string{"char", "character", "bpchar", "nchar"}, strings.TrimSpace(name))
}

func isVarcharName(typeName string) bool {
	return strings.Contains(strings.ToLower(typeName), "char") && !isPaddedTypeName(typeName)
}

// parsePaddedType gives CHAR the length 1, which a column does not enforce.
func parsePaddedType(typeName string) types.Type {
	parsed := types.ParseDeclared(typeName)
	if !parsed.IsLimited && !strings.EqualFold(typeName, "bpchar") {
		parsed.Precision = 1
	}
	return parsed
}

// formatPaddedType is the inverse of parsePaddedType.
func formatPaddedType(padded types.Type) string {
	switch {
	case padded.IsLimited:
		return "char(" + strconv.Itoa(int(padded.Precision)) + ")"
	case padded.Precision == 0:
		return "bpchar"
	default:
		return "char"
	}
}

// lowerColumnCollation handles a column that the statement defines.
func (t *translator) lowerColumnCollation(editor *textEditor, column *field) {
	typeName, collation := column.definition.Type.GetText(t.text), column.definition.Collation
	switch {
	case !t.isPostgreSQL, !isPaddedTypeName(typeName), collation.Kind != syntax.KindEnd && !slices.Contains(bytewiseCollations, foldName(collation)):
		editor.replaceCollation(collation)
		return
	case collation.Kind == syntax.KindEnd:
		editor.replaceSpan(column.definition.Type, typeName+" COLLATE "+paddedCollation)
	default:
		editor.replaceSpan(syntax.Span{Start: collation.Offset, End: collation.EndOffset()}, paddedCollation)
	}
	column.Type, column.isPadded = parsePaddedType(typeName), true
}

func isPadded(value operand) bool { return value.isPadded }

// ignoresPadding reports whether a comparison of value with a CHAR(n) ignores trailing spaces.
func ignoresPadding(value operand) bool {
	return value.Kind == types.Text && (value.isPadded || value.isVarchar || value.IsLimited || value.form == formUntyped)
}

func removePadding(value operand) operand {
	switch {
	case value.isPadded, value.isNull():
		return value
	case value.constant == nil:
		return callBuiltin("rtrim", value.valueType, value)
	default:
		return newConstant(value.valueType, query.NewTextBytes(bytes.TrimRight(value.constant.Bytes(), " ")))
	}
}

// convertToPaddedText converts text to a CHAR whose length is that of each value.
func convertToPaddedText(text operand) operand {
	result := removePadding(text)
	result.valueType, result.paddedSQL = valueType{Type: types.Type{Kind: types.Text}, isPadded: true}, text.enclose()
	return result
}

// removePaddedCollation converts a CHAR(n) to text, and leaves any other value.
func removePaddedCollation(value operand) operand {
	if !value.isPadded {
		return value
	}
	return formatInfix(types.Text, value, "||", newTextConstant(""))
}

func hasUnknownPadding(value operand) bool {
	return value.isPadded && value.Precision == 0 && value.paddedSQL == ""
}

// restorePadding prepares value for one of the operations that see its trailing spaces in PostgreSQL.
func restorePadding(value operand) operand {
	switch {
	case !value.isPadded:
		return value
	case hasUnknownPadding(value):
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "the operation depends on the trailing spaces of a CHAR value of unknown length").
			WithHint("Write CAST(value AS TEXT) to drop them, or CAST(value AS CHAR(n))."))
	case value.Precision == 0:
		return operand{valueType: newType(types.Text), sql: value.paddedSQL}
	case !value.IsLimited:
		return callBuiltin("iif", newType(types.Text), formatInfix(types.Boolean, value, "=", newTextConstant("")), newTextConstant(" "), value)
	}
	length := newIntegerConstant(int64(value.Precision))
	spaces := callBuiltin("printf", untypedType, newTextConstant("%*s"), length, newTextConstant(""))
	return callBuiltin("substr", newType(types.Text), formatInfix(types.Text, value, "||", spaces), newIntegerConstant(1), length)
}

var paddingReaderNames = indexByName(map[string]bool{"concat concat_ws format octet_length": true})

// restorePaddingInView is restorePadding for the arguments of c, if that is in a view that was stored without translation.
func (t *translator) restorePaddingInView(c *call, s *scope) {
	if paddingReaderNames[c.name] && t.isViewOfMarkedTable(s) {
		for index, argument := range c.arguments {
			c.arguments[index] = restorePadding(argument)
		}
	}
}

func (t *translator) castToPaddedText(value operand, typeName string) operand {
	requireSuccess(types.ParseName(typeName))
	target := parsePaddedType(typeName)
	switch {
	case target.Precision == 0 && value.isPadded:
		return value
	case target.Precision == 0:
		return convertToPaddedText(t.castValue(value, target))
	}
	target.IsLimited = true
	result := removePadding(t.castValue(value, target))
	result.isPadded = true
	return result
}

// findFirstTyped returns the value that decides among CHAR, VARCHAR and text, or the zero value.
func findFirstTyped(values []operand) operand {
	if index := slices.IndexFunc(values, func(value operand) bool { return value.form != formUntyped }); index >= 0 {
		return values[index]
	}
	return operand{}
}

// mergesToPaddedText reports whether an expression that yields one of values is a CHAR.
func mergesToPaddedText(values []operand) bool {
	return findFirstTyped(values).isPadded && !slices.ContainsFunc(values, func(value operand) bool { return value.Kind != types.Text })
}

// resolveLeadingLiterals converts the first of column, the values of one column of q, to text if PostgreSQL
// does so before it reaches a CHAR. That happens in a VALUES list and in the first pair of other parts.
func (t *translator) resolveLeadingLiterals(q *loweredQuery, column []operand) {
	leadingCount := len(q.cores[0].rows)
	if q.cores[0].tree.Rows == nil {
		leadingCount += len(q.cores[1].rows)
	}
	if t.isPostgreSQL && mergesToPaddedText(column) && !slices.ContainsFunc(column[:leadingCount], isPadded) {
		column[0] = t.convertKind(column[0], types.Text)
	}
}

// mergePaddedText is mergeValues for such values.
func (t *translator) mergePaddedText(values []operand) valueType {
	merged := valueType{Type: values[slices.IndexFunc(values, isPadded)].Type, isPadded: true}
	for index, value := range values {
		if !value.isNull() && (!value.isPadded || value.Type != merged.Type) {
			merged.Type = types.Type{Kind: types.Text}
		}
		t.inferVariant(value, variantPadded)
		values[index] = removePadding(t.convertKind(value, types.Text))
	}
	return merged
}

// formatChoice merges values in place, and calls format for an expression that yields one without comparing
// them. Unlike mergeValues it keeps the padding of values with different lengths.
func (t *translator) formatChoice(operation string, values []operand, format func(valueType) operand) operand {
	if !mergesToPaddedText(values) || slices.ContainsFunc(values, hasUnknownPadding) || t.mergePaddedText(slices.Clone(values)).Precision != 0 {
		return format(t.mergeValues(operation, values))
	}
	for index, value := range values {
		values[index] = restorePadding(value)
	}
	return convertToPaddedText(format(t.mergeValues(operation, values)))
}

// replacePaddedComparison converts, in place, the values of a comparison to text that has the same result
// with and without paddedCollation. Another collation could not use an index.
func replacePaddedComparison(values []operand) {
	if !slices.ContainsFunc(values, isPadded) {
		return
	}
	first := values[0]
	for index := 1; index < len(values); index++ {
		switch other := values[index]; {
		case first.isPadded:
			values[index] = adaptToPaddedText(other)
		case !other.isPadded:
		case len(values) == 2:
			values[0] = adaptToPaddedText(first)
		case ignoresPadding(first): // A list is compared only for equality.
			values[index] = callBuiltin("iif", newType(types.Text), formatInfix(types.Boolean, removePadding(first), "=", other), first, other)
		default:
			values[index] = removePaddedCollation(other)
		}
	}
}

func adaptToPaddedText(value operand) operand {
	switch {
	case ignoresPadding(value):
		return removePadding(value)
	case value.Kind != types.Text, value.constant != nil && !bytes.HasSuffix(value.constant.Bytes(), []byte(" ")):
		return value
	default: // The result sorts like value, but has no trailing space.
		return operand{valueType: value.valueType, sql: "iif(" + value.enclose() + " GLOB '* ', " + value.enclose() + " || char(1), " + value.sql + ")"}
	}
}

// convertNullIfResult gives first the type in which PostgreSQL compares it with second.
func (t *translator) convertNullIfResult(first, second operand) operand {
	switch {
	case !ignoresPadding(first) || !ignoresPadding(second):
		return removePaddedCollation(first)
	case first.isPadded:
		return first
	default:
		return convertToPaddedText(t.convertKind(first, types.Text))
	}
}
