package sqlite

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
)

// runEmbeddedQuery implements builtin.Call.RunQuery.
func (c *Conn) runEmbeddedQuery(environment *builtin.Environment, sql string, parameters []query.Value, visit func(row []query.Value) error) error {
	const maxIdleQueryCount = 64
	state := &c.functions.postgres
	outer, wasEmbedded := state.call.Environment, state.isInsideEmbeddedQuery
	state.call.Environment, state.isInsideEmbeddedQuery = environment, true
	defer func() { state.call.Environment, state.isInsideEmbeddedQuery = outer, wasEmbedded }()
	return c.RunNested(func() (err error) {
		statement := state.idleQueries[sql]
		if delete(state.idleQueries, sql); statement == nil {
			if statement, err = c.Prepare(sql); err != nil {
				return err
			}
		}
		for index := 0; index < len(parameters) && err == nil; index++ {
			err = statement.Bind(index, &parameters[index])
		}
		for err == nil {
			var row []query.Value
			if row, err = statement.Step(); row == nil {
				break
			}
			err = visit(row)
		}
		if statement.Reset(); state.idleQueries[sql] != nil || len(state.idleQueries) == maxIdleQueryCount {
			statement.Close()
		} else {
			state.idleQueries[sql] = statement
		}
		return err
	})
}
