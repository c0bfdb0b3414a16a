package catalog

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
)

// The languages of routines.
const (
	LanguageSQL        = "sql"
	LanguageProcedural = "plpgsql"
)

// Routine is a function that a user has defined. Its body is compiled at each use, so it references nothing.
type Routine struct {
	Header
	Language   string             `json:"language"`
	Body       string             `json:"body"`
	Parameters []RoutineParameter `json:"parameters,omitempty"`
	// Result is the type record if there are several output parameters.
	Result     OID  `json:"result"`
	ReturnsSet bool `json:"returns_set,omitempty"`
	// Volatility is pg_proc.provolatile.
	Volatility string `json:"volatility"`
	// IsProcedure means that only CALL runs it. Its Result is void.
	IsProcedure bool `json:"is_procedure,omitempty"`
	IsStrict    bool `json:"is_strict,omitempty"`
	// SearchPath is nil unless the definition has SET search_path.
	SearchPath []string `json:"search_path"`
	// Settings holds the other clauses SET, as name=value.
	Settings          []string `json:"settings,omitempty"`
	IsSecurityDefiner bool     `json:"is_security_definer,omitempty"`
	// Parallelism is pg_proc.proparallel, and has no effect.
	Parallelism string `json:"parallelism"`
	// Aggregate is set for an aggregate, which has no Body.
	Aggregate *Aggregate `json:"aggregate,omitempty"`
}

// Aggregate is the definition of CREATE AGGREGATE.
type Aggregate struct {
	StateType OID `json:"state_type"`
	// InitialState is in the text format of StateType, or nil for NULL.
	InitialState *string `json:"initial_state,omitempty"`
	// Transition and Final are routines or built-in functions. Final may be 0.
	Transition OID `json:"transition"`
	Final      OID `json:"final,omitempty"`
}

// ParameterMode is an element of pg_proc.proargmodes.
type ParameterMode string

// The modes of parameters.
const (
	ModeIn       ParameterMode = "i"
	ModeOut      ParameterMode = "o"
	ModeInOut    ParameterMode = "b"
	ModeVariadic ParameterMode = "v"
	ModeTable    ParameterMode = "t"
)

// RoutineParameter is a parameter of a routine.
type RoutineParameter struct {
	Name    string        `json:"name,omitempty"`
	Type    OID           `json:"type"`
	Mode    ParameterMode `json:"mode"`
	Default *Expression   `json:"default,omitempty"`
}

// IsInput reports whether a call passes a value for p.
func (p RoutineParameter) IsInput() bool {
	return p.Mode == ModeIn || p.Mode == ModeInOut || p.Mode == ModeVariadic
}

// IsOutput reports whether p is a part of the result.
func (p RoutineParameter) IsOutput() bool { return p.Mode != ModeIn && p.Mode != ModeVariadic }

// ListInputs returns the parameters for which a call passes values.
func (r *Routine) ListInputs() []RoutineParameter {
	return slices.DeleteFunc(slices.Clone(r.Parameters), func(p RoutineParameter) bool { return !p.IsInput() })
}

// ListOutputs returns the parameters that form the result.
func (r *Routine) ListOutputs() []RoutineParameter {
	return slices.DeleteFunc(slices.Clone(r.Parameters), func(p RoutineParameter) bool { return !p.IsOutput() })
}

// ListSettings returns pg_proc.proconfig.
func (r *Routine) ListSettings() []string {
	if r.SearchPath == nil {
		return r.Settings
	}
	quotedNames := make([]string, len(r.SearchPath))
	for index, name := range r.SearchPath {
		quotedNames[index] = types.QuoteIdentifier(name)
	}
	return append([]string{"search_path=" + strings.Join(quotedNames, ", ")}, r.Settings...)
}

// ListReferences implements Object.
func (r *Routine) ListReferences() []Reference {
	references := []Reference{{OID: r.Schema}}
	for _, parameter := range append(slices.Clip(r.Parameters), RoutineParameter{Type: r.Result}) {
		if references = parameter.Default.appendReferences(references); IsDroppable(parameter.Type) {
			references = append(references, Reference{OID: parameter.Type})
		}
	}
	if aggregate := r.Aggregate; aggregate != nil {
		for _, oid := range [...]OID{aggregate.StateType, aggregate.Transition, aggregate.Final} {
			if IsDroppable(oid) {
				references = append(references, Reference{OID: oid})
			}
		}
	}
	return references
}

// FindRoutineByOID returns the routine with the given OID, or nil.
func (d *Database) FindRoutineByOID(oid OID) *Routine { return findByOID[*Routine](d, oid) }

// ResolveRoutines returns the overloads of a name, in the order of their schemas. An empty schemaName selects the
// search path.
func (s Scope) ResolveRoutines(schemaName, name string) (routines []*Routine) {
	if schemaName == TemporarySchemaName {
		return slices.DeleteFunc(s.ListTemporaryRoutines(), func(routine *Routine) bool { return routine.Name != name })
	}
	overloads, schemas := s.routines[name], s.SearchPath
	if schema := s.FindSchema(schemaName); len(overloads) == 0 || schemaName != "" && schema == nil {
		return nil
	} else if schema != nil {
		schemas = []OID{schema.OID}
	}
	for _, schema := range schemas {
		for _, routine := range overloads {
			if routine.Schema == schema {
				routines = append(routines, routine)
			}
		}
	}
	return routines
}

// indexRoutine follows the addition of object, and unindexRoutine its removal. The slices are shared between versions.
func (d *Database) indexRoutine(object Object) {
	if routine, isRoutine := object.(*Routine); isRoutine {
		d.routines[routine.Name] = append(slices.Clip(d.routines[routine.Name]), routine)
	}
}

func (d *Database) unindexRoutine(object Object) {
	if routine, isRoutine := object.(*Routine); isRoutine {
		remaining := slices.DeleteFunc(slices.Clone(d.routines[routine.Name]), func(other *Routine) bool { return other == routine })
		if d.routines[routine.Name] = remaining; len(remaining) == 0 {
			delete(d.routines, routine.Name)
		}
	}
}

// TriggerEvent is a kind of write, with its bit in pg_trigger.tgtype.
type TriggerEvent uint8

// The events.
const (
	EventInsert   TriggerEvent = 1 << 2
	EventDelete   TriggerEvent = 1 << 3
	EventUpdate   TriggerEvent = 1 << 4
	EventTruncate TriggerEvent = 1 << 5
)

// TextSearchTriggerOID is that of tsvector_update_trigger, the only built-in function that a trigger can have. Its
// arguments are the column to set, the configuration, and the columns to read.
const TextSearchTriggerOID OID = 3752

// Trigger calls a routine when a statement writes a table. Its Header has no Schema.
type Trigger struct {
	Header
	Table   OID `json:"table"`
	Routine OID `json:"routine"`
	// Events is a set of bits.
	Events     TriggerEvent `json:"events"`
	IsBefore   bool         `json:"is_before,omitempty"`
	IsRowLevel bool         `json:"is_row_level,omitempty"`
	// Columns holds the numbers after UPDATE OF.
	Columns []int `json:"columns,omitempty"`
	// Condition is the expression of WHEN, over the sources old and new.
	Condition  *Expression `json:"condition,omitempty"`
	Arguments  []string    `json:"arguments,omitempty"`
	IsDisabled bool        `json:"is_disabled,omitempty"`
	// IsConstraint marks the result of CREATE CONSTRAINT TRIGGER, which alone can be deferrable.
	IsConstraint        bool `json:"is_constraint,omitempty"`
	IsDeferrable        bool `json:"is_deferrable,omitempty"`
	IsInitiallyDeferred bool `json:"is_initially_deferred,omitempty"`
	// FormerTable and CurrentTable are the names after REFERENCING OLD TABLE and NEW TABLE, or empty.
	FormerTable  string `json:"former_table,omitempty"`
	CurrentTable string `json:"current_table,omitempty"`
}

// ListReferences implements Object.
func (t *Trigger) ListReferences() []Reference {
	references := t.Condition.appendReferences([]Reference{{OID: t.Table}})
	if IsDroppable(t.Routine) {
		references = append(references, Reference{OID: t.Routine})
	}
	for _, number := range t.Columns {
		references = append(references, Reference{OID: t.Table, Column: number})
	}
	return references
}

// DescribeConstraint returns the constraint of a constraint trigger. It has the same OID.
func (t *Trigger) DescribeConstraint() *Constraint {
	return &Constraint{OID: t.OID, Name: t.Name, Kind: ConstraintTrigger, IsDeferrable: t.IsDeferrable, IsInitiallyDeferred: t.IsInitiallyDeferred, IsNoInherit: true}
}

// ListTriggers returns the triggers of table in the order in which they fire.
func (d *Database) ListTriggers(table OID) (triggers []*Trigger) {
	for _, dependent := range d.dependents[table] {
		if trigger := findByOID[*Trigger](d, dependent); trigger != nil && trigger.Table == table {
			triggers = append(triggers, trigger)
		}
	}
	slices.SortFunc(triggers, func(left, right *Trigger) int { return cmp.Compare(left.Name, right.Name) })
	return triggers
}

// ListFiredTriggers returns the enabled triggers of table for event. assigned holds the numbers of the columns that an
// UPDATE sets.
func (d *Database) ListFiredTriggers(table OID, event TriggerEvent, assigned []int) []*Trigger {
	return slices.DeleteFunc(d.ListTriggers(table), func(trigger *Trigger) bool {
		if event == EventUpdate && trigger.Routine == TextSearchTriggerOID && !slices.ContainsFunc(assigned, func(number int) bool {
			return slices.Contains(trigger.Arguments[2:], d.FindRelationByOID(table).GetColumn(number).Name)
		}) {
			return true
		}
		return trigger.IsDisabled || trigger.Events&event == 0 || event == EventUpdate && trigger.Columns != nil && !overlaps(trigger.Columns, assigned)
	})
}

func overlaps(left, right []int) bool {
	return slices.ContainsFunc(left, func(number int) bool { return slices.Contains(right, number) })
}

// ListTriggeredKeys returns the foreign keys whose action for event on table fires a trigger, directly or through the
// actions of further keys.
func (d *Database) ListTriggeredKeys(table OID, event TriggerEvent, assigned []int) []TableConstraint {
	var firesTrigger func(key TableConstraint, event TriggerEvent, assigned []int, visited map[OID]bool) bool
	firesTrigger = func(key TableConstraint, event TriggerEvent, assigned []int, visited map[OID]bool) bool {
		action := key.ForeignKey.OnDelete
		if event == EventUpdate {
			action = key.ForeignKey.OnUpdate
		}
		if action == ActionNone || action == ActionRestrict || visited[key.OID] || key.Table.SkipsForeignKeys ||
			event == EventUpdate && !overlaps(key.ForeignKey.Columns, assigned) {
			return false
		}
		if visited[key.OID] = true; action != ActionCascade {
			event = EventUpdate
		}
		return len(d.ListFiredTriggers(key.Table.OID, event, key.Columns)) > 0 ||
			slices.ContainsFunc(d.ListReferencingKeys(key.Table.OID), func(next TableConstraint) bool { return firesTrigger(next, event, key.Columns, visited) })
	}
	if len(d.routines) == 0 || event == EventInsert {
		return nil
	}
	return slices.DeleteFunc(d.ListReferencingKeys(table), func(key TableConstraint) bool { return !firesTrigger(key, event, assigned, map[OID]bool{}) })
}
