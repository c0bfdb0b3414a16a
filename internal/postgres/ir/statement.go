package ir

import (
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
)

// Statement is an analyzed query or write. It has either Query or Write.
type Statement struct {
	Query *Query
	Write *Write
	// IsCall marks CALL, whose Query selects the procedure and returns nothing.
	IsCall bool
	// Database is the catalog in which the names were resolved.
	Database       *catalog.Database
	ParameterTypes []*types.Type
	// Literals has an element for each literal of the text.
	Literals []Literal
	// TextBytes is the size of the text, and of each view and stored expression that it uses.
	TextBytes int
}

// GetColumns returns the columns of the result.
func (s *Statement) GetColumns() []Column {
	if s.Query != nil {
		return s.Query.Columns
	}
	return s.Write.Columns
}

// Verb is the first keyword of a write.
type Verb string

// The verbs of writes.
const (
	Insert Verb = "INSERT"
	Update Verb = "UPDATE"
	Delete Verb = "DELETE"
	Merge  Verb = "MERGE"
)

// Write is an INSERT, an UPDATE, a DELETE or a MERGE.
type Write struct {
	Verb Verb
	With []*CommonTable
	// Target is the table. In Returning it is the row after an INSERT or an UPDATE, and elsewhere the row before.
	Target *Source
	// Views holds the views through which the write goes to Target, outermost first.
	Views []*catalog.Relation
	// ListedColumns holds the columns for which an INSERT has values of its own.
	ListedColumns []*catalog.Column

	// Rows supplies an INSERT with the values of the columns InsertedColumns, which are indexes into Target.Columns.
	// They include the defaults, and are coerced to the columns' types.
	Rows            *Query
	InsertedColumns []int
	OnConflict      *OnConflict

	// From is FROM of an UPDATE, or USING of a DELETE or a MERGE. Where is the join condition of a MERGE.
	From        []FromItem
	Assignments []Assignment
	Where       Expr
	Actions     []MergeAction
	// Checks holds what each new row must meet because of Views.
	Checks []Check

	// Former and Latter are the old and the new row, if Returning reads them and Target is not always that row.
	Former, Latter *Source
	// ActionName is merge_action(), if Returning calls it.
	ActionName *Placeholder
	Returning  []Expr
	// Columns describes Returning.
	Columns []Column
}

// Check is the condition of a view WITH CHECK OPTION, or of a partition.
type Check struct {
	Relation  *catalog.Relation
	Condition Expr
}

// MatchKind selects rows of the join of a MERGE.
type MatchKind uint8

// The kinds of WHEN clauses.
const (
	Matched MatchKind = iota
	NotMatchedBySource
	NotMatchedByTarget
)

// MergeAction is a WHEN clause of a MERGE.
type MergeAction struct {
	Match MatchKind
	// Condition is nil without AND.
	Condition Expr
	// Verb is empty for DO NOTHING.
	Verb Verb
	// Those of an INSERT include the defaults, and ListedColumns holds the other columns.
	Assignments   []Assignment
	ListedColumns []*catalog.Column
}

// Assignment sets the column Target.Columns[Index] to Value, which has its type.
type Assignment struct {
	Index int
	Value Expr
}

// OnConflict is the ON CONFLICT clause of an INSERT.
type OnConflict struct {
	// Arbiters holds the unique indexes whose conflicts the clause handles. It is empty for all of them.
	Arbiters []IndexDefinition
	// Excluded is the proposed row. It is nil for DO NOTHING.
	Excluded    *Source
	Assignments []Assignment
	Where       Expr
}

// IndexDefinition is an index with its analyzed keys and predicate, which reference one Source of its table.
type IndexDefinition struct {
	Relation  *catalog.Relation
	Keys      []Expr
	Predicate Expr
}
