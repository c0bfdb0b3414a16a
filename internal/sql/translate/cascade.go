package translate

import (
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// cascade is a foreign key action, by which parentEvent on a table causes childEvent on the table child.
type cascade struct {
	child                   syntax.Token
	parentEvent, childEvent eventSet
}

// RecordCascades records the foreign key actions that refer to r in definition, a CREATE TABLE statement.
// It must precede any concurrent use of r.
func (r *Relation) RecordCascades(definition string) {
	tree, _ := syntax.SQLite.Parse(definition)
	child, isTable := tree.(*syntax.CreateTable)
	if !isTable || r.table == nil {
		return
	}
	for _, action := range child.Actions {
		if !strings.EqualFold(action.Parent.Unquote(), r.table.Name.Unquote()) {
			continue
		}
		added := cascade{child: child.Name, parentEvent: eventKeyUpdate, childEvent: eventUpdate | eventKeyUpdate}
		if action.IsOnDelete {
			added.parentEvent = eventDelete
		} else if action.IsCascade {
			r.recordCascadedTypes(action, definition)
		}
		if action.IsOnDelete && action.IsCascade {
			added.childEvent = eventDelete
		}
		r.cascades = append(r.cascades, added)
	}
}

// recordCascadedTypes handles action, an ON UPDATE CASCADE in childText, which SQLite runs without a conversion.
func (r *Relation) recordCascadedTypes(action syntax.ForeignKeyAction, childText string) {
	names := action.ParentColumns
	if names == nil {
		names = r.listPrimaryKeyNames()
	}
	var key []*syntax.ColumnDefinition
	isNullable := false
	for index, name := range names[:min(len(names), len(action.Columns))] {
		parent, child := r.findField(name), newTableField(action.Columns[index], childText)
		if parent == nil {
			return
		}
		key, isNullable = append(key, parent.definition), isNullable || !parent.isNotNull
		if parent.Type != child.Type && (parent.Kind == child.Kind && child.IsLimited || parent.Kind == types.Numeric && child.Kind == types.Integer) {
			parent.cascadedTypes = append(parent.cascadedTypes, child.Type)
		}
	}
	if action.IsFullMatch && isNullable && len(key) > 1 {
		r.cascadedFullMatchKeys = append(r.cascadedFullMatchKeys, key)
	}
}

func (r *Relation) listPrimaryKeyNames() (names []string) {
	isOtherColumn := func(column *syntax.ColumnDefinition) bool { return !column.IsPrimaryKey }
	key := slices.DeleteFunc(slices.Clone(r.table.Columns), isOtherColumn)
	for _, columns := range r.table.UniqueKeys { // A table constraint can have another order.
		if len(columns) == len(key) && !slices.ContainsFunc(columns, isOtherColumn) {
			key = columns
		}
	}
	for _, column := range key {
		names = append(names, column.Name.Unquote())
	}
	return names
}

// requireCascadedTypes changes values, which UPDATE assigns to columns, to fail unless they fit the referring columns too.
func (t *translator) requireCascadedTypes(columns []*field, values []operand) {
	for index, column := range columns {
		for _, childType := range column.cascadedTypes {
			if t.isPostgreSQL && column.Kind != types.Any {
				values[index] = t.storeLosslessly(values[index], childType)
			}
		}
	}
}

func (t *translator) auditCascades(parent *Relation, events eventSet) {
	for _, action := range parent.cascades {
		if events&action.parentEvent != 0 {
			t.audit.cascadedNames = append(t.audit.cascadedNames, action.child.Unquote())
			t.runAuditStep(func() { t.auditRelation(t.audit, t.getRelation(action.child), action.childEvent) })
		}
	}
}

// checkReturnedRows refuses RETURNING if the foreign key action of one selected row could change or delete another first.
func (t *translator) checkReturnedRows(target writeTarget, where *syntax.Expression) {
	if t.isPostgreSQL && containsName(t.cascadedNames, target.name) && !t.selectsByKey(target, where) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "RETURNING cannot return several rows of table %.64q, which a foreign key action also changes", target.name).
			WithHint("Select the rows in a separate statement of the same transaction."))
	}
}

// selectsByKey reports whether where fixes each column of a PRIMARY KEY or UNIQUE constraint of target, which is a table.
func (t *translator) selectsByKey(target writeTarget, where *syntax.Expression) bool {
	table := target.relation.table
	keys := slices.Clip(table.UniqueKeys)
	for _, column := range table.Columns {
		isInKey := func(key []*syntax.ColumnDefinition) bool { return slices.Contains(key, column) }
		if column.IsPrimaryKey && len(target.relation.listPrimaryKeyNames()) == 1 || column.IsInUniqueKey && !slices.ContainsFunc(table.UniqueKeys, isInKey) {
			keys = append(keys, []*syntax.ColumnDefinition{column})
		}
	}
	isFree := func(column *syntax.ColumnDefinition) bool {
		return !t.isFixedBy(where, reference{target.table, target.table.findField(column.Name.Unquote())}, target.scope)
	}
	return slices.ContainsFunc(keys, func(key []*syntax.ColumnDefinition) bool { return !slices.ContainsFunc(key, isFree) })
}
