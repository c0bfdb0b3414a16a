package builtin

import (
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The names of the helpers that SQLite calls without a dispatcher.
const (
	// PackFunction returns its arguments as one packed row (types.AppendRow).
	PackFunction = "pg_pack"
	// RowsModule is the table-valued function over packed rows. It has the columns c0 to c63, and rowid counts the rows
	// from 1. NULL has no rows. WideRowsModule has the columns c0 to c1663.
	RowsModule     = "quorate_rows"
	WideRowsModule = "quorate_wide_rows"
	// SetModule streams the rows of a set-returning function, with the columns of RowsModule.
	SetModule = "quorate_set"
	// KeyedSetModule is SetModule for rows whose first KeyColumnCount columns are keys, the most selective first. If the
	// query fixes one, the function receives its index and value as further arguments, and must return only those rows.
	KeyedSetModule = "quorate_keyed_set"
	KeyColumnCount = 4
)

// IsRuntimeName reports whether name is a function or module that only generated SQL may use. They trust their
// arguments to be in the stored encodings.
func IsRuntimeName(name string) bool {
	switch name {
	case ScalarDispatcher, VolatileDispatcher, AggregateDispatcher, MovingDispatcher, DistinctDispatcher, PackFunction, RowsModule, WideRowsModule, SetModule, KeyedSetModule:
		return true
	}
	return false
}

// AddRowsFunction returns a set-returning function that only generated SQL can call, such as the source of a relation
// of pg_catalog. oid must be from 16100 to 16383, and unique. Only the initialization of a package may call it.
func AddRowsFunction(oid types.OID, name string, openRows func(c *Call, arguments []Value) (RowSource, error)) *Function {
	f := &Function{OID: oid, Name: name, Kind: KindSetReturning, Volatility: Stable, OpenRows: openRows}
	addExtension(func(t *table) { t.functionsByOID[oid] = f })
	return f
}

// The functions that generated SQL needs and PostgreSQL's catalog lacks. Call them with FormatCall. Their OIDs are stored.
var (
	// CheckInt2, CheckInt4 and CheckInt8 return the result of SQLite's +, - or *, or fail if it is out of range.
	CheckInt2 = newHelper(16000, "check_int2", Function{IsStrict: true})
	CheckInt4 = newHelper(16001, "check_int4", Function{IsStrict: true})
	CheckInt8 = newHelper(16002, "check_int8", Function{IsStrict: true})
	// ApplyModifier takes (value, modifier, isExplicit), and calls Type.ApplyModifier. It also accepts arrays.
	ApplyModifier = newHelper(16003, "apply_modifier", Function{IsStrict: true, NeedsTypes: true})
	// CastThroughText takes (value, OID of the target type), and parses the text format of value.
	CastThroughText = newHelper(16004, "cast_through_text", Function{IsStrict: true, NeedsTypes: true})
	// CastArray takes (array, OID of the target array type), and casts each element.
	CastArray = newHelper(16005, "cast_array", Function{IsStrict: true, NeedsTypes: true})
	// Raise takes (SQLSTATE, message), and fails.
	Raise = newHelper(16006, "raise", Function{Volatility: Volatile})
	// CheckDomain takes (value, OID of a domain), and returns value unless it violates a constraint. Package engine implements it.
	CheckDomain = newHelper(16098, "check_domain", Function{Volatility: Stable})
	// MakeArray is ARRAY[element, ...] with at least one element. StackArrays is ARRAY[array, ...].
	MakeArray   = newHelper(16007, "make_array", Function{NeedsTypes: true})
	StackArrays = newHelper(16008, "stack_arrays", Function{NeedsTypes: true})
	// GetElement takes (array, subscript, ...).
	GetElement = newHelper(16009, "get_element", Function{IsStrict: true})
	// GetSlice takes (array, lower, upper, ...). Pass the extremes of int4 for omitted bounds.
	GetSlice = newHelper(16010, "get_slice", Function{IsStrict: true})
	// SetElement takes (array, element, subscript, ...).
	SetElement = newHelper(16011, "set_element", Function{NeedsTypes: true})
	// MakeRecord is ROW(value, ...). MakeNamedRecord takes (name, value, ...), and keeps the names for to_json.
	MakeRecord      = newHelper(16012, "make_record", Function{NeedsTypes: true})
	MakeNamedRecord = newHelper(16013, "make_named_record", Function{NeedsTypes: true})
	// GetField takes (record, zero-based index).
	GetField = newHelper(16014, "get_field", Function{IsStrict: true})
	// ConcatenateRows aggregates the results of PackFunction.
	ConcatenateRows = newHelper(16015, "concatenate_rows", Function{Kind: KindAggregate, IsStrict: true})
	// OnlyRow aggregates the one row of a scalar subquery. A second row fails with SQLSTATE 21000.
	OnlyRow = newHelper(16016, "only_row", Function{Kind: KindAggregate})
	// ZipRows takes results of ConcatenateRows, each followed by its column count, and returns their rows side by side.
	ZipRows = newHelper(16017, "zip_rows", Function{})
	// MatchAny and MatchAll take (value, array, OID of the operator's function): value OPERATOR ANY (array).
	MatchAny = newHelper(16018, "match_any", Function{NeedsTypes: true})
	MatchAll = newHelper(16019, "match_all", Function{NeedsTypes: true})
	// GetJSONField takes (json or jsonb object, key, OID of the result type, modifier[, result for a missing key]), and
	// converts one member as json_populate_record does.
	GetJSONField = newHelper(16022, "get_json_field", Function{Volatility: Stable, NeedsTypes: true})
	// Greatest and Least take any number of values of one type, and ignore NULL.
	Greatest = newHelper(16020, "greatest", Function{NeedsTypes: true})
	Least    = newHelper(16021, "least", Function{NeedsTypes: true})
)

var helpers []*Function

func newHelper(oid types.OID, name string, f Function) *Function {
	f.OID, f.Name = oid, name
	if f.Volatility == 0 {
		f.Volatility = Immutable
	}
	helpers = append(helpers, &f)
	return &f
}

func (t *table) addHelpers() {
	for _, f := range helpers {
		t.functionsByOID[f.OID] = f
	}
	Raise.Scalar = func(_ *Call, a []Value) (Value, error) {
		return Value{}, query.NewSQLError(query.Code(a[0].Bytes()), "%s", a[1].Bytes())
	}
	ApplyModifier.Scalar = func(c *Call, a []Value) (Value, error) {
		return c.Types[0].ApplyModifier(a[0], types.Modifier(a[1].Integer()), a[2].Integer() != 0)
	}
	ConcatenateRows.NewAccumulator = func() Accumulator { return &concatenation{kind: query.KindBlob} }
	OnlyRow.NewAccumulator = func() Accumulator { return &onlyRow{} }
	ZipRows.Scalar = zipRows
	Greatest.Scalar, Least.Scalar = newExtremum(1), newExtremum(-1)
}

// newExtremum returns the function that finds the first value whose comparison with each other is order or 0.
func newExtremum(order int) Scalar {
	return func(c *Call, a []Value) (result Value, _ error) {
		for index, value := range a {
			if !isNull(value) && (isNull(result) || c.Types[index].Collation.CompareValues(value, result) == order) {
				result = value
			}
		}
		return result, nil
	}
}

// onlyRow holds its value packed, which copies it.
type onlyRow struct{ packed []byte }

func (o *onlyRow) AddRow(c *Call, a []Value) error {
	if o.packed != nil {
		return query.NewSQLError(sqlstate.CardinalityViolation, "more than one row returned by a subquery used as an expression")
	}
	o.packed = types.AppendPacked(nil, a[0])
	return c.reserve(len(o.packed))
}

func (o *onlyRow) GetResult(*Call) (Value, error) {
	value, _ := types.CutPacked(o.packed)
	return value, nil
}

// concatenation joins its first arguments. A second argument precedes each but the first.
type concatenation struct {
	kind    query.Kind
	content []byte
	hasRows bool
}

func (s *concatenation) AddRow(c *Call, a []Value) error {
	if s.hasRows && len(a) > 1 {
		s.content = append(s.content, a[1].Bytes()...)
	}
	s.content, s.hasRows = append(s.content, a[0].Bytes()...), true
	return c.reserveValue(len(s.content))
}

func (s *concatenation) GetResult(*Call) (Value, error) { return newBytes(s.kind, s.content), nil }

func zipRows(c *Call, a []Value) (Value, error) {
	sources := make([][]byte, len(a)/2)
	for index := range sources {
		sources[index] = a[2*index].Bytes()
	}
	var row []Value
	output := c.getBuffer()
	for slices.ContainsFunc(sources, func(rest []byte) bool { return len(rest) > 0 }) {
		row = row[:0]
		for index := range sources {
			end := len(row) + int(a[2*index+1].Integer())
			for row, sources[index] = types.CutRow(row, sources[index]); len(row) < end; {
				row = append(row, Value{})
			}
			row = row[:end]
		}
		output = types.AppendRow(output, row)
	}
	return c.returnBytes(query.KindBlob, output)
}
