package builtin

import (
	"strconv"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Value is a SQL value in the stored encoding of its type.
type Value = query.Value

// Kind tells how a function is called.
type Kind uint8

// The kinds of functions.
const (
	KindScalar Kind = iota
	KindSetReturning
	KindAggregate
	// KindOrderedSet is an aggregate with WITHIN GROUP. Its last argument is the sorted one.
	KindOrderedSet
	KindWindow
)

// Volatility is pg_proc.provolatile.
type Volatility byte

// The volatilities.
const (
	Immutable Volatility = 'i'
	Stable    Volatility = 's'
	Volatile  Volatility = 'v'
)

// Function is one overload of a built-in function. It is immutable once the program is initialized.
type Function struct {
	OID  types.OID
	Name string
	// Extension is empty for a function of pg_catalog.
	Extension  string
	Kind       Kind
	Volatility Volatility
	// IsStrict means that a NULL argument gives NULL, or no rows. An aggregate skips rows whose first argument is NULL.
	IsStrict      bool
	ArgumentTypes []*types.Type
	// ArgumentNames is empty unless the function accepts named arguments.
	ArgumentNames []string
	// Defaults holds the values of the last arguments, in the text format of their types.
	Defaults []string
	// Variadic is the type of each trailing argument, or nil. The caller collects them in an array, unless it is "any".
	Variadic *types.Type
	Result   *types.Type
	// Columns lists the OUT parameters.
	Columns []types.Field
	// NeedsTypes means that the implementation receives the actual types of its arguments.
	NeedsTypes bool

	// Native, if set, names the operator, aggregate or window function of SQLite that gives the same result, provided
	// that it uses the collation of the first argument's type.
	Native string

	memoryUse memoryUse

	// At most one of these is set, according to Kind.
	Scalar         Scalar
	NewAccumulator func() Accumulator
	OpenRows       func(c *Call, arguments []Value) (RowSource, error)
}

// Scalar implements a scalar function. It must not change or retain arguments. The result may alias them, or the
// buffer of c.
type Scalar func(c *Call, arguments []Value) (Value, error)

// Accumulator is the state of an aggregate for one group. An aggregate of no rows is NULL without an Accumulator.
type Accumulator interface {
	// AddRow must not retain arguments.
	AddRow(c *Call, arguments []Value) error
	// GetResult leaves the state unchanged. The result is valid until the next call of a method.
	GetResult(c *Call) (Value, error)
}

// RowSource returns the next row of a set-returning function, or nil at the end. A row is valid until the next call.
type RowSource func() ([]Value, error)

// IsSupported reports whether f can be called.
func (f *Function) IsSupported() bool {
	return f.Scalar != nil || f.NewAccumulator != nil || f.OpenRows != nil || f.Native != ""
}

// NewUnsupportedError returns the refusal of a function that is not implemented.
func (f *Function) NewUnsupportedError() error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "function %s is not supported", f)
}

// String returns the signature, such as "round(numeric, integer)".
func (f *Function) String() string {
	names := make([]string, len(f.ArgumentTypes))
	for index, argumentType := range f.ArgumentTypes {
		names[index] = argumentType.SQLName
	}
	return f.Name + "(" + strings.Join(names, ", ") + ")"
}

// The names under which SQLite knows the dispatchers. Each takes the result of FormatArguments.
const (
	// ScalarDispatcher calls an immutable or stable function. SQLite evaluates a constant call once for each statement.
	ScalarDispatcher   = "pg_call"
	VolatileDispatcher = "pg_call_volatile"
	// AggregateDispatcher also serves a window whose frame starts at UNBOUNDED PRECEDING and has no EXCLUDE.
	AggregateDispatcher = "pg_aggregate"
	// MovingDispatcher serves every other window frame.
	MovingDispatcher = "pg_aggregate_moving"
	// DistinctDispatcher skips a row that equals the previous one, so the call needs an ORDER BY over all arguments. It
	// always takes the types of the arguments.
	DistinctDispatcher = "pg_aggregate_distinct"
)

// FormatArguments returns the argument list of a dispatcher in SQLite's SQL: the OID of f, the arguments, and the OIDs of
// their actual types if f or the dispatcher needs them.
func (f *Function) FormatArguments(dispatcher string, arguments []string, argumentTypes []*types.Type) string {
	list := strconv.AppendUint(make([]byte, 0, 64), uint64(f.OID), 10)
	for _, argument := range arguments {
		list = append(append(list, ", "...), argument...)
	}
	if f.NeedsTypes || dispatcher == DistinctDispatcher {
		for _, argumentType := range argumentTypes {
			list = strconv.AppendUint(append(list, ", "...), uint64(argumentType.GetBase().OID), 10)
		}
	}
	return string(list)
}

// FormatCall returns a call of f in SQLite's SQL. That of a set-returning function is a table-valued function with the
// columns of RowsModule. An aggregate with ORDER BY, DISTINCT or a moving frame needs FormatArguments instead.
func (f *Function) FormatCall(arguments []string, argumentTypes []*types.Type) string {
	list := f.FormatArguments("", arguments, argumentTypes)
	switch {
	case f.Kind == KindSetReturning:
		return SetModule + "(" + PackFunction + "(" + list + "))"
	case f.Kind != KindScalar:
		return AggregateDispatcher + "(" + list + ")"
	case f.Volatility == Volatile:
		return VolatileDispatcher + "(" + list + ")"
	}
	return ScalarDispatcher + "(" + list + ")"
}

// Operator is one overload of a built-in operator.
type Operator struct {
	OID  types.OID
	Name string
	// Extension is empty for an operator of pg_catalog.
	Extension string
	// Left is nil for a prefix operator.
	Left, Right, Result *types.Type
	Function            *Function
	// Commutator and Negator are OIDs of operators, or 0.
	Commutator, Negator types.OID
}

// CastContext is pg_cast.castcontext: the least explicit context that permits a cast.
type CastContext byte

// The contexts.
const (
	CastImplicit   CastContext = 'i'
	CastAssignment CastContext = 'a'
	CastExplicit   CastContext = 'e'
)

// Cast is a row of pg_cast.
type Cast struct {
	OID            types.OID
	Source, Target *types.Type
	Context        CastContext
	// Function takes exactly one argument. It is nil if the cast UsesText or leaves the stored value unchanged.
	Function *Function
	// UsesText means that the cast is CastThroughText.
	UsesText bool
}
