package translate

import (
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// unknownScaleSuffix follows the type name of a column with hasUnknownScale. Views contain it, so it cannot change.
const unknownScaleSuffix = " unscaled"

// formatTypeName returns a name from which parseTypeName restores the type of a view's column.
func formatTypeName(columnType valueType) string {
	switch {
	case columnType.hasUnknownScale:
		columnType.hasUnknownScale = false
		return formatTypeName(columnType) + unknownScaleSuffix
	case columnType.isPadded:
		return formatPaddedType(columnType.Type)
	case columnType.isVarchar && !columnType.IsLimited:
		return "varchar"
	case columnType.isSQLiteReal:
		return "real"
	default:
		return columnType.String()
	}
}

func parseTypeName(name string) valueType {
	name, hasUnknownScale := strings.CutSuffix(name, unknownScaleSuffix)
	if isPaddedTypeName(name) {
		return valueType{Type: parsePaddedType(name), isPadded: true, hasUnknownScale: hasUnknownScale}
	}
	parsed, _ := types.ParseName(name)
	return valueType{Type: parsed, isVarchar: isVarcharName(name), hasUnknownScale: hasUnknownScale, isSQLiteReal: name == "real"}
}

// formatColumnType returns a declaration from which parseColumnType restores the type of a table's column.
func formatColumnType(columnType valueType) string {
	switch name := formatTypeName(columnType); {
	case columnType.Type == types.Float4:
		return float4Marker + name
	case columnType.isPadded:
		return name + " COLLATE " + paddedCollation
	default:
		return name
	}
}

func parseColumnType(column *syntax.ColumnDefinition, text string) valueType {
	name := column.Type.GetText(text)
	parsed := valueType{Type: types.ParseDeclared(name), form: formStored, ignoresCase: isNocaseCollation(column.Collation)}
	switch {
	case parsed.Kind == types.Float && hasFloat4Marker(column, text):
		parsed.Type = types.Float4
	case parsed.Kind == types.Float:
		parsed.isSQLiteReal = isRealName(name)
	case column.Collation.Is(paddedCollation) && isPaddedTypeName(name):
		parsed.Type, parsed.isPadded = parsePaddedType(name), true
	case parsed.Kind == types.Text:
		parsed.isVarchar = isVarcharName(name)
	}
	return parsed
}
