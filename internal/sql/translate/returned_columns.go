package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// areUnaffectedByActions reports whether the actions on target only assign its own foreign keys, as ON DELETE SET NULL
// does, and results are other plain columns.
func (t *translator) areUnaffectedByActions(target writeTarget, results []syntax.ResultColumn) bool {
	isAffected := func(result syntax.ResultColumn) bool {
		if result.Expression == nil || result.Expression.Kind != syntax.ExpressionColumn {
			return true
		}
		column := target.table.findField(result.Expression.Token.Unquote())
		return column == nil || column.definition == nil || column.definition.IsInForeignKey || column.definition.Generated != nil
	}
	indirectCount := 0
	for _, name := range t.cascadedNames {
		if strings.EqualFold(name, target.name) {
			indirectCount++
		}
	}
	hasOwnDeleteAction := false // The audit then also visits each own ON UPDATE action once.
	for _, action := range target.relation.cascades {
		if action.childEvent&eventDelete == 0 && strings.EqualFold(action.child.Unquote(), target.name) {
			indirectCount--
			hasOwnDeleteAction = hasOwnDeleteAction || action.parentEvent == eventDelete
		}
	}
	_, isDelete := t.scale.statement.(*syntax.Delete)
	return isDelete && hasOwnDeleteAction && indirectCount == 0 && len(target.relation.triggers) == 0 && !slices.ContainsFunc(results, isAffected)
}
