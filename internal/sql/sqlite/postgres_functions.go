package sqlite

import (
	"encoding/binary"
	"errors"
	"time"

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
	call builtin.Call
	// chargeOutput is the method of call, which would otherwise be allocated for each statement.
	chargeOutput func(byteCount int) error
	// defaultEnvironment serves statements without a session, such as those that build an index.
	defaultEnvironment builtin.Environment
	arguments          []query.Value
	packed             []byte
	failure            *query.Error
	// isFailurePending is set until failure has been returned.
	isFailurePending bool
	// idleQueries holds the statements of runEmbeddedQuery by text. They need no authorization.
	idleQueries           map[string]*Statement
	isInsideEmbeddedQuery bool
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

// SetEnvironment supplies the session to the functions of PostgreSQL databases, and must precede each run of a statement.
// nil stands for the default settings and no catalog.
func (c *Conn) SetEnvironment(environment *builtin.Environment) {
	if environment == nil {
		environment = &c.functions.postgres.defaultEnvironment
	}
	environment.Memory, environment.ReserveOutput = &c.memory, c.functions.postgres.chargeOutput
	c.functions.postgres.isFailurePending = false
	c.functions.postgres.call.StartStatement(environment)
}

// registerPostgresFunctions makes package builtin available to SQL.
func (c *Conn) registerPostgresFunctions() (code int32) {
	const flagInnocuous, flagDeterministic, anyArgumentCount = 0x200000, 0x800, -1
	c.functions.postgres.chargeOutput = c.functions.postgres.call.ChargeOutput
	c.SetEnvironment(nil)
	c.functions.postgres.call.FillRandom, c.functions.postgres.call.Sleep = c.config.Host.FillRandom, c.sleep
	c.functions.postgres.call.Poll, c.functions.postgres.call.MeasureTree = c.pollFromFunction, c.measureTree
	c.functions.postgres.call.RunQuery, c.functions.postgres.idleQueries = c.runEmbeddedQuery, map[string]*Statement{}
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

// sleep polls the host as a busy statement does, so that the same timeouts and cancellations apply.
func (c *Conn) sleep(duration time.Duration) error {
	const pollInterval = time.Millisecond
	c.revocation.suspend()
	defer c.revocation.resume()
	for deadline := time.Now().Add(duration); time.Until(deadline) > 0; time.Sleep(min(time.Until(deadline), pollInterval)) {
		if c.recordProgress(stepsPerPoll); c.meter.interruption != nil {
			return c.meter.interruption
		}
	}
	return nil
}

func (c *Conn) pollFromFunction() error {
	c.revocation.suspend()
	defer c.revocation.resume()
	c.recordProgress(stepsPerPoll)
	if c.meter.interruption != nil {
		return c.meter.interruption
	}
	return nil
}

// The layout of a sqlite3_value. Using it directly saves up to three calls for an argument, and an allocation for a result.
const (
	valueTextOffset, valueLengthOffset, valueFlagsOffset, valueEncodingOffset = 8, 12, 16, 18
	valueCapacityOffset, valueBufferOffset, valueBytes                        = 24, 32, 40

	valueNull, valueText, valueInteger, valueBlob, valueKindMask = 0x1, 0x2, 0x4, 0x10, 0x3f
	valueIsTerminated                                            = 0x200
)

func (c *Conn) readArguments(count, addresses int32) []query.Value {
	state := &c.functions.postgres
	if int(count) > len(state.arguments) {
		state.arguments = make([]query.Value, count)
	}
	arguments := state.arguments[:count]
	for index := range arguments {
		address := c.getArgument(addresses, int32(index))
		fields := (*[valueBytes]byte)(c.memory.bytes[address:])
		switch fields[valueFlagsOffset] & valueKindMask {
		case valueInteger:
			arguments[index] = query.NewInteger(int64(binary.LittleEndian.Uint64(fields[:])))
		case valueText:
			arguments[index] = query.NewTextBytes(c.memory.slice(
				int32(binary.LittleEndian.Uint32(fields[valueTextOffset:])), int32(binary.LittleEndian.Uint32(fields[valueLengthOffset:]))))
		default:
			arguments[index] = c.readValue(address)
		}
	}
	return arguments
}

// setBytesResult returns a text or blob in the buffer that the result's register has kept from the previous row.
func (c *Conn) setBytesResult(context int32, content []byte, kindFlags uint16) {
	const encodingUTF8, destructorTransient, maxReusedBytes = 1, -1, 4 << 10
	fields := (*[valueBytes]byte)(c.memory.bytes[c.memory.readInt32(context):])
	length, capacity := int32(len(content)), int32(binary.LittleEndian.Uint32(fields[valueCapacityOffset:]))
	if length < capacity && binary.LittleEndian.Uint16(fields[valueFlagsOffset:])&^valueIsTerminated == valueNull {
		address := binary.LittleEndian.Uint32(fields[valueBufferOffset:])
		buffer := c.memory.slice(int32(address), length+1)
		buffer[copy(buffer, content)] = 0
		binary.LittleEndian.PutUint32(fields[valueTextOffset:], address)
		binary.LittleEndian.PutUint32(fields[valueLengthOffset:], uint32(length))
		binary.LittleEndian.PutUint16(fields[valueFlagsOffset:], kindFlags)
		fields[valueEncodingOffset] = encodingUTF8
		return
	}
	address := c.copyResult(context, content)
	switch {
	case address == 0:
	case length > maxReusedBytes && kindFlags == valueBlob:
		c.module.Xsqlite3_result_blob_go(context, address, int64(length))
	case length > maxReusedBytes:
		c.module.Xsqlite3_result_text_go(context, address, int64(length))
	case kindFlags == valueBlob:
		c.module.Xsqlite3_result_blob64(context, address, int64(length), destructorTransient)
		c.module.Xsqlite3_free(address)
	default:
		c.module.Xsqlite3_result_text64(context, address, int64(length), destructorTransient, encodingUTF8)
		c.module.Xsqlite3_free(address)
	}
}

func (c *Conn) callPostgresScalar(context, userData, argumentCount, addresses int32) {
	const maxRetainedBytes = 64 << 10
	state, arguments := &c.functions.postgres, c.readArguments(argumentCount, addresses)
	if userData == packUserData {
		packed := types.AppendRow(state.packed[:0], arguments)
		if c.setBytesResult(context, packed, valueBlob); cap(packed) <= maxRetainedBytes {
			state.packed = packed
		}
		return
	}
	result, err := state.call.DispatchScalar(arguments)
	c.setPostgresResult(context, result, err)
	state.call.EndScalar()
}

func (c *Conn) setPostgresResult(context int32, result query.Value, err error) {
	switch {
	case err != nil:
		c.module.Xsqlite3_result_error_code(context, c.recordPostgresError(err))
	case result.Kind() == query.KindInteger:
		c.module.Xsqlite3_result_int64(context, result.Integer())
	case result.Kind() == query.KindReal:
		c.module.Xsqlite3_result_double(context, result.Real())
	case result.Kind() == query.KindText:
		c.setBytesResult(context, result.Bytes(), valueText|valueIsTerminated)
	case result.Kind() == query.KindBlob:
		c.setBytesResult(context, result.Bytes(), valueBlob)
	}
}

// recordPostgresError returns the result code for which checkCode returns err. Any error but a *query.Error is a
// local failure.
func (c *Conn) recordPostgresError(err error) int32 {
	state := &c.functions.postgres
	switch failure, isStatementError := errors.AsType[*query.Error](err); {
	case !isStatementError:
		c.failure = err
	case !state.isFailurePending: // SQLite finalizes the open aggregates of a failed statement, which can fail too.
		state.failure, state.isFailurePending = failure, true
	}
	return codePostgresFunction
}

// findPostgresError returns the error of the function that ended a statement with code, or nil.
func (c *Conn) findPostgresError(code int32) *query.Error {
	if code != codePostgresFunction {
		return nil
	}
	c.functions.postgres.isFailurePending = false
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
