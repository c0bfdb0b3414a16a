package builtin

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/template"
	"quorate/internal/postgres/textsearch"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Environment holds the inputs of one statement besides the database and its parameters.
type Environment struct {
	types.Context
	// Session belongs to the packages that call Implement, for functions such as nextval.
	Session any
	// Memory is nil outside of a connection.
	Memory Memory
}

// Call is what a function receives besides its arguments. One goroutine uses it for many calls.
type Call struct {
	*Environment
	// Types holds the actual types of the arguments, if the function NeedsTypes. None is a domain.
	Types []*types.Type
	// FillRandom supplies random bytes that a repeated run of the statement draws again.
	FillRandom func(destination []byte)
	// Sleep ends early with an error if the statement is interrupted.
	Sleep func(time.Duration) error
	// Poll returns an error if the statement is interrupted. It may be nil.
	Poll func() error
	// MeasureTree returns the bytes of the b-tree with a root page of SQLite's schema.
	MeasureTree func(rootPage int64) (int64, error)
	// RunQuery runs a query that reads no table inside the running statement. It is nil outside of a connection.
	RunQuery func(environment *Environment, sql string, parameters []Value, visit func(row []Value) error) error
	// EmbeddedRoutines belongs to the implementation of CallEmbeddedRoutine.
	EmbeddedRoutines any
	// Reservation is that of a scalar function. EndScalar releases it.
	Reservation
	// owner is the reservation of the running call, aggregate or cursor, or nil.
	owner *Reservation

	buffer []byte
	// ranges holds space for the operands of an operator on ranges.
	ranges [2][]types.Range
	// uuidCount counts the UUIDs with a time since StartStatement.
	uuidCount uint64
	// These arguments are usually the same in every row.
	lastZone           lastArgument[offsetRule]
	lastPath           lastArgument[*jsonpath.Path]
	lastSearchQuery    lastArgument[*textsearch.Query]
	lastTimeTemplate   lastArgument[template.TimeTemplate]
	lastNumberTemplate lastArgument[*template.NumberTemplate]
}

// lastArgument caches the parsed form of one text.
type lastArgument[T any] struct {
	text   string
	parsed T
	isSet  bool
}

func (l *lastArgument[T]) load(text string, parse func(string) (T, error)) (_ T, err error) {
	if !l.isSet || l.text != text {
		l.text = strings.Clone(text[:min(len(text), maxRetainedBufferBytes+1)]) // Every parser refuses a longer text.
		l.parsed, err = parse(l.text)
		l.isSet = err == nil
	}
	return l.parsed, err
}

// StartStatement sets the environment, and clears what an earlier statement left.
func (c *Call) StartStatement(environment *Environment) {
	c.Environment, c.uuidCount, c.lastZone.isSet = environment, 0, false
}

// checkProgress lets the timeouts of the statement end a function whose work its arguments do not bound.
func (c *Call) checkProgress(heldBytes int) error {
	if err := c.reserveValue(heldBytes); err != nil || c.Poll == nil {
		return err
	}
	return c.Poll()
}

// maxRetainedBufferBytes bounds the memory that a Call keeps between statements.
const maxRetainedBufferBytes = 64 << 10

// getBuffer returns empty space for a result. A function that calls another must not use it.
func (c *Call) getBuffer() []byte { return c.buffer[:0] }

// returnBytes returns content, which was appended to getBuffer, as a text or blob.
func (c *Call) returnBytes(kind query.Kind, content []byte) (Value, error) {
	if cap(content) <= maxRetainedBufferBytes {
		c.buffer = content
		return newBytes(kind, content), nil
	}
	return newBytes(kind, content), c.reserveValue(len(content))
}

func (c *Call) returnText(content []byte) (Value, error) {
	return c.returnBytes(query.KindText, content)
}

func newBytes(kind query.Kind, content []byte) Value {
	if kind == query.KindBlob {
		return query.NewBlob(content)
	}
	return query.NewTextBytes(content)
}

func isNull(value Value) bool { return value.Kind() == query.KindNull }

// findCallee returns the function that a dispatcher's first argument names.
func findCallee(oid int64) (*Function, error) {
	if f := FindFunction(types.OID(oid)); f != nil {
		return f, nil
	}
	return nil, query.NewSQLError(sqlstate.UndefinedFunction, "function with OID %d does not exist", oid)
}

// loadTypes sets c.Types from the second half of arguments, and returns the first.
func (c *Call) loadTypes(arguments []Value) ([]Value, error) {
	count := len(arguments) / 2
	c.Types = c.Types[:0]
	for _, oid := range arguments[count:] {
		argumentType, err := c.FindType(types.OID(oid.Integer()))
		if err != nil {
			return nil, err
		}
		c.Types = append(c.Types, argumentType)
	}
	return arguments[:count], nil
}

// DispatchScalar implements ScalarDispatcher and VolatileDispatcher.
func (c *Call) DispatchScalar(arguments []Value) (Value, error) {
	f, err := findCallee(arguments[0].Integer())
	if err != nil {
		return Value{}, err
	}
	if arguments = arguments[1:]; f.NeedsTypes {
		if arguments, err = c.loadTypes(arguments); err != nil {
			return Value{}, err
		}
	}
	if c.owner = &c.Reservation; f.memoryUse != readsArguments {
		if err := c.reserveForArguments(f, arguments); err != nil {
			return Value{}, err
		}
	}
	return f.selectScalar(arguments)(c, arguments)
}

// Evaluate calls a scalar function. c.Types must be set if f NeedsTypes.
func (f *Function) Evaluate(c *Call, arguments []Value) (Value, error) {
	if c.owner == nil {
		c.owner = &c.Reservation
		defer func() {
			c.Release()
			c.owner = nil
		}()
	}
	return f.selectScalar(arguments)(c, arguments)
}

// selectScalar returns the function to call, so that its result is not copied through one more frame.
func (f *Function) selectScalar(arguments []Value) Scalar {
	if f.Scalar == nil {
		return func(*Call, []Value) (Value, error) { return Value{}, f.NewUnsupportedError() }
	}
	if f.IsStrict {
		for index := range arguments {
			if arguments[index].Kind() == query.KindNull {
				return returnNull
			}
		}
	}
	return f.Scalar
}

func returnNull(*Call, []Value) (Value, error) { return Value{}, nil }

// OpenPackedRows implements RowsModule. packed must not change while the result is in use.
func OpenPackedRows(packed []byte) RowSource {
	row := []Value{}
	return func() ([]Value, error) {
		if len(packed) == 0 {
			return nil, nil
		}
		row, packed = types.CutRow(row[:0], packed)
		return row, nil
	}
}

// DispatchRows implements SetModule. packed must not change while the result is in use, and owner, which may be
// nil, must be released afterwards.
func (c *Call) DispatchRows(packed []byte, owner *Reservation) (RowSource, error) {
	arguments, _ := types.CutRow(nil, packed)
	if len(arguments) == 0 {
		return OpenPackedRows(nil), nil
	}
	f, err := findCallee(arguments[0].Integer())
	if err != nil {
		return nil, err
	}
	own := &Call{Environment: c.Environment, FillRandom: c.FillRandom, Poll: c.Poll, owner: owner} // Other calls run between its rows.
	if arguments = arguments[1:]; f.NeedsTypes {
		if arguments, err = own.loadTypes(arguments); err != nil {
			return nil, err
		}
	}
	switch {
	case f.OpenRows == nil:
		return nil, f.NewUnsupportedError()
	case f.IsStrict && slices.ContainsFunc(arguments, isNull):
		return OpenPackedRows(nil), nil
	}
	if err := own.reserveForArguments(f, arguments); err != nil {
		return nil, err
	}
	return f.OpenRows(own, arguments)
}

func newBool(isTrue bool) (Value, error) { return types.NewBool(isTrue), nil }

func newIntegerResult(number int64, err error) (Value, error) { return query.NewInteger(number), err }

func newCount(count int) (Value, error) { return query.NewInteger(int64(count)), nil }

// aliasText returns the bytes of value as a string that must not outlive the call.
func aliasText(value Value) string { return codec.AliasString(value.Bytes()) }

// getOptional returns the argument with the given index, or fallback if the overload has none.
func getOptional(a []Value, index int, fallback Value) Value {
	if index < len(a) {
		return a[index]
	}
	return fallback
}

func newParameterError(format string, arguments ...any) *query.Error {
	return query.NewSQLError(sqlstate.InvalidParameterValue, format, arguments...)
}

func newRefusal(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, format, arguments...)
}

// newTableSource returns values as rows of columnCount columns.
func newTableSource(values []Value, columnCount int) RowSource {
	return func() (row []Value, _ error) {
		if len(values) > 0 {
			row, values = values[:columnCount], values[columnCount:]
		}
		return row, nil
	}
}
