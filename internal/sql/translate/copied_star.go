package translate

import (
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// plainCopyMarker precedes the query of a trigger's INSERT ... SELECT * that needed no conversion. The star then
// follows later changes of both tables, and each audit checks them again. Schemas contain it, so it cannot change.
const plainCopyMarker = "/* quorate_plain_copy */ "

// isPlainCopy reports whether rows is a lone star of a table whose values targets can store unchanged.
func isPlainCopy(rows *loweredQuery, targets []*field) bool {
	core := rows.cores[0]
	if !core.keepsStar || len(core.columns) != len(targets) {
		return false
	}
	for index, target := range targets {
		if !needsNoConversion(core.columns[index].field, target) {
			return false
		}
	}
	return core.columns[0].field.table.IsTyped() == targets[0].table.IsTyped()
}

// needsNoConversion reads the stored definitions, so that the result is the same for every protocol.
func needsNoConversion(column, target *field) bool {
	if column.table == nil || target.table == nil || target.definition.IsPrimaryKey && !column.isNotNull {
		return false
	}
	from, to := parseColumnType(column.definition, column.table.text), parseColumnType(target.definition, target.table.text)
	if to.Kind == types.Text || to.Kind == types.Integer {
		return from.Kind == to.Kind && from.isPadded == to.isPadded && (!to.IsLimited || from.IsLimited && from.Precision <= to.Precision)
	}
	return from.Type == to.Type && (to.Kind != types.JSONB || !target.isInPlainUniqueKey)
}

// keepsCopiedStar reports whether a new trigger stores rows, the query of insert, after plainCopyMarker.
func (t *translator) keepsCopiedStar(insert *syntax.Insert, rows *loweredQuery, targets []*field) bool {
	return t.isDefinition && t.audit == nil && insert.Columns == nil && insert.Upserts == nil && isPlainCopy(rows, targets)
}

// inspectCopiedStar finds a query after plainCopyMarker in text whose columns no longer match targets.
func (a *audit) inspectCopiedStar(text string, rows *loweredQuery, targets []*field, tableName string) {
	if a != nil && strings.HasSuffix(text[:rows.tree.Start], plainCopyMarker) && !isPlainCopy(rows, targets) {
		a.recordFinding("copies SELECT * to an earlier definition of table %.64q, whose columns now differ from those of the source", tableName)
	}
}
