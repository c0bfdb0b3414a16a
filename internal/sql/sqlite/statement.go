package sqlite

import (
	"runtime/debug"
	"strings"

	"quorate/internal/query"
)

// Fundamental datatypes of SQLite.
const (
	typeInteger = iota + 1
	typeReal
	typeText
	typeBlob
)

// Script compiles the statements of one SQL text. It copies the text to the linear memory once, on
// first use, so the cost of a long script is linear.
type Script struct {
	conn    *Conn
	sql     string
	address int32
}

// NewScript returns a Script of sql. The caller must close it.
func (c *Conn) NewScript(sql string) Script { return Script{conn: c, sql: sql} }

// Prepare compiles the statement that starts at offset and returns the length of its text. The
// statement is nil if only comments and white space remain. A non-empty replacement first
// overwrites as many bytes at offset.
func (s *Script) Prepare(offset int, replacement string, persistent bool) (_ *Statement, length int, err error) {
	c := s.conn
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	if s.address == 0 {
		if index := strings.IndexByte(s.sql, 0); index >= 0 {
			return nil, 0, query.NewError(query.ClassInvalid, "SQL text contains a NUL byte at offset %d", index)
		}
		s.address = c.copyString(s.sql)
	}
	start := s.address + int32(offset)
	copy(c.memory.slice(start, int32(len(s.sql)-offset)), replacement)
	c.revocation.beginCall()
	code := c.module.Xsqlite3_prepare_v3(c.handle, start, int32(len(s.sql)-offset+1), toInt32(persistent), c.scratch, c.scratch+4)
	c.revocation.endCall()
	statement := &Statement{conn: c, handle: c.memory.readInt32(c.scratch)}
	length = int(c.memory.readInt32(c.scratch+4) - start)
	if err := c.checkCode(code); err != nil || statement.handle == 0 {
		statement.Close()
		return nil, length, err
	}
	statement.row = make([]query.Value, c.module.Xsqlite3_column_count(statement.handle))
	return statement, length, nil
}

// Close frees the copy of the text. Prepared statements stay valid.
func (s *Script) Close() {
	if s.address != 0 && !s.conn.IsBroken() {
		defer s.conn.recoverTrap(new(error), debug.SetPanicOnFault(true))
		s.conn.module.Xsqlite3_free(s.address)
	}
}

// Prepare compiles sql, which must hold exactly one statement.
func (c *Conn) Prepare(sql string) (*Statement, error) {
	script := c.NewScript(sql)
	defer script.Close()
	statement, _, err := script.Prepare(0, "", true)
	if statement != nil {
		statement.isInternal = true
	}
	return statement, err
}

// Statement is a prepared statement. Only one statement of a Conn may have bindings at a time.
type Statement struct {
	conn            *Conn
	handle          int32
	row             []query.Value
	hasHeapBindings bool
	// isInternal is set by Conn.Prepare, and isTracked between the first tracked step and Reset.
	isInternal, isTracked bool
	facts                 programFacts
	// observedProgram is the address of the program that the SearchObserver has received, or 0.
	observedProgram int32
	// isStarted is set from the first Bind or Step until Reset. execution is then set if an Interpreter runs the statement.
	isStarted   bool
	execution   Execution
	translation any
}

// IsReadOnly reports whether the statement leaves the database unchanged.
func (s *Statement) IsReadOnly() bool { return s.conn.module.Xsqlite3_stmt_readonly(s.handle) != 0 }

// GetColumns describes the result columns.
func (s *Statement) GetColumns() []query.Column {
	module, memory := s.conn.module, &s.conn.memory
	columns := make([]query.Column, len(s.row))
	for index := range int32(len(columns)) {
		columns[index] = query.Column{
			Name:         memory.readString(module.Xsqlite3_column_name(s.handle, index)),
			DeclaredType: strings.ToLower(memory.readString(module.Xsqlite3_column_decltype(s.handle, index))),
			Table:        memory.readString(module.Xsqlite3_column_table_name(s.handle, index)),
		}
	}
	return columns
}

// GetParameterNames returns the name of each parameter with its prefix, or "" for a plain "?".
func (s *Statement) GetParameterNames() []string {
	names := make([]string, s.conn.module.Xsqlite3_bind_parameter_count(s.handle))
	for index := range names {
		names[index] = s.conn.memory.readString(s.conn.module.Xsqlite3_bind_parameter_name(s.handle, int32(index+1)))
	}
	return names
}

// Bind copies value to the parameter with the given zero-based index, until Reset.
func (s *Statement) Bind(index int, value *query.Value) (err error) {
	defer s.conn.recoverTrap(&err, debug.SetPanicOnFault(true))
	if s.startExecution() {
		s.execution.Bind(index, *value)
		return nil
	}
	module, position := s.conn.module, int32(index+1)
	var code int32
	switch value.Kind() {
	case query.KindNull:
		code = module.Xsqlite3_bind_null(s.handle, position)
	case query.KindInteger:
		code = module.Xsqlite3_bind_int64(s.handle, position, value.Integer())
	case query.KindReal:
		code = module.Xsqlite3_bind_double(s.handle, position, value.Real())
	default:
		code = s.bindBytes(position, value)
	}
	if code == codeOK {
		return nil
	}
	return s.conn.checkCode(code)
}

// bindBytes uses the binding arena if the value fits, which avoids an allocation.
func (s *Statement) bindBytes(position int32, value *query.Value) int32 {
	const codeNoMemory, encodingTerminatedUTF8, destructorStatic = 7, 16, 0
	c, length := s.conn, int64(len(value.Bytes()))
	address := c.scratch + scratchBytes + c.arenaUsed
	fitsArena := int64(c.arenaUsed)+length < arenaBytes
	if fitsArena {
		c.arenaUsed += int32(length) + 1
	} else if address = c.module.Xsqlite3_malloc64(length + 1); address == 0 {
		return codeNoMemory
	}
	destination := c.memory.slice(address, int32(length)+1)
	destination[copy(destination, value.Bytes())] = 0
	s.hasHeapBindings = s.hasHeapBindings || !fitsArena
	switch isText := value.Kind() == query.KindText; {
	case fitsArena && isText:
		return c.module.Xsqlite3_bind_text64(s.handle, position, address, length, destructorStatic, encodingTerminatedUTF8)
	case fitsArena:
		return c.module.Xsqlite3_bind_blob64(s.handle, position, address, length, destructorStatic)
	case isText:
		return c.module.Xsqlite3_bind_text_go(s.handle, position, address, length)
	default:
		return c.module.Xsqlite3_bind_blob_go(s.handle, position, address, length)
	}
}

// Step returns the next row, or nil at the end or after an error. The row aliases SQLite's memory
// until the next call of Step or Reset.
func (s *Statement) Step() (_ []query.Value, err error) {
	c := s.conn
	if c.IsBroken() { // Reset and Close cannot report a trap.
		return nil, c.failure
	}
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	c.recordProgress(stepsPerCall)
	if interruption := c.meter.interruption; interruption != nil { // Starting a statement would clear SQLite's flag.
		return nil, interruption
	}
	if s.startExecution() || c.hasRefused {
		return s.stepExecution()
	}
	c.revocation.beginCall()
	code := c.module.Xsqlite3_step(s.handle)
	c.revocation.endCall()
	if s.trackProgram(); c.searchObserver != nil {
		s.reportSearches()
	}
	if code == codeRow {
		for index := range s.row {
			s.row[index] = c.readValue(c.module.Xsqlite3_column_value(s.handle, int32(index)))
		}
	}
	if err := c.checkCode(code); err != nil || code != codeRow {
		return nil, err
	}
	return s.row, nil
}

// trackProgram follows each step.
func (s *Statement) trackProgram() {
	if s.conn.tracker.isActive && !s.isTracked {
		s.isTracked = true
		s.recordProgram()
	}
}

func (c *Conn) readValue(value int32) query.Value {
	switch c.module.Xsqlite3_value_type(value) {
	case typeInteger:
		return query.NewInteger(c.module.Xsqlite3_value_int64(value))
	case typeReal:
		return query.NewReal(c.module.Xsqlite3_value_double(value))
	case typeText:
		return query.NewTextBytes(c.memory.slice(c.module.Xsqlite3_value_text(value), c.module.Xsqlite3_value_bytes(value)))
	case typeBlob:
		return query.NewBlob(c.memory.slice(c.module.Xsqlite3_value_blob(value), c.module.Xsqlite3_value_bytes(value)))
	default:
		return query.Value{}
	}
}

// Reset ends the execution. Every parameter must be bound again before the next one.
func (s *Statement) Reset() {
	wasStarted := s.isStarted
	if s.isTracked = false; s.endExecution() || !wasStarted || s.conn.IsBroken() {
		return
	}
	defer s.conn.recoverTrap(new(error), debug.SetPanicOnFault(true)) // SQLite finalizes the open aggregates.
	s.conn.module.Xsqlite3_reset(s.handle)
	s.conn.arenaUsed = 0
	if s.hasHeapBindings {
		s.conn.module.Xsqlite3_clear_bindings(s.handle)
		s.hasHeapBindings = false
	}
}

// Execute runs a statement that returns no rows and resets it.
func (s *Statement) Execute() error {
	_, err := s.Step()
	s.Reset()
	return err
}

// Close frees the statement.
func (s *Statement) Close() {
	if s.endExecution(); !s.conn.IsBroken() {
		defer s.conn.recoverTrap(new(error), debug.SetPanicOnFault(true))
		s.conn.module.Xsqlite3_finalize(s.handle)
	}
}
