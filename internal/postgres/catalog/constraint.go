package catalog

// ConstraintKind is pg_constraint.contype.
type ConstraintKind string

// The kinds of constraints.
const (
	ConstraintCheck      ConstraintKind = "c"
	ConstraintForeignKey ConstraintKind = "f"
	ConstraintNotNull    ConstraintKind = "n"
	ConstraintPrimaryKey ConstraintKind = "p"
	ConstraintUnique     ConstraintKind = "u"
	ConstraintExclusion  ConstraintKind = "x"
	// ConstraintTrigger occurs only in the result of Trigger.DescribeConstraint.
	ConstraintTrigger ConstraintKind = "t"
)

// Constraint is a constraint of a table.
type Constraint struct {
	OID  OID            `json:"oid"`
	Name string         `json:"name"`
	Kind ConstraintKind `json:"kind"`
	// Columns holds the numbers of the constrained columns.
	Columns []int `json:"columns,omitempty"`
	// Index enforces a primary key or a unique constraint. For a foreign key it is the referenced index.
	Index               OID  `json:"index,omitempty"`
	IsDeferrable        bool `json:"is_deferrable,omitempty"`
	IsInitiallyDeferred bool `json:"is_initially_deferred,omitempty"`
	// IsNotValid says that rows from before the constraint may violate it.
	IsNotValid bool        `json:"is_not_valid,omitempty"`
	Check      *Expression `json:"check,omitempty"`
	ForeignKey *ForeignKey `json:"foreign_key,omitempty"`
	// IsNoInherit marks a check that the heirs of the table lack.
	IsNoInherit bool `json:"is_no_inherit,omitempty"`
	// IsInherited marks the copy of a constraint of the table's parent.
	IsInherited bool   `json:"is_inherited,omitempty"`
	Comment     string `json:"comment,omitempty"`
}

// OwnsIndex reports whether c is a key or an exclusion constraint.
func (c *Constraint) OwnsIndex() bool { return c.IsKey() || c.Kind == ConstraintExclusion }

// IsCheckedAfterStatement reports whether package engine enforces c, because SQLite cannot.
func (c *Constraint) IsCheckedAfterStatement() bool {
	return c.Kind == ConstraintExclusion || c.IsKey() && c.IsDeferrable
}

// IsKey reports whether c is a primary key or a unique constraint.
func (c *Constraint) IsKey() bool {
	return c.Kind == ConstraintPrimaryKey || c.Kind == ConstraintUnique
}

// ListReferences returns what the check or the foreign key of c uses.
func (c *Constraint) ListReferences() []Reference {
	references := c.Check.appendReferences(nil)
	if c.ForeignKey != nil {
		references = append(references, Reference{OID: c.Index})
		for _, number := range c.ForeignKey.Columns {
			references = append(references, Reference{OID: c.ForeignKey.Table, Column: number})
		}
	}
	return references
}

// Action is pg_constraint.confupdtype or confdeltype.
type Action string

// The actions of foreign keys.
const (
	ActionNone       Action = "a"
	ActionRestrict   Action = "r"
	ActionCascade    Action = "c"
	ActionSetNull    Action = "n"
	ActionSetDefault Action = "d"
)

// GetKeywords returns the SQL of a.
func (a Action) GetKeywords() string { return actionKeywords[a] }

var actionKeywords = map[Action]string{
	ActionNone: "NO ACTION", ActionRestrict: "RESTRICT", ActionCascade: "CASCADE", ActionSetNull: "SET NULL", ActionSetDefault: "SET DEFAULT",
}

// ForeignKey is the referenced side of a foreign key.
type ForeignKey struct {
	Table       OID    `json:"table"`
	Columns     []int  `json:"columns"`
	OnUpdate    Action `json:"on_update"`
	OnDelete    Action `json:"on_delete"`
	IsMatchFull bool   `json:"is_match_full,omitempty"`
}

// Index is the definition of an index.
type Index struct {
	Table OID `json:"table"`
	// Method is the name of the access method. Only btree and hash have storage.
	Method          string      `json:"method"`
	Keys            []IndexKey  `json:"keys"`
	IncludedColumns []int       `json:"included_columns,omitempty"`
	Predicate       *Expression `json:"predicate,omitempty"`
	IsUnique        bool        `json:"is_unique,omitempty"`
	IsPrimary       bool        `json:"is_primary,omitempty"`
	// Operators has the operator of an exclusion constraint for each key.
	Operators []string `json:"operators,omitempty"`
	// Parent is, for the index of a partition, the index of its table that stands in for it, or 0.
	Parent OID `json:"parent,omitempty"`
	// IsDeferrable says that SQLite permits duplicates in a unique index.
	IsDeferrable bool `json:"is_deferrable,omitempty"`
	// HasEqualNulls is NULLS NOT DISTINCT.
	HasEqualNulls bool `json:"has_equal_nulls,omitempty"`
}

// IndexKey is one key of an index.
type IndexKey struct {
	// Column is 0 if Expression is set.
	Column     int         `json:"column,omitempty"`
	Expression *Expression `json:"expression,omitempty"`
	// Name is that of the index's column in pg_attribute, and Type is the type of the key.
	Name          string `json:"name"`
	Type          OID    `json:"type"`
	IsDescending  bool   `json:"is_descending,omitempty"`
	HasNullsFirst bool   `json:"has_nulls_first,omitempty"`
	// OperatorClass is empty, and Collation 0, unless the definition names one.
	OperatorClass string `json:"operator_class,omitempty"`
	Collation     OID    `json:"collation,omitempty"`
}

// ListReferences returns the table of i and what its keys and its predicate use.
func (i *Index) ListReferences() []Reference {
	references := i.Predicate.appendReferences([]Reference{{OID: i.Table}})
	if i.Parent != 0 {
		references = append(references, Reference{OID: i.Parent})
	}
	for _, key := range i.Keys {
		if references = key.Expression.appendReferences(references); key.Column != 0 {
			references = append(references, Reference{OID: i.Table, Column: key.Column})
		}
	}
	for _, number := range i.IncludedColumns {
		references = append(references, Reference{OID: i.Table, Column: number})
	}
	return references
}
