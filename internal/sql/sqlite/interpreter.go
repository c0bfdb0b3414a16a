package sqlite

import (
	"errors"
	"math"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// ErrRefused interrupts the statements of a Conn once its Interpreter has refused one. No client receives it.
var ErrRefused = query.NewError(query.ClassInvalid, "the statement needs a private copy of the database's pages")

// Interpreter runs the programs of a Conn in place of SQLite, and holds the changes of its transaction. SQLite itself then
// has no transaction, and runs only those queries that do not depend on the changes.
type Interpreter interface {
	// StartExecution returns nil if SQLite must run statement. It may keep a translation in cache, which belongs to statement.
	StartExecution(statement *Statement, cache *any) Execution
}

// Execution is one run of a statement by an Interpreter.
type Execution interface {
	// Bind copies value to the parameter with a zero-based index.
	Bind(index int, value query.Value)
	// Step fills row with the next result, if there is one. Its error is ErrRefused or that of a method of Conn.
	Step(row []query.Value) (hasRow bool, _ error)
	// Close ends the use of the Execution.
	Close()
}

// SetInterpreter requires Config.TracksReads, and that SQLite has no transaction. With nil, SQLite runs the statements again.
func (c *Conn) SetInterpreter(interpreter Interpreter) {
	c.interpreter, c.hasRefused = interpreter, false
}

// HasInterpreter reports whether the last argument of SetInterpreter was not nil.
func (c *Conn) HasInterpreter() bool { return c.interpreter != nil }

// HasRefused reports whether a statement has failed with ErrRefused since SetInterpreter.
func (c *Conn) HasRefused() bool { return c.hasRefused }

// Refuse makes the running statement and all later ones fail with ErrRefused, and returns that.
func (c *Conn) Refuse() error {
	c.hasRefused = true
	return ErrRefused
}

// startExecution precedes each Bind and Step. It reports whether s.execution runs the statement.
func (s *Statement) startExecution() bool {
	if c := s.conn; !s.isStarted {
		if s.isStarted = true; c.interpreter != nil {
			s.execution = c.interpreter.StartExecution(s, &s.translation)
		}
	}
	return s.execution != nil
}

// endExecution reports whether an Interpreter has run the statement.
func (s *Statement) endExecution() bool {
	execution := s.execution
	if s.execution, s.isStarted = nil, false; execution != nil {
		execution.Close()
	}
	return execution != nil
}

func (s *Statement) stepExecution() ([]query.Value, error) {
	c := s.conn
	if err := c.checkCode(codeOK); err != nil {
		return nil, err
	}
	hasRow, err := s.execution.Step(s.row)
	if errors.Is(err, ErrRefused) {
		return nil, c.Refuse()
	}
	if s.trackProgram(); err == nil {
		err = c.checkCode(codeOK)
	}
	if err != nil || !hasRow {
		return nil, err
	}
	return s.row, nil
}

// The remaining methods serve an Interpreter. Each does what SQLite would do at the same point.

// RecordPageRead takes a zero-based page number.
func (c *Conn) RecordPageRead(number uint32) {
	if c.tracker.isActive {
		c.tracker.recordPage(number)
	}
}

// RecordSteps follows stepCount instructions, and returns the error that interrupts the statement.
func (c *Conn) RecordSteps(stepCount int64) error {
	c.recordProgress(stepCount)
	return c.checkCode(codeOK)
}

// CallFunction appends the bytes of its result to buffer, and returns both. It may overwrite arguments.
func (c *Conn) CallFunction(function Function, arguments []query.Value, buffer []byte) (query.Value, []byte, error) {
	switch function {
	case FunctionLockTest:
		return query.NewInteger(int64(toInt32(c.isLocked != nil && c.isLocked(arguments)))), buffer, nil
	case FunctionPack:
		buffer = types.AppendRow(buffer, arguments)
		return query.NewBlob(buffer), buffer, nil
	}
	call := &c.functions.postgres.call
	defer call.Release()
	result, err := call.DispatchScalar(arguments)
	if err != nil {
		return query.Value{}, buffer, c.convertPostgresError(err)
	}
	result, buffer = CopyValue(result, buffer)
	return result, buffer, nil
}

// CopyValue returns value as SQLite would store it, with its bytes in place of those of buffer, and the grown buffer.
func CopyValue(value query.Value, buffer []byte) (query.Value, []byte) {
	switch value.Kind() {
	case query.KindText:
		buffer = append(buffer[:0], value.Bytes()...)
		return query.NewTextBytes(buffer), buffer
	case query.KindBlob:
		buffer = append(buffer[:0], value.Bytes()...)
		return query.NewBlob(buffer), buffer
	case query.KindReal:
		if math.IsNaN(value.Real()) {
			return query.Value{}, buffer
		}
	}
	return value, buffer
}

// ChooseRowid returns the rowid that replaces candidate for the next row of table.
func (c *Conn) ChooseRowid(table string, candidate int64) int64 {
	if c.config.ChooseRowid == nil {
		return candidate
	}
	c.observers.generatedRowid, c.observers.generatedTable = c.config.ChooseRowid(table, candidate), append(c.observers.generatedTable[:0], table...)
	return c.observers.generatedRowid
}

// ReportRowChange precedes change. Each of its rows has a value for every column of the table, or is nil.
func (c *Conn) ReportRowChange(change RowChange, oldRow, newRow []query.Value) {
	if c.observers.observeRow != nil {
		change.conn, change.isInterpreted, change.oldRow, change.newRow = c, true, oldRow, newRow
		c.observers.change = change
		c.observers.observeRow(&c.observers.change)
	}
}

// Aggregation is the state of FunctionAggregate for one group. It needs Release, which the zero value ignores.
type Aggregation struct {
	conn  *Conn
	state *builtin.Aggregation
}

// NewAggregation returns the state of a group without rows.
func (c *Conn) NewAggregation() Aggregation {
	return Aggregation{c, builtin.NewAggregation(builtin.AggregateDispatcher)}
}

// AddRow may overwrite arguments.
func (a Aggregation) AddRow(arguments []query.Value) error {
	return a.conn.convertPostgresError(a.state.AddRow(&a.conn.functions.postgres.call, arguments))
}

// GetResult returns a value that is valid until the next call of a function.
func (a Aggregation) GetResult() (query.Value, error) {
	result, err := a.state.GetResult(&a.conn.functions.postgres.call)
	return result, a.conn.convertPostgresError(err)
}

// Release returns the memory of a to the budget.
func (a Aggregation) Release() {
	if a.state != nil {
		a.state.Release()
	}
}

// convertPostgresError returns the error with which SQLite would end the statement after err, which may be nil.
func (c *Conn) convertPostgresError(err error) error {
	if err == nil {
		return nil
	}
	return c.checkCode(c.recordPostgresError(err))
}
