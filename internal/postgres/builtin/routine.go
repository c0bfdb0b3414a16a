package builtin

import (
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// These helpers take the OID of a function that a user has defined, followed by its arguments. Package engine
// implements them.
var (
	CallRoutine         = newHelper(16040, "call_routine", Function{Volatility: Stable})
	CallVolatileRoutine = newHelper(16041, "call_volatile_routine", Function{Volatility: Volatile})
	// CallSetRoutine returns rows of one value each.
	CallSetRoutine = newHelper(16042, "call_set_routine", Function{Kind: KindSetReturning, Volatility: Volatile})
)

// These helpers take an encoded catalog.EmbeddedRoutine instead of an OID. Package procedural implements them.
var (
	CallEmbeddedRoutine         = newHelper(16043, "call_embedded_routine", Function{})
	CallVolatileEmbeddedRoutine = newHelper(16044, "call_volatile_embedded_routine", Function{Volatility: Volatile})
)

// CollectRows packs its arguments, as the only argument of an aggregate that a user has defined.
var CollectRows = newHelper(16045, "collect_rows", Function{Kind: KindAggregate, NewAccumulator: func() Accumulator { return &rowCollector{} }})

type rowCollector struct{ packed []byte }

func (r *rowCollector) AddRow(c *Call, arguments []Value) error {
	r.packed = types.AppendRow(r.packed, arguments)
	return c.reserveValue(len(r.packed))
}

func (r *rowCollector) GetResult(*Call) (Value, error) { return query.NewBlob(r.packed), nil }

// IsPolymorphic reports whether the type of any parameter of f depends on the call.
func (f *Function) IsPolymorphic() bool {
	return slices.ContainsFunc(f.ArgumentTypes, (*types.Type).IsPolymorphic)
}

// IsRoutine reports whether f describes a function that a user has defined. It then has no implementation.
func (f *Function) IsRoutine() bool { return f.OID >= types.FirstUserOID }
