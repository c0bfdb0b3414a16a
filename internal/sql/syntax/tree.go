package syntax

// Span is the bytes of a statement from Start up to End. It is empty for an absent clause.
type Span struct{ Start, End int }

// GetText returns the part of statement that s covers.
func (s Span) GetText(statement string) string { return statement[s.Start:s.End] }

// GetSpan returns s.
func (s Span) GetSpan() Span { return s }

// Statement is *Select, *Insert, *Update, *Delete, *CreateTable, *AddColumn, *DropColumn,
// *CreateIndex, *CreateView, *CreateTrigger, *CreateVirtualTable, *Drop, *Maintenance, *Explain or *Other.
type Statement interface {
	// GetText returns the text of the statement, given the text that was parsed.
	GetText(parsed string) string
	GetSpan() Span
}

// Other is a statement without expressions that Parse does not analyze, such as PRAGMA.
type Other struct{ Span }

// Explain is EXPLAIN or EXPLAIN QUERY PLAN, which Prefix covers.
type Explain struct {
	Span
	Prefix    Span
	Statement Statement
}

// ExpressionKind determines the meaning of the fields of an Expression.
type ExpressionKind uint8

// The expression kinds.
const (
	// ExpressionLiteral is a number, string, blob or keyword, such as NULL or CURRENT_DATE, in Token.
	ExpressionLiteral ExpressionKind = iota
	// ExpressionParameter is the placeholder in Token.
	ExpressionParameter
	// ExpressionColumn is the name in Token. Name is its table, or "".
	ExpressionColumn
	// ExpressionUnary has the Name -, +, ~ or NOT.
	ExpressionUnary
	// ExpressionBinary has a symbol, AND, OR or IS as its Name. == is named =, and != is named <>.
	// Every test for NULL and for distinctness is IS.
	ExpressionBinary
	// ExpressionMatch has the Name LIKE, ILIKE, GLOB, REGEXP or MATCH. A third operand is the ESCAPE.
	ExpressionMatch
	// ExpressionBetween has the value and the two bounds as operands.
	ExpressionBetween
	// ExpressionIn compares its first operand with the others, or with the rows of Select.
	ExpressionIn
	// ExpressionCase has the operands base, condition, result, ..., default. The first and last may be nil.
	ExpressionCase
	// ExpressionCast has the type as its Name.
	ExpressionCast
	// ExpressionCollate has the collation in Token.
	ExpressionCollate
	// ExpressionCall has the lower-case function name as its Name, and Call is set.
	ExpressionCall
	// ExpressionRow is one or more operands in parentheses.
	ExpressionRow
	// ExpressionSubquery and ExpressionExists have Select.
	ExpressionSubquery
	ExpressionExists
	// ExpressionRaise has the action in Token and the message, if any, as its operand.
	ExpressionRaise
)

// Expression is a node of an expression tree.
type Expression struct {
	Span
	Kind ExpressionKind
	// IsNegated marks IS NOT, NOT LIKE, NOT BETWEEN and NOT IN.
	IsNegated bool
	height    int32
	Name      string
	Token     Token
	Operands  []*Expression
	Select    *Select
	Call      *Call
}

// AppendColumnNames appends each name in e that can be a column, outside subqueries and the clauses in
// Call. e may be nil.
func (e *Expression) AppendColumnNames(names []string) []string {
	if e == nil {
		return names
	}
	if e.Kind == ExpressionColumn || e.Kind == ExpressionLiteral && e.Token.IsAny("TRUE", "FALSE") {
		names = append(names, e.Token.Unquote())
	}
	for _, operand := range e.Operands {
		names = operand.AppendColumnNames(names)
	}
	return names
}

// Call holds the clauses of a function call besides its arguments.
type Call struct {
	IsDistinct bool
	// HasStar marks count(*).
	HasStar bool
	OrderBy []OrderTerm
	Filter  *Expression
	Over    *Window
}

// Window is a window definition, or with IsReference only the name in Base.
type Window struct {
	// Name is set in a WINDOW clause. Like every optional Token it has KindEnd if it is absent.
	Name, Base  Token
	IsReference bool
	PartitionBy []*Expression
	OrderBy     []OrderTerm
	// Frame starts with ROWS, RANGE or GROUPS, and contains FrameOffsets.
	Frame        Span
	FrameOffsets []*Expression
}

// OrderTerm is one sort key. Direction covers ASC, DESC and NULLS FIRST or LAST.
type OrderTerm struct {
	Expression                 *Expression
	Direction                  Span
	IsDescending, HasNullOrder bool
}

// With is a WITH clause. It is absent if Tables is empty.
type With struct {
	IsRecursive bool
	Tables      []CommonTable
}

// CommonTable is one element of a WITH clause. Hint covers [NOT] MATERIALIZED.
type CommonTable struct {
	Name    Token
	Columns []Token
	Hint    Span
	Select  *Select
}

// Select is a query. Operators[i], such as UNION ALL, stands between Cores[i] and Cores[i+1].
type Select struct {
	Span
	With      With
	Cores     []*Core
	Operators []string
	Ordering
	// Lock covers FOR UPDATE or FOR SHARE with its options, and consists of LockTokens.
	Lock       Span
	LockTokens []Token
}

// Ordering holds the clauses ORDER BY, LIMIT and OFFSET.
type Ordering struct {
	OrderBy       []OrderTerm
	Limit, Offset *Expression
}

// Core is a SELECT without ORDER BY, or VALUES if Rows is set.
type Core struct {
	Rows       [][]*Expression
	IsDistinct bool
	Columns    []ResultColumn
	From       []*Source
	Where      *Expression
	GroupBy    []*Expression
	Having     *Expression
	Windows    []*Window
	// ColumnsEnd is the offset that follows Columns.
	ColumnsEnd int
}

// ResultColumn is an expression with an optional alias. Without Expression it is * or Table.*.
type ResultColumn struct {
	Expression   *Expression
	Alias, Table Token
}

// Source is a table, a call of a table function, a subquery or a join in parentheses.
type Source struct {
	// Span covers the name, alias and index hint, but not the join.
	Span
	// Operator is "," or the keywords up to JOIN in upper case. It is "" for the first source.
	Operator     string
	Schema, Name Token
	IsCall       bool
	Arguments    []*Expression
	Select       *Select
	Nested       []*Source
	Alias        Token
	IndexHint    Span
	On           *Expression
	Using        []Token
}

// Write holds the clauses that INSERT, UPDATE and DELETE share.
type Write struct {
	Span
	With With
	// Verb covers the keywords before the table, such as INSERT OR IGNORE INTO.
	Verb      Span
	Table     *Source
	Returning []ResultColumn
}

// Insert is INSERT or REPLACE. Select is nil for DEFAULT VALUES.
type Insert struct {
	Write
	Columns []Token
	Select  *Select
	Upserts []Upsert
}

// Upsert is one ON CONFLICT clause. It is DO NOTHING if Assignments is empty.
type Upsert struct {
	Target      []OrderTerm
	TargetWhere *Expression
	Assignments []Assignment
	Where       *Expression
}

// Assignment is one element of a SET clause.
type Assignment struct {
	Columns []Token
	Value   *Expression
}

// Update is an UPDATE statement.
type Update struct {
	Write
	Assignments []Assignment
	From        []*Source
	Where       *Expression
	Ordering
}

// Delete is a DELETE statement.
type Delete struct {
	Write
	Where *Expression
	Ordering
}

// ColumnDefinition is one column of CREATE TABLE or ADD COLUMN.
type ColumnDefinition struct {
	Span
	Name                          Token
	Type                          Span
	IsNotNull, IsPrimaryKey       bool
	IsInUniqueKey, IsInForeignKey bool
	// IsDescending marks PRIMARY KEY DESC, which is never an alias of the rowid.
	IsDescending       bool
	Default, Generated *Expression
	Collation          Token
	// Storage covers STORED or VIRTUAL. If neither follows Generated, it is empty at that position.
	Storage Span
	Checks  []*Expression
	// KeyKeywords holds PRIMARY, UNIQUE and AUTOINCREMENT as they occur in the constraints of the column itself.
	KeyKeywords []string
	References  []ColumnReference
}

// ColumnReference is the part of a foreign key that one column forms.
type ColumnReference struct {
	Table Token
	// Columns is nil for the primary key of Table. Index is that of the referenced column in the key.
	Columns []string
	Index   int
}

// CreateTable has either Columns or Select.
type CreateTable struct {
	Span
	IfNotExists bool
	Name        Token
	Columns     []*ColumnDefinition
	// Checks holds the table constraints. A PRIMARY KEY or UNIQUE constraint is recorded in its columns.
	Checks                 []*Expression
	IsStrict, WithoutRowid bool
	HasAutoincrement       bool
	Select                 *Select
	// Actions holds the actions of its foreign keys that change rows.
	Actions []ForeignKeyAction
	// UniqueKeys holds the columns of each table constraint PRIMARY KEY or UNIQUE.
	UniqueKeys [][]*ColumnDefinition
	// FullMatchKeys holds the columns of each table constraint FOREIGN KEY with MATCH FULL.
	FullMatchKeys [][]*ColumnDefinition
}

// ForeignKeyAction is ON DELETE or ON UPDATE with CASCADE, or else with SET NULL or SET DEFAULT.
type ForeignKeyAction struct {
	Parent  Token
	Columns []*ColumnDefinition
	// ParentColumns is nil for the primary key.
	ParentColumns                      []string
	IsOnDelete, IsCascade, IsFullMatch bool
}

// AddColumn is ALTER TABLE ... ADD with a column, or with only a CHECK constraint if Column has no name.
type AddColumn struct {
	Span
	Table  Token
	Column *ColumnDefinition
}

// DropColumn is ALTER TABLE ... DROP with a column.
type DropColumn struct {
	Span
	Table, Column Token
}

// CreateIndex is a CREATE INDEX statement.
type CreateIndex struct {
	Span
	IsUnique, IfNotExists bool
	Concurrently          Span
	Name, Table           Token
	Columns               []OrderTerm
	Where                 *Expression
}

// CreateView is a CREATE VIEW statement.
type CreateView struct {
	Span
	IfNotExists bool
	Name        Token
	Columns     []Token
	Select      *Select
}

// CreateTrigger is a CREATE TRIGGER statement.
type CreateTrigger struct {
	Span
	// Event is INSERT, UPDATE or DELETE.
	Name, Event, Table Token
	// Columns is the list of UPDATE OF.
	Columns []Token
	When    *Expression
	Body    []Statement
}

// Drop is a DROP statement. Object is TABLE, VIEW, INDEX or TRIGGER.
type Drop struct {
	Span
	Object, Schema, Name Token
	Concurrently         Span
	IfExists             bool
}
