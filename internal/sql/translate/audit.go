package translate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// eventSet is a set of the kinds of write that fire triggers.
type eventSet uint32

const (
	eventInsert eventSet = 1 << iota
	eventUpdate
	// eventKeyUpdate is an update of a unique key, which fires the ON UPDATE actions of foreign keys.
	eventKeyUpdate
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
	// isTranslated is set if that definition is known to have been translated.
	isTranslated bool
	// inexactCount counts the floating-point operations on numeric columns in checks.
	inexactCount int
	// maxScale bounds the number of fractional digits in the exact results of the current check.
	maxScale int
	// mayOverflow is set if SQLite computes an integer, or stores a numeric, without checking its range.
	mayOverflow bool
	// cascadedNames holds the tables that foreign key actions change.
	cascadedNames []string
	// finding is the first such operation, or nil.
	finding *sqlstate.Error
}

// auditResult is what the definitions that a write runs add to its translation.
type auditResult struct {
	formColumns   []*formColumn
	timeZoneUse   string
	mayOverflow   bool
	cascadedNames []string
}

// runAuditStep runs step. An audit ignores its errors, which SQLite either accepts or reports itself.
func (t *translator) runAuditStep(step func()) {
	if t.audit == nil {
		step()
		return
	}
	depth := t.depth
	if catchError(step) != nil && t.definitionIndex != nil {
		t.definitionIndex.isIncomplete = true
	}
	t.depth = depth
}

// auditExpression takes an expression that cannot be lowered for a dynamic value, so that the audit continues.
func (t *translator) auditExpression(e *syntax.Expression, s *scope) operand {
	result, inexactCount := operand{sql: "NULL"}, t.audit.inexactCount
	t.runAuditStep(func() { result = t.lowerByKind(skipPaddingRemoval(e), s) })
	t.recordConvertedOperands(e)
	if t.audit.inexactCount > inexactCount {
		t.audit.inspectInexactUse(e)
	}
	return result
}

// checkStoredDefinitions refuses a write whose side effects would not follow the types of their columns.
func (t *translator) checkStoredDefinitions(relation *Relation, events eventSet) {
	if t.audit != nil && t.definitionIndex == nil {
		t.auditRelation(t.audit, relation, events)
		return
	}
	if t.isDefinition {
		return
	}
	required := relation.auditResults[events].Load()
	if required == nil {
		search := &audit{visitedEvents: map[*Relation]eventSet{}}
		ownColumns, ownZoneUse, aliasCount, volatileCount := t.formColumns, t.timeZoneUse, t.aliasCount, t.volatileCount
		t.formColumns, t.timeZoneUse = nil, ""
		t.auditRelation(search, relation, events)
		if search.finding != nil {
			panic(search.finding)
		}
		t.addWork(0) // The audit has ignored any excess.
		required = &auditResult{t.formColumns, t.timeZoneUse, search.mayOverflow, search.cascadedNames}
		t.formColumns, t.timeZoneUse, t.aliasCount, t.volatileCount = ownColumns, ownZoneUse, aliasCount, volatileCount
		if t.catalogError == nil {
			relation.auditResults[events].Store(required)
		}
	}
	t.requireStoredForms(required.formColumns...)
	t.cascadedNames = append(t.cascadedNames, required.cascadedNames...)
	t.needsRangeCheck = t.needsRangeCheck || required.mayOverflow
	t.timeZoneUse = cmp.Or(t.timeZoneUse, required.timeZoneUse)
}

// auditView requires the columns that a translated view compares, and returns its fields with their origins.
// lowered is nil if the audit has failed.
func (t *translator) auditView(view *Relation) (fields []field, lowered *loweredQuery) {
	fields = slices.Clone(view.fields)
	auditor := translator{translation: t.translation, text: view.text, isDefinition: true, isForeign: true, audit: &audit{}}
	auditor.checkDependencies(view.view.Name)
	auditor.recordZonedDefinition(view.view.Name)
	auditor.runAuditStep(func() {
		lowered = auditor.lowerSelect(view.view.Select, nil, nil)
		results := lowered.fields
		for index := range min(len(results), len(fields)) {
			fields[index].origins, fields[index].isNotNull = results[index].origins, results[index].isNotNull
			if isLongerVarchar(results[index].valueType, fields[index].valueType) {
				fields[index].Type = results[index].Type
			}
			fields[index].ignoresCase = results[index].ignoresCase
			auditor.recordZonedConversion(operand{valueType: results[index].valueType, sql: results[index].sqlName}, fields[index].Kind)
			// Release 0.3.0 did not record these.
			fields[index].isSQLiteReal = fields[index].isSQLiteReal || results[index].isSQLiteReal && results[index].form == formStored
			fields[index].hasUnknownScale = fields[index].hasUnknownScale || results[index].hasUnknownScale
		}
	})
	t.addWork(len(fields))
	return fields, lowered
}

func (t *translator) auditRelation(search *audit, relation *Relation, events eventSet) {
	events &^= search.visitedEvents[relation]
	search.visitedEvents[relation] |= events
	defer func(object string, isTranslated bool) {
		search.object, search.isTranslated, search.isCheck = object, isTranslated, false
	}(search.object, search.isTranslated)
	auditor := translator{translation: t.translation, isDefinition: true, isForeign: true, audit: search}
	for _, stored := range relation.triggers {
		if events&eventsByName[strings.ToUpper(stored.Event.Text)] != 0 {
			search.object, auditor.text = fmt.Sprintf("trigger %.64q", stored.Name.Unquote()), stored.text
			search.isTranslated = relation.wasCreatedTyped() || strings.Contains(stored.text, columnDependencyPrefix) || IsTranslated(stored.text)
			auditor.checkDependencies(stored.Name)
			auditor.recordZonedDefinition(stored.Name)
			auditor.runAuditStep(func() { auditor.lowerTrigger(&textEditor{text: stored.text}, stored.CreateTrigger, relation) })
		}
	}
	auditor.auditCascades(relation, events)
	if relation.table == nil || events&(eventInsert|eventUpdate) == 0 {
		return
	}
	auditor.text, search.isTranslated = relation.text, relation.wasCreatedTyped()
	auditor.recordZonedDefinition(relation.table.Name)
	s := &scope{sources: []*source{relation.newSource(relation.table.Name)}}
	auditExpressions := func(description string, generated *field, expressions ...*syntax.Expression) {
		for _, e := range expressions {
			search.object, search.isCheck = fmt.Sprintf("a %s of table %.64q", description, relation.table.Name.Unquote()), generated == nil
			required := t.formColumns
			s.ungrouped, search.maxScale = nil, 0
			auditor.runAuditStep(func() {
				if value := auditor.lowerValue(e, s); generated != nil {
					search.inspectAssignment(value, generated)
				}
			})
			// An assigned value is in the stored form, and SQLite runs a check only if one of its columns is assigned.
			if events&eventUpdate == 0 || len(slices.Compact(s.ungrouped)) <= 1 {
				t.formColumns = required
			}
		}
	}
	auditExpressions("check", nil, relation.table.Checks...)
	for index, column := range relation.table.Columns {
		auditExpressions("check", nil, column.Checks...)
		if column.Generated != nil {
			auditExpressions("generated column", &relation.fields[index], column.Generated)
		}
	}
}
