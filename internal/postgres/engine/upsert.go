package engine

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
)

func init() {
	builtin.TrackRow.Scalar = func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		return arguments[1], c.Session.(*Executor).routines.TrackRow(arguments[0].Integer(), arguments[1].Integer(), arguments[2].Integer() != 0)
	}
}
