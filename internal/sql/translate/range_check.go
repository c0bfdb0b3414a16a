package translate

import (
	"strings"

	"quorate/internal/sql/types"
)

// ChecksRangesMarker starts a write that runs a definition with SQLite's unchecked arithmetic. The engine
// fails it after it has stored a value that is out of range.
const ChecksRangesMarker = "/* quorate_checks_ranges */ "

// ChecksTypedRangesMarker is ChecksRangesMarker for a SQLite client, whose untyped tables have no ranges.
const ChecksTypedRangesMarker = ChecksRangesMarker + "/* typed */ "

// addRangeMarker returns sql after the marker that it needs.
func (t *translator) addRangeMarker(sql string) string {
	switch {
	case !t.needsRangeCheck:
		return sql
	case t.isSQLiteClient:
		return ChecksTypedRangesMarker + sql
	default:
		return ChecksRangesMarker + sql
	}
}

// ListRangeTypes returns the type of each column of a table. It is Any for a column that stores no number with a range.
func (r *Relation) ListRangeTypes() []types.Type {
	columnTypes := make([]types.Type, len(r.fields))
	for index, column := range r.fields {
		tree := column.definition
		if tree != nil && (column.Kind == types.Integer || column.Kind == types.Numeric) &&
			(tree.Generated == nil || strings.EqualFold(tree.Storage.GetText(r.text), "STORED")) {
			columnTypes[index] = column.Type
		}
	}
	return columnTypes
}
