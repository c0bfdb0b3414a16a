package translate

import (
	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// addDocumentCheck returns precondition with a check of the existing rows, if statement creates a unique index on
// a jsonb column. The index compares text, so no number in that column may have trailing zeros.
func (t *translator) addDocumentCheck(precondition string, statement syntax.Statement) string {
	index, isIndex := statement.(*syntax.CreateIndex)
	if !isIndex || !index.IsUnique {
		return precondition
	}
	table := t.findRelation(index.Table.Unquote())
	for _, term := range index.Columns {
		if table == nil || !isColumnKey(term.Expression) {
			continue
		}
		key, _ := splitCollation(term.Expression)
		column := table.findField(key.Token.Unquote())
		if column == nil || column.Kind != types.JSONB || index.IfNotExists && column.isInPlainUniqueKey {
			continue
		}
		document := canonicalize(operand{valueType: column.valueType, sql: column.sqlName})
		check := "SELECT count(" + applyConversion(function.UniqueJSONB, types.JSONB, document).sql + ") FROM " + quoteToken(index.Table)
		if index.Where != nil {
			check += " WHERE " + t.lowerCondition(index.Where, &scope{sources: []*source{table.newSource(index.Table)}}).sql
		}
		precondition = joinPreconditions(precondition, check)
	}
	return precondition
}
