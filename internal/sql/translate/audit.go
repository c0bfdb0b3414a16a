package translate

import (
	"fmt"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// eventSet is a set of the kinds of write that fire triggers.
type eventSet uint32

const (
	eventInsert eventSet = 1 << iota
	eventUpdate
	eventDelete
)

var eventsByName = map[string]eventSet{"INSERT": eventInsert, "UPDATE": eventUpdate, "DELETE": eventDelete}

// audit searches the triggers, checks and generated columns that a write runs for SQLite's own
// arithmetic on typed columns. Only a definition that was stored without translation has any.
type audit struct {
	visitedEvents map[*Relation]eventSet
	// object describes the definition that is being searched.
	object  string
	isCheck bool
	// finding is the first such operation, or nil.
	finding *sqlstate.Error
}

// inspectOperation does nothing if a is nil.
func (a *audit) inspectOperation(name string, operands ...operand) {
	for index := 0; a != nil && a.finding == nil && index < len(operands); index++ {
		kind := operands[index].Kind
		// Such a check errs only in the sixteenth digit, and computes no stored value.
		isTolerable := a.isCheck && kind == types.Numeric && name != "/" && name != "%"
		if operands[index].form == formStored && !isNative(kind) && kind != types.Boolean && !isTolerable {
			a.finding = sqlstate.NewError(sqlstate.FeatureNotSupported, "%s applies SQLite's %q to a value of type %s, which gives wrong results",
				a.object, name, kind).WithHint("Drop it and create it again over the PostgreSQL protocol, or send this write over HTTP.")
		}
	}
}

// runAuditStep runs step. An audit ignores its errors, which SQLite either accepts or reports itself.
func (t *translator) runAuditStep(step func()) {
	if t.audit == nil {
		step()
		return
	}
	depth := t.depth
	_ = catchError(step)
	t.depth = depth
}

// checkStoredDefinitions refuses a write whose side effects would not follow the types of their columns.
func (t *translator) checkStoredDefinitions(relation *Relation, events eventSet) {
	if t.audit != nil {
		t.auditRelation(t.audit, relation, events)
		return
	}
	if t.isDefinition || events&^eventSet(relation.verifiedEvents.Load()) == 0 {
		return
	}
	search := &audit{visitedEvents: map[*Relation]eventSet{}}
	t.auditRelation(search, relation, events)
	if search.finding != nil {
		panic(search.finding)
	}
	if t.catalogError == nil {
		relation.verifiedEvents.Or(uint32(events))
	}
}

func (t *translator) auditRelation(search *audit, relation *Relation, events eventSet) {
	events &^= search.visitedEvents[relation]
	search.visitedEvents[relation] |= events
	defer func(object string) { search.object, search.isCheck = object, false }(search.object)
	auditor := translator{translation: t.translation, isDefinition: true, isForeign: true, audit: search}
	for _, stored := range relation.triggers {
		if events&eventsByName[strings.ToUpper(stored.Event.Text)] != 0 {
			search.object, auditor.text = fmt.Sprintf("trigger %.64q", stored.Name.Unquote()), stored.text
			auditor.runAuditStep(func() { auditor.lowerTrigger(&textEditor{text: stored.text}, stored.CreateTrigger, relation) })
		}
	}
	if relation.table == nil || events&^eventDelete == 0 {
		return
	}
	auditor.text = relation.text
	s := &scope{sources: []*source{relation.newSource(relation.table.Name)}}
	auditExpressions := func(description string, isCheck bool, expressions ...*syntax.Expression) {
		for _, e := range expressions {
			search.object, search.isCheck = fmt.Sprintf("a %s of table %.64q", description, relation.table.Name.Unquote()), isCheck
			auditor.runAuditStep(func() { auditor.lowerValue(e, s) })
		}
	}
	auditExpressions("check", true, relation.table.Checks...)
	for _, column := range relation.table.Columns {
		auditExpressions("check", true, column.Checks...)
		if column.Generated != nil {
			auditExpressions("generated column", false, column.Generated)
		}
	}
}
