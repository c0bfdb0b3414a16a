package translate

import (
	"bytes"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// A value of type CHAR(n) is kept without trailing spaces, and has the collation that ignores them. A
// column that was declared without that collation, by another protocol or release, is a VARCHAR(n).
const paddedCollation = "RTRIM"

func isPaddedTypeName(typeName string) bool {
	name, _, _ := strings.Cut(typeName, "(")
	return containsName([]string{"char", "character", "bpchar", "nchar"}, strings.TrimSpace(name))
}

// needsPaddedCollation reports whether column, which the statement defines, must get paddedCollation.
func (t *translator) needsPaddedCollation(column *field) bool {
	return t.isPostgreSQL && column.IsLimited && column.definition.Collation.Kind == syntax.KindEnd && isPaddedTypeName(column.definition.Type.GetText(t.text))
}

func removePadding(value operand) operand {
	if value.constant == nil {
		return callBuiltin("rtrim", value.valueType, value)
	}
	if value.isNull() {
		return value
	}
	return newConstant(value.valueType, query.NewTextBytes(bytes.TrimRight(value.constant.Bytes(), " ")))
}

// restorePadding prepares value for one of the operations that see its trailing spaces in PostgreSQL.
func restorePadding(value operand) operand {
	if !value.isPadded || !value.IsLimited {
		return value
	}
	length := newIntegerConstant(int64(value.Precision))
	spaces := callBuiltin("printf", untypedType, newTextConstant("%*s"), length, newTextConstant(""))
	return callBuiltin("substr", newType(types.Text), formatInfix(types.Text, value, "||", spaces), newIntegerConstant(1), length)
}

func (t *translator) castToPaddedText(value operand, typeName string) operand {
	target := requireSuccess(types.ParseName(typeName))
	if !target.IsLimited && !strings.EqualFold(typeName, "bpchar") {
		target.IsLimited, target.Precision = true, 1
	}
	t.collationCount++
	result := applyCollation(removePadding(t.castValue(value, target)), paddedCollation)
	result.isPadded = true
	return result
}

// keepTrailingSpaces returns other for a comparison with value. Its trailing spaces count if it has type text.
func keepTrailingSpaces(value, other operand) operand {
	if !value.isPadded || other.isPadded || other.Kind != types.Text || other.IsLimited || other.form == formUntyped ||
		other.constant != nil && !bytes.HasSuffix(other.constant.Bytes(), []byte(" ")) {
		return other
	}
	// The result sorts like other, but has no trailing space. Another collation could not use an index.
	return operand{valueType: other.valueType, sql: "iif(" + other.enclose() + " GLOB '* ', " + other.enclose() + " || char(1), " + other.sql + ")"}
}
