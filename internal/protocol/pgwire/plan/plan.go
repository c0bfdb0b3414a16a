package plan

import (
	"slices"

	"quorate/internal/protocol/pgwire/inference"
	"quorate/internal/sql/query"
)

// Plan is the types of a statement under one schema. It is immutable.
type Plan struct {
	inference.Types
	// Description is nil unless the plan comes from Cache.BuildPlan.
	Description *query.Description
	// Tables are the definitions from which the types were inferred.
	Tables []*Table
	// isVerifiable is set if the types depend on nothing but Tables.
	isVerifiable bool
}

// GetPlan returns the result of the last Cache.BuildPlan if it has schemaVersion, and otherwise nil.
func (t *Template) GetPlan(schemaVersion uint64) *Plan {
	if last := t.lastPlan.Load(); last != nil && last.Description != nil && last.Description.SchemaVersion == schemaVersion {
		return last
	}
	return nil
}

// BuildPlan returns the plan of t under the schema of database, which has just produced description
// for t. Set isUncommitted if that schema includes uncommitted changes: its version may then be
// reused for another schema, so the cache is neither read nor written.
func (c *Cache) BuildPlan(t *Template, description *query.Description, database Database, isUncommitted bool) (*Plan, error) {
	if isUncommitted {
		return t.inferPlan(&schema{cache: &Cache{}, database: database, version: description.SchemaVersion}, description)
	}
	if last := t.GetPlan(description.SchemaVersion); last != nil {
		return last, nil
	}
	source := &schema{cache: c, database: database, version: description.SchemaVersion}
	result, err := t.inferPlan(source, description)
	if err == nil && !source.hasChanged {
		t.lastPlan.Store(result)
	}
	return result, err
}

// GetOptimisticPlan returns a plan from cached table definitions, or nil if they do not suffice.
// The definitions may be outdated: the plan is valid only in a request in which the probe of each
// of its Tables succeeds.
func (c *Cache) GetOptimisticPlan(t *Template) *Plan {
	if last := t.lastPlan.Load(); last != nil && last.isVerifiable {
		return last
	}
	if result, err := t.inferPlan(&schema{cache: c}, nil); err == nil && result.isVerifiable {
		return result
	}
	return nil
}

// BuildSchemalessPlan returns the types that follow from the text of t alone.
func (t *Template) BuildSchemalessPlan() (*Plan, error) {
	return t.inferPlan(&schema{cache: &Cache{}}, nil)
}

func (t *Template) inferPlan(source *schema, description *query.Description) (*Plan, error) {
	types := t.declared.Types
	if t.needsInference {
		var err error
		if types, err = inference.InferTypes(t.SQL, t.declared.Parameters, source); err != nil {
			return nil, err
		}
	}
	return &Plan{Types: types, Description: description, Tables: slices.Clip(source.tables), isVerifiable: !source.isIncomplete}, nil
}
