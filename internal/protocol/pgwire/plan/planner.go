package plan

import (
	"errors"
	"slices"
	"strings"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// ErrUnknownSchema means that a statement can be planned only after the earlier ones have run.
var ErrUnknownSchema = errors.New("the statement depends on a schema change that has not run")

// schemaChange is the effect of a statement on the relations that later statements see.
type schemaChange struct {
	// name is the relation that is created with definition, or dropped if definition is empty.
	name, definition string
	ifNotExists      bool
	// isUnknown is set if only SQLite can tell the effect.
	isUnknown bool
	// extendedTable is the table that gets an index on indexedColumns, or else a trigger.
	extendedTable  string
	indexedColumns []translate.ColumnName
}

func findSchemaChange(tree syntax.Statement, loweredSQL string) schemaChange {
	definition, _ := syntax.CutStatement(loweredSQL)
	switch tree := tree.(type) {
	case *syntax.CreateTable:
		return schemaChange{name: tree.Name.Unquote(), definition: definition, ifNotExists: tree.IfNotExists}
	case *syntax.CreateView:
		return schemaChange{name: tree.Name.Unquote(), definition: definition, ifNotExists: tree.IfNotExists}
	case *syntax.CreateIndex:
		change := schemaChange{extendedTable: tree.Table.Unquote()}
		for _, key := range tree.Columns {
			change.indexedColumns = append(change.indexedColumns, translate.ColumnName{Table: change.extendedTable, Column: key.Expression.Token.Unquote()})
		}
		return change
	case *syntax.CreateTrigger:
		return schemaChange{extendedTable: tree.Table.Unquote()}
	case *syntax.Drop:
		if tree.Object.IsAny("TABLE", "VIEW") {
			return schemaChange{name: tree.Name.Unquote()}
		}
		return schemaChange{isUnknown: tree.Object.Is("TRIGGER")}
	default:
		return schemaChange{isUnknown: true}
	}
}

// Planner plans the statements of one request, in their order.
type Planner struct {
	Cache    *Cache
	Database Database
	// Schema is nil until a plan needs one. It is then the latest that Cache knows, which may be outdated.
	Schema *Schema
	// UsesSchema reports whether a plan or an error depends on Schema.
	UsesSchema bool
	// DefinitionChecks has, if Schema is private, statements that fail if a definition has changed since it was read.
	DefinitionChecks string
	// ScannedColumns collects those of the plans passed to RecordChange before any change of the schema.
	ScannedColumns []translate.ColumnName

	// pending holds, by lower-case name, the last changes of the statements passed to RecordChange.
	pending          map[string]*pendingRelation
	hasUnknownChange bool
	// extendedTables holds the lower-case names of the tables that get an index (false) or a trigger (true).
	extendedTables map[string]bool
}

type pendingRelation struct {
	// relation is nil after DROP.
	relation    *translate.Relation
	ifNotExists bool
}

// GetPlan returns the plan of template. If previous is set, the plan has the same parameter types.
func (p *Planner) GetPlan(template *Template, previous *Plan) (*Plan, error) {
	if p.isValid(previous) {
		return previous, nil
	}
	result := template.lastPlan.Load()
	if !p.isValid(result) {
		var err error
		result, err = p.translateTemplate(template, template.declaredTypes)
		if err != nil {
			return nil, err
		}
		if result.schemaID == 0 || result.schemaID == p.Schema.id && p.Schema.Version != 0 {
			template.lastPlan.Store(result)
		}
	}
	if previous != nil && !slices.Equal(previous.ParameterTypes, result.ParameterTypes) {
		return p.translateTemplate(template, previous.ParameterTypes)
	}
	return result, nil
}

// HasPlan reports whether template has a plan under the latest schema that p.Cache knows.
func (p *Planner) HasPlan(template *Template, previous *Plan) bool {
	return p.isValid(previous) || p.isValid(template.lastPlan.Load())
}

func (p *Planner) hasPendingChanges() bool {
	return p.pending != nil || p.extendedTables != nil || p.hasUnknownChange
}

func (p *Planner) isValid(candidate *Plan) bool {
	if candidate == nil || candidate.schemaID == 0 {
		return candidate != nil
	}
	if p.Schema == nil {
		p.Schema = p.Cache.schema.Load()
	}
	isValid := p.Schema != nil && candidate.schemaID == p.Schema.id && !p.hasPendingChanges()
	p.UsesSchema = p.UsesSchema || isValid
	return isValid
}

func (p *Planner) translateTemplate(template *Template, declaredTypes []datatype.OID) (*Plan, error) {
	var reservation memory.Reservation
	defer reservation.Resize(0)
	if !reservation.RaiseTo(translate.EstimateBytes(template.SQL)) {
		return nil, wire.ErrMemoryExhausted
	}
	tree, err := syntax.PostgreSQL.Parse(template.SQL)
	if err != nil {
		return nil, err
	}
	catalog := &plannerCatalog{Planner: p, isForDefinition: template.ChangesSchema}
	translated, err := translate.Translate(translate.SemanticsPostgreSQL, template.SQL, tree, template.describeParameters(declaredTypes), catalog)
	if err == nil && template.ChangesSchema {
		translated.SQL, err = translate.MarkDefinition(translated.SQL, true, catalog)
	}
	if err != nil {
		return nil, err
	}
	result := newPlan(translated, declaredTypes)
	if template.ChangesSchema {
		result.change = findSchemaChange(tree, result.SQL)
	}
	switch {
	case catalog.isUsed && p.hasPendingChanges():
		result.schemaID = lastSchemaID.Add(1)
	case catalog.isUsed:
		result.schemaID = p.Schema.id
	}
	return result, nil
}

// RecordChange makes later plans see the schema that results from running earlier.
func (p *Planner) RecordChange(earlier *Plan) {
	for _, column := range earlier.ScannedColumns {
		if !p.hasPendingChanges() && !slices.Contains(p.ScannedColumns, column) {
			p.ScannedColumns = append(p.ScannedColumns, column)
		}
	}
	change := &earlier.change
	if name := strings.ToLower(change.extendedTable); name != "" {
		if p.extendedTables == nil {
			p.extendedTables = map[string]bool{}
		}
		p.extendedTables[name] = p.extendedTables[name] || change.indexedColumns == nil
	}
	p.hasUnknownChange = p.hasUnknownChange || change.isUnknown
	if change.name == "" {
		return
	}
	if p.pending == nil {
		p.pending = map[string]*pendingRelation{}
	}
	name := strings.ToLower(change.name)
	if previous := p.pending[name]; previous == nil || previous.relation == nil || !change.ifNotExists {
		p.pending[name] = &pendingRelation{translate.ParseRelation([]string{change.definition}), change.ifNotExists && previous == nil}
	}
}

// plannerCatalog is the translate.Catalog of one statement.
type plannerCatalog struct {
	*Planner
	isUsed, isForDefinition bool
}

func (c *plannerCatalog) GetRelation(name string) (relation *translate.Relation, err error) {
	if c.hasUnknownChange {
		return nil, ErrUnknownSchema
	}
	if c.Schema == nil {
		c.Schema, err = c.Cache.GetSchema(c.Database)
		if err != nil {
			return nil, err
		}
	}
	c.isUsed = true
	pending := c.pending[strings.ToLower(name)]
	if pending == nil || pending.ifNotExists {
		relation, err = c.getStoredRelation(name)
	}
	// The new index or trigger could add to the precondition of the statement, or change the text of its conflict target.
	if hasTrigger, found := c.extendedTables[strings.ToLower(name)]; found && relation != nil &&
		(!c.isForDefinition && (hasTrigger || relation.HasOtherForms()) || relation.HasWrappingTimeIndex()) {
		return nil, ErrUnknownSchema
	}
	if pending != nil && relation == nil {
		relation = pending.relation
	}
	return relation, err
}

func (p *Planner) getStoredRelation(name string) (*translate.Relation, error) {
	p.UsesSchema = true
	if cached := p.Schema.relations.getEntry(name); cached != nil {
		return cached, nil
	}
	relation, definitions, err := p.Schema.loadRelation(p.Database, name)
	if p.Schema.Version == 0 {
		p.DefinitionChecks += formatDefinitionCheck(name, definitions)
	}
	return relation, err
}
