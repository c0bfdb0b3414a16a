package sqlite

import (
	"encoding/binary"
	"errors"
	"math"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// The user data of the functions of package builtin. That of an aggregate is its index in aggregateDispatchers plus
// firstAggregateUserData.
const (
	firstPostgresUserData  = 1 << 16
	packUserData           = firstPostgresUserData + 1
	firstAggregateUserData = firstPostgresUserData + 2
)

var aggregateDispatchers = [...]string{builtin.AggregateDispatcher, builtin.MovingDispatcher, builtin.DistinctDispatcher}

// codePostgresFunction is an extended code of SQLITE_ERROR. It stands for postgresState.failure.
const codePostgresFunction = 127<<8 | 1

// postgresState is what the calls of package builtin keep in one Conn.
type postgresState struct {
	call      builtin.Call
	arguments []query.Value
	packed    []byte
	failure   *query.Error
	// SQLite's memory holds the indexes of these.
	aggregations handleTable[builtin.Aggregation]
	cursors      handleTable[rowCursor]
}

// handleTable numbers Go objects from 1.
type handleTable[T any] struct {
	objects     []*T
	freeHandles []int32
}

func (t *handleTable[T]) add(object *T) int32 {
	if last := len(t.freeHandles) - 1; last >= 0 {
		handle := t.freeHandles[last]
		t.objects[handle-1], t.freeHandles = object, t.freeHandles[:last]
		return handle
	}
	t.objects = append(t.objects, object)
	return int32(len(t.objects))
}

func (t *handleTable[T]) get(handle int32) *T { return t.objects[handle-1] }

func (t *handleTable[T]) remove(handle int32) {
	t.objects[handle-1], t.freeHandles = nil, append(t.freeHandles, handle)
}

// defaultEnvironment serves statements without a session, such as those that build an index.
var defaultEnvironment = &builtin.Environment{}

// SetEnvironment supplies the session to the functions of PostgreSQL databases, and must precede each run of a statement.
// nil stands for the default settings and no catalog.
func (c *Conn) SetEnvironment(environment *builtin.Environment) {
	if environment == nil {
		environment = defaultEnvironment
	}
	c.functions.postgres.call.StartStatement(environment)
}

// registerPostgresFunctions makes package builtin available to SQL.
func (c *Conn) registerPostgresFunctions() (code int32) {
	const flagInnocuous, flagDeterministic, anyArgumentCount = 0x200000, 0x800, -1
	c.SetEnvironment(nil)
	c.functions.postgres.call.FillRandom = c.config.Host.FillRandom
	register := func(name string, create func(handle, name, argumentCount, flags, userData int32) int32, flags, userData int32) {
		address := c.copyString(name)
		code = max(code, create(c.handle, address, anyArgumentCount, flagInnocuous|flags, userData))
		c.module.Xsqlite3_free(address)
	}
	register(builtin.ScalarDispatcher, c.module.Xsqlite3_create_function_go, flagDeterministic, firstPostgresUserData)
	register(builtin.VolatileDispatcher, c.module.Xsqlite3_create_function_go, 0, firstPostgresUserData)
	register(builtin.PackFunction, c.module.Xsqlite3_create_function_go, flagDeterministic, packUserData)
	for index, name := range aggregateDispatchers {
		register(name, c.module.Xsqlite3_create_window_function_go, flagDeterministic, firstAggregateUserData+int32(index))
	}
	return max(code, c.registerRowModules())
}

// readArguments reads the common kinds of values directly from their sqlite3_value, which saves up to three calls for each.
func (c *Conn) readArguments(count, addresses int32) []query.Value {
	const textOffset, lengthOffset, flagsOffset, valueBytes = 8, 12, 16, 18
	const flagNull, flagText, flagInteger, flagReal, kindMask = 0x1, 0x2, 0x4, 0x8, 0x3f
	arguments := c.functions.postgres.arguments[:0]
	for index := range count {
		address := c.getArgument(addresses, index)
		fields := (*[valueBytes]byte)(c.memory.bytes[address:])
		switch fields[flagsOffset] & kindMask {
		case flagInteger:
			arguments = append(arguments, query.NewInteger(int64(binary.LittleEndian.Uint64(fields[:]))))
		case flagText:
			arguments = append(arguments, query.NewTextBytes(c.memory.slice(
				int32(binary.LittleEndian.Uint32(fields[textOffset:])), int32(binary.LittleEndian.Uint32(fields[lengthOffset:])))))
		case flagReal:
			arguments = append(arguments, query.NewReal(math.Float64frombits(binary.LittleEndian.Uint64(fields[:]))))
		case flagNull:
			arguments = append(arguments, query.Value{})
		default:
			arguments = append(arguments, c.readValue(address))
		}
	}
	c.functions.postgres.arguments = arguments
	return arguments
}

func (c *Conn) callPostgresScalar(context, userData, argumentCount, addresses int32) {
	const maxRetainedBytes = 64 << 10
	state, arguments := &c.functions.postgres, c.readArguments(argumentCount, addresses)
	if userData == packUserData {
		packed := types.AppendRow(state.packed[:0], arguments)
		if c.setResult(context, query.NewBlob(packed), nil); cap(packed) <= maxRetainedBytes {
			state.packed = packed
		}
		return
	}
	result, err := state.call.DispatchScalar(arguments)
	c.setPostgresResult(context, result, err)
}

func (c *Conn) setPostgresResult(context int32, result query.Value, err error) {
	switch {
	case err != nil:
		c.module.Xsqlite3_result_error_code(context, c.recordPostgresError(err))
	case result.Kind() == query.KindInteger:
		c.module.Xsqlite3_result_int64(context, result.Integer())
	default:
		c.setResult(context, result, nil)
	}
}

// recordPostgresError returns the result code for which checkCode returns err. Any error but a *query.Error is a
// local failure.
func (c *Conn) recordPostgresError(err error) int32 {
	var isStatementError bool
	if c.functions.postgres.failure, isStatementError = errors.AsType[*query.Error](err); !isStatementError {
		c.failure = err
	}
	return codePostgresFunction
}

// findPostgresError returns the error of the function that ended a statement with code, or nil.
func (c *Conn) findPostgresError(code int32) *query.Error {
	if code != codePostgresFunction {
		return nil
	}
	return c.functions.postgres.failure
}

// findAggregation returns nil for a call of package function. address is that of the aggregate context, which holds
// the handle. The module passes userData only while that is 0.
func (c *Conn) findAggregation(address, userData int32) *builtin.Aggregation {
	state := &c.functions.postgres
	switch {
	case userData == 0:
		return state.aggregations.get(c.memory.readInt32(address))
	case userData < firstAggregateUserData:
		return nil
	}
	aggregation := builtin.NewAggregation(aggregateDispatchers[userData-firstAggregateUserData])
	if address != 0 { // A group without rows has no context.
		c.memory.writeInt32(address, state.aggregations.add(aggregation))
	}
	return aggregation
}
