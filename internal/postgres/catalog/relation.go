package catalog

import (
	"slices"
	"strconv"
	"strings"
)

// RelationKind is pg_class.relkind.
type RelationKind string

// The kinds of relations.
const (
	KindTable    RelationKind = "r"
	KindView     RelationKind = "v"
	KindIndex    RelationKind = "i"
	KindSequence RelationKind = "S"
	// KindComposite is the result of CREATE TYPE ... AS. It has only columns and a row type.
	KindComposite RelationKind = "c"
	// No Relation.Kind has these values.
	KindMaterializedView RelationKind = "m"
	KindPartitionedTable RelationKind = "p"
	KindPartitionedIndex RelationKind = "I"
)

// Relation is a table, a view, an index or a sequence.
type Relation struct {
	Header
	Kind RelationKind `json:"kind"`
	// Storage identifies the SQLite table or index, or the row of a sequence's state. A rewrite replaces it. It is
	// unique in the cluster, and 0 for a view, and for an index that is the rowid or that has no b-tree.
	Storage OID `json:"storage,omitempty"`
	// RowType is the OID of the composite type of a table or a view, and RowType+1 that of its array type.
	RowType OID `json:"row_type,omitempty"`
	// Columns includes the dropped ones. Invariant: Columns[index].Number == index+1.
	Columns []Column `json:"columns,omitempty"`
	// RowidColumn is the number of the column that is SQLite's INTEGER PRIMARY KEY, or 0.
	RowidColumn int          `json:"rowid_column,omitempty"`
	Constraints []Constraint `json:"constraints,omitempty"`
	// SkipsForeignKeys is set by DISABLE TRIGGER ALL. The table's own foreign keys are then not enforced.
	SkipsForeignKeys bool `json:"skips_foreign_keys,omitempty"`
	// Options holds the storage parameters as name=value. They have no effect.
	Options []string `json:"options,omitempty"`

	// HasFullIdentity is REPLICA IDENTITY FULL.
	HasFullIdentity bool `json:"has_full_identity,omitempty"`
	// HasRowSecurity restricts the table to its owner, because no policy can exist.
	HasRowSecurity bool `json:"has_row_security,omitempty"`
	// IsUnlogged has no effect.
	IsUnlogged bool `json:"is_unlogged,omitempty"`
	// ClusterIndex is the index that CLUSTER last named, which may have been dropped since, or 0. It has no effect.
	ClusterIndex OID `json:"cluster_index,omitempty"`
	// CommitAction is empty, or for a temporary table with ON COMMIT a value of the setting settings.TemporarySchema.
	CommitAction string `json:"commit_action,omitempty"`
	// Parents holds the tables that this one inherits from, or the one whose partition it is.
	Parents []OID `json:"parents,omitempty"`
	// Partitioning is set for a partitioned table, and Bound for a partition.
	Partitioning *Partitioning   `json:"partitioning,omitempty"`
	Bound        *PartitionBound `json:"bound,omitempty"`
	// Materialization is the query of a materialized view, which has KindTable. IsUnpopulated is WITH NO DATA.
	Materialization *Expression `json:"materialization,omitempty"`
	IsUnpopulated   bool        `json:"is_unpopulated,omitempty"`
	// UsesInvoker is security_invoker: the tables of a view need the privileges of the session instead of the owner.
	UsesInvoker bool `json:"uses_invoker,omitempty"`
	// CheckOption is empty, LOCAL or CASCADED. A partition has LOCAL.
	CheckOption string `json:"check_option,omitempty"`
	// Each of the next three fields is set for its kind only. A partition also has a Query.
	Query    *Expression `json:"query,omitempty"`
	Index    *Index      `json:"index,omitempty"`
	Sequence *Sequence   `json:"sequence,omitempty"`

	// SystemSource replaces the SQLite name for a table of pg_catalog. It is valid after FROM.
	SystemSource string `json:"-"`
	// SystemKeys holds the numbers of the columns by whose value SystemSource finds rows without a scan.
	SystemKeys []int `json:"-"`
}

// Identity is pg_attribute.attidentity.
type Identity string

// The kinds of identity columns.
const (
	IdentityAlways    Identity = "a"
	IdentityByDefault Identity = "d"
)

// NoModifier is the value of Column.Modifier for a type without one.
const NoModifier = -1

// Column is a column of a table, a view or a sequence.
type Column struct {
	Number int    `json:"number"`
	Name   string `json:"name"`
	Type   OID    `json:"type"`
	// Modifier is PostgreSQL's typmod.
	Modifier       int32 `json:"modifier"`
	DimensionCount int   `json:"dimension_count,omitempty"`
	// Collation is 0 unless the definition names one.
	Collation OID  `json:"collation,omitempty"`
	IsNotNull bool `json:"is_not_null,omitempty"`
	// A dropped column stays in SQLite's table. Statements neither read nor write it.
	IsDropped bool `json:"is_dropped,omitempty"`
	// IsInherited marks a column that only the parents of the table declare.
	IsInherited bool `json:"is_inherited,omitempty"`
	// Default is nil for an identity column and for a generated one.
	Default *Expression `json:"default,omitempty"`
	// Identity is empty unless IdentitySequence generates the values.
	Identity         Identity `json:"identity,omitempty"`
	IdentitySequence OID      `json:"identity_sequence,omitempty"`
	// Generated is computed by SQLite, so statements do not write the column.
	Generated *Expression `json:"generated,omitempty"`
	IsVirtual bool        `json:"is_virtual,omitempty"`
	// DefaultOID is pg_attrdef.oid, if Default or Generated is set.
	DefaultOID OID `json:"default_oid,omitempty"`
	// MissingValue is SQLite's literal for the rows that are older than the column. It is empty for NULL.
	MissingValue string `json:"missing_value,omitempty"`
	Comment      string `json:"comment,omitempty"`
	// ACL adds to that of the relation.
	ACL ACL `json:"acl,omitempty"`
}

// StoragePrefix and a storage OID form the SQLite name of a table or an index.
const StoragePrefix = "quorate_pg_"

// GetStorageName returns the SQLite name of the table or index with the given storage OID.
func GetStorageName(storage OID) string {
	return StoragePrefix + strconv.FormatUint(uint64(storage), 10)
}

// IsReservedName reports whether name, in any case, belongs to the SQLite objects of PostgreSQL databases.
func IsReservedName(name string) bool {
	return len(name) >= len(StoragePrefix) && strings.EqualFold(name[:len(StoragePrefix)], StoragePrefix)
}

// GetColumnStorageName returns the SQLite name of the column with the given number.
func GetColumnStorageName(number int) string { return "c" + strconv.Itoa(number) }

// GetSource returns what SQLite reads after FROM for a table or a sequence. The names of its columns are
// those of GetColumnStorageName.
func (r *Relation) GetSource() string {
	switch {
	case r.SystemSource != "":
		return r.SystemSource
	case r.Kind == KindSequence:
		return "(SELECT last_value AS c1, 0 AS c2, is_called AS c3 FROM " + SequenceTableName +
			" WHERE storage = " + strconv.FormatUint(uint64(r.Storage), 10) + ")"
	}
	return GetStorageName(r.Storage)
}

// GetVisibleKind returns the kind by which statements and messages name r.
func (r *Relation) GetVisibleKind() RelationKind {
	if r.Materialization != nil {
		return KindMaterializedView
	}
	return r.Kind
}

// GetDefiningQuery returns the query of a view or a materialized view, or nil.
func (r *Relation) GetDefiningQuery() *Expression {
	if r.Kind == KindView {
		return r.Query
	}
	return r.Materialization
}

// HasCheckedConstraints reports whether Constraint.IsCheckedAfterStatement is true for any constraint of r.
func (r *Relation) HasCheckedConstraints() bool {
	return r.findConstraint((*Constraint).IsCheckedAfterStatement) != nil
}

// IsSystem reports whether r is part of the program.
func (r *Relation) IsSystem() bool { return r.OID < FirstUserOID }

// FindColumn returns the column with the given name, or nil. It ignores dropped columns.
func (r *Relation) FindColumn(name string) *Column {
	for index := range r.Columns {
		if column := &r.Columns[index]; column.Name == name && !column.IsDropped {
			return column
		}
	}
	return nil
}

// GetColumn returns the column with the given number.
func (r *Relation) GetColumn(number int) *Column { return &r.Columns[number-1] }

// ListColumns returns the columns that are not dropped.
func (r *Relation) ListColumns() []*Column {
	columns := make([]*Column, 0, len(r.Columns))
	for index := range r.Columns {
		if !r.Columns[index].IsDropped {
			columns = append(columns, &r.Columns[index])
		}
	}
	return columns
}

// FindConstraint returns the constraint with the given name, or nil.
func (r *Relation) FindConstraint(name string) *Constraint {
	return r.findConstraint(func(constraint *Constraint) bool { return constraint.Name == name })
}

// FindPrimaryKey returns the primary key, or nil.
func (r *Relation) FindPrimaryKey() *Constraint {
	return r.findConstraint(func(constraint *Constraint) bool { return constraint.Kind == ConstraintPrimaryKey })
}

// FindIndexConstraint returns the constraint that owns index, or nil.
func (r *Relation) FindIndexConstraint(index OID) *Constraint {
	return r.findConstraint(func(constraint *Constraint) bool { return constraint.Index == index && constraint.OwnsIndex() })
}

// FindNotNullConstraint returns the NOT NULL constraint of the column with the given number, or nil.
func (r *Relation) FindNotNullConstraint(number int) *Constraint {
	return r.findConstraint(func(constraint *Constraint) bool {
		return constraint.Kind == ConstraintNotNull && constraint.Columns[0] == number
	})
}

func (r *Relation) findConstraint(matches func(*Constraint) bool) *Constraint {
	for index := range r.Constraints {
		if matches(&r.Constraints[index]) {
			return &r.Constraints[index]
		}
	}
	return nil
}

// Clone returns a copy in which the fields of the relation, its columns, its constraints, its index and its
// sequence may be assigned. Expressions and the slices in constraints stay shared.
func (r *Relation) Clone() *Relation {
	clone := *r
	clone.Columns, clone.Constraints, clone.Options = slices.Clone(r.Columns), slices.Clone(r.Constraints), slices.Clone(r.Options)
	if r.Index != nil {
		clone.Index = new(*r.Index)
		clone.Index.Keys = slices.Clone(r.Index.Keys)
	}
	if r.Sequence != nil {
		clone.Sequence = new(*r.Sequence)
	}
	return &clone
}

// ListReferences implements Object.
func (r *Relation) ListReferences() []Reference {
	references := r.Materialization.appendReferences(r.Query.appendReferences([]Reference{{OID: r.Schema}}))
	for _, parent := range r.Parents {
		references = append(references, Reference{OID: parent})
	}
	for _, column := range r.ListColumns() {
		references = append(references, column.ListReferences()...)
	}
	for index := range r.Constraints {
		references = append(references, r.Constraints[index].ListReferences()...)
	}
	if r.Index != nil {
		references = append(references, r.Index.ListReferences()...)
	}
	if r.Sequence != nil && r.Sequence.Owner.OID != 0 {
		references = append(references, r.Sequence.Owner)
	}
	return references
}

// ListReferences returns what the type and the expressions of c use.
func (c *Column) ListReferences() []Reference {
	references := c.Generated.appendReferences(c.Default.appendReferences(nil))
	if IsDroppable(c.Type) {
		references = append(references, Reference{OID: c.Type})
	}
	return references
}

// Sequence holds the parameters of a sequence. Its state is a row of SequenceTableName.
type Sequence struct {
	Type      OID   `json:"type"`
	Start     int64 `json:"start"`
	Increment int64 `json:"increment"`
	Min       int64 `json:"min"`
	Max       int64 `json:"max"`
	CacheSize int64 `json:"cache_size"`
	Cycles    bool  `json:"cycles,omitempty"`
	// Owner is the column with which the sequence is dropped, or the zero value.
	Owner Reference `json:"owner,omitzero"`
}
