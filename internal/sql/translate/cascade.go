package translate

import (
	"strings"

	"quorate/internal/sql/syntax"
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
		}
		if action.IsOnDelete && action.IsCascade {
			added.childEvent = eventDelete
		}
		r.cascades = append(r.cascades, added)
	}
}

func (t *translator) auditCascades(parent *Relation, events eventSet) {
	for _, action := range parent.cascades {
		if events&action.parentEvent != 0 {
			t.runAuditStep(func() { t.auditRelation(t.audit, t.getRelation(action.child), action.childEvent) })
		}
	}
}
