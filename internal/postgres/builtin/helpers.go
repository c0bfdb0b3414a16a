package builtin

import "quorate/internal/postgres/types"

// The names of the helpers that SQLite calls without a dispatcher.
const (
	// PackFunction returns its arguments as one packed row (types.AppendRow).
	PackFunction = "pg_pack"
	// RowsModule is the table-valued function pg_rows(packed). It has the columns c0 to c63, and rowid counts the rows
	// from 1. NULL has no rows. WideRowsModule has the columns c0 to c1663.
	RowsModule     = "pg_rows"
	WideRowsModule = "pg_wide_rows"
	// SetModule streams the rows of a set-returning function, with the columns of RowsModule.
	SetModule = "pg_set"
)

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
}
