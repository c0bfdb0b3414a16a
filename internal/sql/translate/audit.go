package translate

import (
	"cmp"
	"fmt"
	"slices"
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
// arithmetic on typed columns. Only a definition that was stored without translation has any. It also
// finds the columns that these definitions and views compare, because a definition has no guards.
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
	if t.isDefinition {
		return
	}
	required := relation.auditResults[events].Load()
	if required == nil {
		search, auditor := &audit{visitedEvents: map[*Relation]eventSet{}}, translator{translation: &translation{catalog: t.catalog}}
		auditor.auditRelation(search, relation, events)
		t.catalogError = cmp.Or(t.catalogError, auditor.catalogError)
		if search.finding != nil {
			panic(search.finding)
		}
		t.addWork(auditor.work)
		required = &auditor.formColumns
		if t.catalogError == nil {
			relation.auditResults[events].Store(required)
		}
	}
	t.requireStoredForms(*required...)
}

// auditView requires the columns that a translated view compares, and returns its fields with their origins.
func (t *translator) auditView(view *Relation) []field {
	fields := slices.Clone(view.fields)
	auditor := translator{translation: t.translation, text: view.text, isDefinition: true, isForeign: true, audit: &audit{}}
	auditor.runAuditStep(func() {
		results := auditor.lowerSelect(view.view.Select, nil, nil).fields
		for index := range min(len(results), len(fields)) {
			fields[index].origins = results[index].origins
		}
	})
	t.addWork(len(fields))
	return fields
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
			required := t.formColumns
			s.ungrouped = nil
			auditor.runAuditStep(func() { auditor.lowerValue(e, s) })
			// An assigned value is in the stored form, and SQLite runs a check only if one of its columns is assigned.
			if events&eventUpdate == 0 || len(slices.Compact(s.ungrouped)) <= 1 {
				t.formColumns = required
			}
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
