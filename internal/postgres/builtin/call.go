package builtin

import (
	"quorate/internal/postgres/types"
)

// Environment holds the inputs of one statement besides the database and its parameters.
type Environment struct {
	types.Context
	// Session belongs to the packages that call Implement, for functions such as nextval.
	Session any
}

// Call is what a function receives besides its arguments. One goroutine uses it for many calls.
type Call struct {
	*Environment
	// Types holds the actual types of the arguments, if the function NeedsTypes. None is a domain.
	Types []*types.Type
	// FillRandom supplies random bytes that a repeated run of the statement draws again.
	FillRandom func(destination []byte)

	buffer []byte
}
