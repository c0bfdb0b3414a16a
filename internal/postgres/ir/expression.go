package ir

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// NoModifier is the Modifier of a type without a length or a precision.
const NoModifier = types.NoModifier

// Typed is the type of an expression or a column.
type Typed struct {
	Type *types.Type
	// Modifier is PostgreSQL's typmod.
	Modifier int32
	// Fields describes a record whose columns are known.
	Fields []Column
}

// NewTyped returns valueType without a modifier.
func NewTyped(valueType *types.Type) Typed { return Typed{Type: valueType, Modifier: NoModifier} }

// GetType implements Expr.
func (t *Typed) GetType() Typed { return *t }

// Expr is a pointer to one of the structs of this package that embed Typed, other than Column.
type Expr interface {
	GetType() Typed
	// visitOperands calls visit for each direct operand, which may be nil. It does not enter queries.
	visitOperands(visit func(Expr))
}

// Const is a constant.
type Const struct {
	Typed
	// Value is the stored form.
	Value query.Value
	// Text is the source text of a literal, without quotes.
	Text string
	// IsDeferred says that the value may depend on the session or the time, so each execution converts Text again.
	IsDeferred bool
	// Literal is set if a later execution of the plan may have another Text.
	Literal *Literal
	// IsNegated says that Text is a minus sign followed by the text of Literal.
	IsNegated bool
}

// IsNull reports whether c is the null value.
func (c *Const) IsNull() bool { return c.Value.Kind() == query.KindNull }

// ParseText converts text as the source text of c was converted.
func (c *Const) ParseText(context *types.Context, text string) (query.Value, error) {
	return c.Type.ParseTextWithModifier(context, []byte(text), c.Modifier)
}

// Pin restricts the plan to the current value of c. Code must call it before a decision that depends on the value.
func (c *Const) Pin() {
	if c.Literal != nil {
		c.Literal.IsPinned = true
	}
}

// Literal is a number or a string in the text of a statement. Statements that differ only in literals that are not
// pinned share a plan.
type Literal struct {
	// Index counts the literals of the statement from 0.
	Index    int
	IsPinned bool
}

// Parameter is $Number.
type Parameter struct {
	Typed
	Number int
}

// ColumnRef is Source.Columns[Index].
type ColumnRef struct {
	Typed
	Source *Source
	Index  int
}

// Placeholder stands for a value that an enclosing node supplies, which that node documents.
type Placeholder struct{ Typed }

// Call applies a scalar or set-returning function. Defaults are filled in, and named arguments are in their positions.
type Call struct {
	Typed
	Function *builtin.Function
	// Operator is set if the call was written as an operator.
	Operator  *builtin.Operator
	Arguments []Expr
	// PassesArray says that the last argument is an array of the variadic arguments of type "any".
	PassesArray bool
	// IsHelper says that Function implements a syntax, and has no name that a statement could use.
	IsHelper bool
	// IsSQLSyntax marks a call with a syntax of its own, such as EXTRACT(... FROM ...).
	IsSQLSyntax bool
	// Body is set for a user's function that is one expression. It reads the arguments from Parameters.
	Body       Expr
	Parameters []*Placeholder
}

// Keyword is a function without parentheses, such as CURRENT_DATE.
type Keyword struct {
	Typed
	// Name includes the precision, if there is one.
	Name  string
	Value Expr
}

// CastMethod says how a Cast converts its operand.
type CastMethod uint8

// The methods of casts.
const (
	// CastRelabel keeps the stored form.
	CastRelabel CastMethod = iota
	// CastFunction calls Function with the operand.
	CastFunction
	// CastText converts the operand to its text format, and that to the target type.
	CastText
	// CastElements converts each element of an array.
	CastElements
	// CastModifier rounds, pads or checks an operand that already has the type.
	CastModifier
	// CastDomain checks the constraints of a domain on an operand of its base type, which may be NULL.
	CastDomain
)

// IsDomainCast reports whether expression is a Cast with CastDomain.
func IsDomainCast(expression Expr) bool {
	cast, isCast := expression.(*Cast)
	return isCast && cast.Method == CastDomain
}

// Cast converts Operand to another type or modifier.
type Cast struct {
	Typed
	Operand    Expr
	Method     CastMethod
	Function   *builtin.Function
	IsExplicit bool
	// Collation is set for a COLLATE clause, whose Method is CastRelabel. It orders by bytes.
	Collation string
}

// LogicalOperator is the operator of a Logical.
type LogicalOperator string

// The logical operators.
const (
	And LogicalOperator = "AND"
	Or  LogicalOperator = "OR"
	Not LogicalOperator = "NOT"
)

// Logical is a Boolean expression. Not has one operand.
type Logical struct {
	Typed
	Operator LogicalOperator
	Operands []Expr
}

// Predicate is the text that follows the operand of a Test.
type Predicate string

// The predicates.
const (
	IsNull       Predicate = "IS NULL"
	IsNotNull    Predicate = "IS NOT NULL"
	IsTrue       Predicate = "IS TRUE"
	IsNotTrue    Predicate = "IS NOT TRUE"
	IsFalse      Predicate = "IS FALSE"
	IsNotFalse   Predicate = "IS NOT FALSE"
	IsUnknown    Predicate = "IS UNKNOWN"
	IsNotUnknown Predicate = "IS NOT UNKNOWN"
)

// Test applies Predicate to Operand. For a record, the null tests apply to the record itself and not to its fields.
type Test struct {
	Typed
	Operand   Expr
	Predicate Predicate
}

// Distinct is IS DISTINCT FROM for the two arguments of Equality.
type Distinct struct {
	Typed
	Equality *Call
}

// NullIf is NULLIF for the two arguments of Equality.
type NullIf struct {
	Typed
	Equality *Call
}

// ChoiceKind is the name of a Choice.
type ChoiceKind string

// The kinds of choices.
const (
	Coalesce ChoiceKind = "COALESCE"
	Greatest ChoiceKind = "GREATEST"
	Least    ChoiceKind = "LEAST"
)

// Choice selects one of the operands that are not null.
type Choice struct {
	Typed
	Kind     ChoiceKind
	Operands []Expr
}

// Case is a CASE expression. If Operand is set, the conditions compare Placeholder, which is its value.
type Case struct {
	Typed
	Operand     Expr
	Placeholder *Placeholder
	Branches    []Branch
	Else        Expr
}

// Branch is WHEN Condition THEN Result.
type Branch struct{ Condition, Result Expr }

// Quantified is op ANY (array) or op ALL (array), and also IN (list), for which Array is an *Array.
type Quantified struct {
	Typed
	// Comparison has the left operand and Placeholder, which is an element of Array, as its arguments.
	Comparison  *Call
	Placeholder *Placeholder
	Array       Expr
	IsAll       bool
}

// Array is ARRAY[Elements]. If IsNested is set, the elements are arrays, and the result has one more dimension.
type Array struct {
	Typed
	Elements []Expr
	IsNested bool
}

// Row is ROW(Values), or the whole row of Source, which is null where an outer join finds no row.
type Row struct {
	Typed
	Values []Expr
	Source *Source
}

// RowComparison orders two rows by the first pair of fields that differ. All Pairs have one of <, <=, > and >=.
type RowComparison struct {
	Typed
	Pairs []*Call
}

// Field reads the field of Record with the given index, or replaces it if Replacement is set.
type Field struct {
	Typed
	Record      Expr
	Index       int
	Replacement Expr
}

// IsPartAssignment reports whether expression is a Field or a Subscript with a Replacement.
func IsPartAssignment(expression Expr) bool {
	field, isField := expression.(*Field)
	subscript, isSubscript := expression.(*Subscript)
	return isField && field.Replacement != nil || isSubscript && subscript.Replacement != nil
}

// Subscript reads an element or a slice of Array, which may also be a jsonb, or replaces it if Replacement is set.
type Subscript struct {
	Typed
	Array Expr
	// Lower is nil unless this is a slice, in which omitted bounds are nil.
	Lower, Upper []Expr
	Replacement  Expr
}

// SubqueryKind says how a Subquery turns rows into a value.
type SubqueryKind uint8

// The kinds of subqueries.
const (
	SubqueryScalar SubqueryKind = iota
	SubqueryExists
	SubqueryArray
	SubqueryAny
	SubqueryAll
)

// Subquery is a query in an expression.
type Subquery struct {
	Typed
	Kind SubqueryKind
	// Source has the query. It is in no FROM clause.
	Source *Source
	// Condition is what SubqueryAny and SubqueryAll test for each row of Source.
	Condition Expr
}

// Aggregate calls an aggregate function for a group, or an aggregate or window function for Window.
type Aggregate struct {
	Typed
	Function *builtin.Function
	// Arguments is empty for count(*). For an ordered-set aggregate it holds the direct arguments.
	Arguments []Expr
	OrderBy   []SortKey
	// IsWithinGroup says that OrderBy holds the aggregated arguments of an ordered-set aggregate.
	IsWithinGroup bool
	IsDistinct    bool
	Filter        Expr
	Window        *Window
	// OuterSource is set for an aggregate that belongs to an outer query. It is a source of that query.
	OuterSource *Source
}

// Grouping is GROUPING(Keys).
type Grouping struct {
	Typed
	Keys []Expr
}
