package builtin

import "quorate/internal/postgres/types"

// These helpers take the OID of a function that a user has defined, followed by its arguments. Package engine
// implements them.
var (
	CallRoutine         = newHelper(16040, "call_routine", Function{Volatility: Stable})
	CallVolatileRoutine = newHelper(16041, "call_volatile_routine", Function{Volatility: Volatile})
	// CallSetRoutine returns rows of one value each.
	CallSetRoutine = newHelper(16042, "call_set_routine", Function{Kind: KindSetReturning, Volatility: Volatile})
)

// IsRoutine reports whether f describes a function that a user has defined. It then has no implementation.
func (f *Function) IsRoutine() bool { return f.OID >= types.FirstUserOID }
