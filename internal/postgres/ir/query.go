package ir

import "quorate/internal/postgres/catalog"

// Column is a column of a Source or of a result.
type Column struct {
	Typed
	Name string
	// Table and Number name the stored column that a result column passes on unchanged, or are 0.
	Table  catalog.OID
	Number int
	// IsHidden marks a dropped column or a system column, which * omits.
	IsHidden bool
}

// The Numbers of the system columns ctid, xmax and tableoid.
const (
	RowIDNumber    = -1
	LockerNumber   = -4
	TableOIDNumber = -6
)

// FromItem is a *Source or a *Join.
type FromItem interface{ isFromItem() }

// Source is one use of a relation, a subquery, a common table or functions. Relation and Query are both set for a view.
type Source struct {
	// Name is the alias, or else the name of the relation, common table or function.
	Name     string
	HasAlias bool
	// For a relation, Columns[index] has the number index+1, except for system columns, which come last.
	Columns     []Column
	Relation    *catalog.Relation
	Query       *Query
	CommonTable *CommonTable
	// Functions run in lockstep. A function that returns a record supplies one column for each field.
	Functions []Expr
	// HasOrdinality says that the last column numbers the rows of Functions.
	HasOrdinality bool
	IsLateral     bool
	// IsOnly is the keyword ONLY. Without it, a table from which others inherit has a Query over all of them.
	IsOnly bool
	// Indexes holds the indexes of a table that can serve a search.
	Indexes []IndexDefinition
}

// IsTable reports whether s reads a relation that is not a view.
func (s *Source) IsTable() bool { return s.Relation != nil && s.Query == nil }

// NewRef returns a reference to the column with the given index.
func (s *Source) NewRef(index int) *ColumnRef {
	return &ColumnRef{Typed: s.Columns[index].Typed, Source: s, Index: index}
}

// JoinKind is the keyword of a join.
type JoinKind string

// The kinds of joins.
const (
	JoinInner JoinKind = "INNER"
	JoinLeft  JoinKind = "LEFT"
	JoinRight JoinKind = "RIGHT"
	JoinFull  JoinKind = "FULL"
)

// Join combines two items. References to the merged columns of USING are resolved to those of the sides.
type Join struct {
	Kind        JoinKind
	Left, Right FromItem
	// Condition is nil for a cross join.
	Condition Expr
	// Using holds the names from which Condition was derived.
	Using []string
}

func (*Source) isFromItem() {}
func (*Join) isFromItem()   {}

// Query is a SELECT, a VALUES list or a set operation.
type Query struct {
	With    []*CommonTable
	Columns []Column

	// Exactly one of the next three fields is set.
	Select       *Select
	Values       [][]Expr
	SetOperation *SetOperation

	// Only a query with Select has the remaining fields. The analysis wraps a sorted or limited VALUES list or set
	// operation in one, and marks it with Select.IsImplicit.
	OrderBy       []SortKey
	Limit, Offset Expr
	WithTies      bool
	Locks         []Lock
}

// Select is the part of a query from SELECT to WINDOW.
type Select struct {
	From []FromItem
	// Targets[index] computes Query.Columns[index].
	Targets []Expr
	Where   Expr
	// An element of GroupBy, DistinctOn or Query.OrderBy that names a target is that element of Targets itself.
	GroupBy []Expr
	// GroupingSets holds indexes into GroupBy. It is nil for an ordinary GROUP BY.
	GroupingSets [][]int
	Having       Expr
	IsDistinct   bool
	DistinctOn   []Expr
	// IsGrouped is set by GROUP BY, HAVING or an aggregate.
	IsGrouped bool
	// HasWindows and HasSetFunctions describe the targets and the sort keys.
	HasWindows      bool
	HasSetFunctions bool
	IsImplicit      bool
}

// SetOperator is the keyword of a set operation.
type SetOperator string

// The set operators.
const (
	Union     SetOperator = "UNION"
	Intersect SetOperator = "INTERSECT"
	Except    SetOperator = "EXCEPT"
)

// SetOperation combines two queries whose columns have the same types.
type SetOperation struct {
	Operator    SetOperator
	IsAll       bool
	Left, Right *Query
}

// SortKey is an element of ORDER BY.
type SortKey struct {
	Expr          Expr
	IsDescending  bool
	HasNullsFirst bool
}

// Window is a window definition.
type Window struct {
	PartitionBy []Expr
	OrderBy     []SortKey
	// Frame is nil for the default frame.
	Frame *Frame
}

// Frame is the frame of a window. Its strings are SQL keywords.
type Frame struct {
	// Unit is ROWS, RANGE or GROUPS.
	Unit       string
	Start, End FrameBound
	// Exclusion is empty, CURRENT ROW, GROUP or TIES.
	Exclusion string
}

// FrameBound is a start or an end of a frame.
type FrameBound struct {
	// Kind is UNBOUNDED PRECEDING, CURRENT ROW or UNBOUNDED FOLLOWING, or else PRECEDING or FOLLOWING with an Offset.
	Kind   string
	Offset Expr
}

// LockStrength is the text of a locking clause after FOR.
type LockStrength string

// The strengths of row locks.
const (
	LockKeyShare    LockStrength = "KEY SHARE"
	LockShare       LockStrength = "SHARE"
	LockNoKeyUpdate LockStrength = "NO KEY UPDATE"
	LockUpdate      LockStrength = "UPDATE"
)

// Lock is a locking clause.
type Lock struct {
	Strength LockStrength
	// Sources holds the locked sources, whether OF names them or not.
	Sources     []*Source
	SkipsLocked bool
	IsNoWait    bool
}

// CommonTable is an element of WITH. It has either Query or Write.
type CommonTable struct {
	Name    string
	Columns []Column
	Query   *Query
	Write   *Write
	// IsRecursive says that Query is a UNION whose right side reads this table.
	IsRecursive bool
	// HasTraversal says that Query also computes the columns of SEARCH or CYCLE.
	HasTraversal bool
	// IsMaterialized and IsNotMaterialized hold the keywords of the definition.
	IsMaterialized    bool
	IsNotMaterialized bool
	// ReferenceCount counts the sources that read the table, except for its own recursion.
	ReferenceCount int
}
