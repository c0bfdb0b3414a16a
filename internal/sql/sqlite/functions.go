package sqlite

import (
	"maps"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
)

// firstUserData is the user data of the first element of each registry. Lower values belong to the
// random functions.
const firstUserData = 16

// registry lists functions or collations in the order of their names.
type registry[T any] struct {
	names       []string
	definitions []T
}

func newRegistry[T any](byName map[string]T) (sorted registry[T]) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sorted.names = append(sorted.names, function.Prefix+name)
		sorted.definitions = append(sorted.definitions, byName[name])
	}
	return sorted
}

var scalars, aggregates, collations = newRegistry(function.Scalars), newRegistry(function.Aggregates), newCollationRegistry()

func newCollationRegistry() registry[Collation] {
	var all registry[Collation]
	for _, name := range slices.Sorted(maps.Keys(function.Collations)) {
		all.names, all.definitions = append(all.names, function.Prefix+name), append(all.definitions, function.Collations[name])
	}
	for _, collation := range types.CustomCollations {
		all.names, all.definitions = append(all.names, collation.String()), append(all.definitions, collation.Compare)
	}
	return all
}

// functionState is what the calls of package function keep in one Conn.
type functionState struct {
	arguments []query.Value
	// accumulators holds the running aggregates by the address of their context in SQLite.
	accumulators map[int32]function.Accumulator
	postgres     postgresState
}

// registerFunctions makes the packages function and builtin available to SQL.
func (c *Conn) registerFunctions() error {
	const flags = 0x200800 // SQLITE_INNOCUOUS | SQLITE_DETERMINISTIC
	code := int32(codeOK)
	registerNames := func(names []string, register func(name, index int32) int32) {
		for index, name := range names {
			address := c.copyString(name)
			code = max(code, register(address, int32(index)))
			c.module.Xsqlite3_free(address)
		}
	}
	registerNames(scalars.names, func(name, index int32) int32 {
		return c.module.Xsqlite3_create_function_go(c.handle, name, int32(scalars.definitions[index].ArgumentCount), flags, firstUserData+index)
	})
	registerNames(aggregates.names, func(name, index int32) int32 {
		return c.module.Xsqlite3_create_window_function_go(c.handle, name, 1, flags, firstUserData+index)
	})
	registerNames(collations.names, func(name, index int32) int32 {
		return c.module.Xsqlite3_create_collation_go(c.handle, name, firstUserData+index)
	})
	c.functions.accumulators = map[int32]function.Accumulator{}
	return c.checkCode(max(code, c.registerPostgresFunctions()))
}

func (c *Conn) callScalar(context, userData, argumentCount, addresses int32) {
	if userData >= firstPostgresUserData {
		c.callPostgresScalar(context, userData, argumentCount, addresses)
		return
	}
	scalar, state := &scalars.definitions[userData-firstUserData], &c.functions
	state.arguments = state.arguments[:0]
	for index := range argumentCount {
		argument := c.readValue(c.memory.readInt32(addresses + 4*index))
		if argument.Kind() == query.KindNull && !scalar.AcceptsNull {
			return
		}
		state.arguments = append(state.arguments, argument)
	}
	result, err := scalar.Call(state.arguments)
	c.setResult(context, result, err)
}

// copyResult allocates a NUL-terminated copy of content. Without memory, it fails the call and returns 0. A trap
// would instead break the Conn, and skip the release of the open aggregates and cursors.
func (c *Conn) copyResult(context int32, content []byte) int32 {
	const codeNoMemory = 7
	address := c.module.Xsqlite3_malloc64(int64(len(content) + 1))
	if address == 0 {
		c.module.Xsqlite3_result_error_code(context, codeNoMemory)
		return 0
	}
	destination := c.memory.slice(address, int32(len(content)+1))
	destination[copy(destination, content)] = 0
	return address
}

func (c *Conn) setResult(context int32, result query.Value, err error) {
	switch content := result.Bytes(); {
	case err != nil:
		message, code := sqlstate.EncodeFunctionError(err)
		if address := c.copyResult(context, []byte(message)); address != 0 {
			c.module.Xsqlite3_result_error(context, address, int32(len(message)))
			c.module.Xsqlite3_result_error_code(context, int32(code))
			c.module.Xsqlite3_free(address)
		}
	case result.Kind() == query.KindInteger:
		c.module.Xsqlite3_result_int64(context, result.Integer())
	case result.Kind() == query.KindReal:
		c.module.Xsqlite3_result_double(context, result.Real())
	case result.Kind() == query.KindText:
		if address := c.copyResult(context, content); address != 0 {
			c.module.Xsqlite3_result_text_go(context, address, int64(len(content)))
		}
	case result.Kind() == query.KindBlob:
		if address := c.copyResult(context, content); address != 0 {
			c.module.Xsqlite3_result_blob_go(context, address, int64(len(content)))
		}
	}
}

// getAccumulator relies on the aggregate context staying zero, because the module passes the user
// data only then.
func (c *Conn) getAccumulator(address, userData int32) function.Accumulator {
	accumulator := c.functions.accumulators[address]
	if accumulator == nil {
		accumulator = aggregates.definitions[userData-firstUserData]()
		c.functions.accumulators[address] = accumulator
	}
	return accumulator
}

func (i *imports) Xgo_step(context, address, userData, argumentCount, arguments int32) {
	if aggregation := i.findAggregation(address, userData); aggregation != nil {
		if err := aggregation.AddRow(&i.functions.postgres.call, i.readArguments(argumentCount, arguments)); err != nil {
			i.setPostgresResult(context, query.Value{}, err)
		}
		return
	}
	i.setResult(context, query.Value{}, i.getAccumulator(address, userData).AddValue(i.readValue(i.memory.readInt32(arguments)), 1))
}

func (i *imports) Xgo_inverse(context, handle, argumentCount, arguments int32) {
	if state := &i.functions.postgres; handle != 0 {
		i.setPostgresResult(context, query.Value{}, state.aggregations.get(handle).RemoveRow(&state.call, i.readArguments(argumentCount, arguments)))
		return
	}
	accumulator := i.functions.accumulators[i.module.Xsqlite3_aggregate_context(context, 0)]
	i.setResult(context, query.Value{}, accumulator.AddValue(i.readValue(i.memory.readInt32(arguments)), -1))
}

func (i *imports) Xgo_value(context, address, userData, isFinal int32) {
	if aggregation := i.findAggregation(address, userData); aggregation != nil {
		state := &i.functions.postgres
		result, err := aggregation.GetResult(&state.call)
		if i.setPostgresResult(context, result, err); isFinal != 0 && address != 0 {
			aggregation.Release()
			state.aggregations.remove(i.memory.readInt32(address))
		}
		return
	}
	result, err := i.getAccumulator(address, userData).GetResult()
	if isFinal != 0 {
		delete(i.functions.accumulators, address)
	}
	i.setResult(context, result, err)
}

func (i *imports) Xgo_compare(userData, leftLength, left, rightLength, right int32) int32 {
	return int32(collations.definitions[userData-firstUserData](i.memory.slice(left, leftLength), i.memory.slice(right, rightLength)))
}
