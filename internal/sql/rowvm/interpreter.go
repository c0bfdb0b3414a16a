package rowvm

import (
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/sqlite"
)

const (
	// maxValueBytes bounds a parameter and a computed value. SQLite accounts for the memory of larger ones.
	maxValueBytes = 32 << 10
	// maxRegisterCount excludes the programs whose values could take much memory together.
	maxRegisterCount = 1024
	// maxRetainedBytes bounds the buffers that an idle execution keeps.
	maxRetainedBytes = 32 << 10
	// stepsPerReport is the number of instructions between two calls of sqlite.Conn.RecordSteps.
	stepsPerReport = 1024
)

// Interpreter implements sqlite.Interpreter for one connection. It is not safe for concurrent use.
type Interpreter struct {
	conn    *sqlite.Conn
	pages   pageSource
	changes *WriteSet
	// idleExecutions is a stack. A function that runs a statement needs a further one.
	idleExecutions []*execution
}

// NewInterpreter returns an Interpreter for conn, whose database file version must always equal. It is valid for one
// schema, because a restore can change the format of the file.
func NewInterpreter(conn *sqlite.Conn, version fileformat.Reader) *Interpreter {
	return &Interpreter{conn: conn, pages: pageSource{conn: conn, version: version}}
}

// SetWriteSet selects the changes of the next statements.
func (i *Interpreter) SetWriteSet(changes *WriteSet) { i.changes = changes }

// StartExecution implements sqlite.Interpreter.
func (i *Interpreter) StartExecution(statement *sqlite.Statement, cache *any) sqlite.Execution {
	translated, _ := (*cache).(*program)
	if translated == nil {
		source := statement.CopyProgram()
		if source == nil { // SQLite compiles it again when it runs on private pages.
			_ = i.conn.Refuse()
			return nil
		}
		if translated = translateProgram(i.conn, source); !i.conn.WasInterrupted() {
			*cache = translated
		}
	}
	isSupported := translated.instructions != nil && translated.registerCount <= maxRegisterCount
	if (!isSupported || translated.prefersSQLite) && translated.isQuery &&
		!slices.ContainsFunc(translated.roots, func(root uint32) bool { return i.changes.findTree(root) != nil }) {
		return nil
	}
	if !isSupported {
		_ = i.conn.Refuse()
		return nil
	}
	var started *execution
	if last := len(i.idleExecutions) - 1; last >= 0 {
		started, i.idleExecutions = i.idleExecutions[last], i.idleExecutions[:last]
	} else {
		started = &execution{Interpreter: i}
	}
	started.start(translated)
	return started
}

// execution is one run of a program. It implements sqlite.Execution.
type execution struct {
	*Interpreter
	program *program
	// next is the index of the next instruction.
	next int32
	// result is set by an instruction that returns a row. isHalted is set at the end, and after an error.
	result    []query.Value
	isHalted  bool
	stepCount int
	// comparison is the result of the last instruction Compare.
	comparison int

	// registers[index] may alias buffers[index], a parameter, a constant, or another register as SCopy permits.
	registers []query.Value
	buffers   [][]byte
	// parameters aliases parameterBuffers.
	parameters       []query.Value
	parameterBuffers [][]byte
	// hasLargeParameter defers the refusal of Bind to Step.
	hasLargeParameter bool
	// grownBytes counts the bytes by which the buffers have grown.
	grownBytes int
	cursors    []cursor
	// transient holds the b-trees of the program's own cursors, whose roots are their numbers.
	transient WriteSet
	// passedOnce lists the instructions Once that have run.
	passedOnce   []int32
	aggregations []sqlite.Aggregation

	// violationCounts has those of immediate and of deferred foreign keys.
	violationCounts [2]int32
	// changeCount is the number of changed rows. firstChangeCount precedes them in the WriteSet.
	changeCount      int64
	firstChangeCount int
	lastRowid        query.Value

	// These are the arguments of one instruction.
	keyRecord      []byte
	oldRow, newRow []query.Value
	arguments      []query.Value
}

func resizeSlice[Element any](elements []Element, length int) []Element {
	return slices.Grow(elements[:cap(elements)], max(length-cap(elements), 0))[:length]
}

func (e *execution) start(started *program) {
	e.program, e.next, e.isHalted, e.hasLargeParameter = started, 0, false, false
	e.registers, e.buffers = resizeSlice(e.registers, started.registerCount+1), resizeSlice(e.buffers, started.registerCount+1)
	e.cursors, e.parameters, e.passedOnce = resizeSlice(e.cursors, started.cursorCount), e.parameters[:0], e.passedOnce[:0]
	e.violationCounts, e.changeCount, e.firstChangeCount, e.lastRowid = [2]int32{}, 0, e.changes.CountChanges(), query.Value{}
}

// Close implements sqlite.Execution.
func (e *execution) Close() {
	for index := range e.cursors {
		if opened := &e.cursors[index]; opened.changes != nil || opened.isNullRow {
			opened.close()
		}
	}
	for _, unfinished := range e.aggregations {
		unfinished.Release()
	}
	e.aggregations = slices.Delete(e.aggregations, 0, len(e.aggregations))
	if clear(e.registers); len(e.transient.trees) > 0 {
		e.transient.clear()
	}
	if e.grownBytes <= maxRetainedBytes {
		e.idleExecutions = append(e.idleExecutions, e)
	}
}

// Bind implements sqlite.Execution.
func (e *execution) Bind(index int, value query.Value) {
	for len(e.parameters) <= index {
		e.parameters = append(e.parameters, query.Value{})
	}
	if len(value.Bytes()) > maxValueBytes || e.grownBytes > maxRecordBytes {
		e.hasLargeParameter = true
		return
	}
	e.parameterBuffers = resizeSlice(e.parameterBuffers, len(e.parameters))
	var buffer []byte
	e.parameters[index], buffer = sqlite.CopyValue(value, e.parameterBuffers[index])
	e.keepBuffer(&e.parameterBuffers[index], buffer)
}

// keepBuffer replaces kept by buffer, which may have grown from it.
func (e *execution) keepBuffer(kept *[]byte, buffer []byte) {
	if cap(buffer) != cap(*kept) {
		e.grownBytes += cap(buffer)
		*kept = buffer
	}
}

// setRegister copies value.
func (e *execution) setRegister(index int32, value query.Value) {
	var buffer []byte
	e.registers[index], buffer = sqlite.CopyValue(value, e.buffers[index])
	e.keepBuffer(&e.buffers[index], buffer)
}

// Step implements sqlite.Execution.
func (e *execution) Step(row []query.Value) (hasRow bool, err error) {
	if e.result = nil; e.hasLargeParameter {
		err = sqlite.ErrRefused
	}
	for instructions := e.program.instructions; err == nil && e.result == nil && !e.isHalted; {
		current := &instructions[e.next]
		e.next++
		err = current.run(e, current)
		if e.stepCount++; e.stepCount%stepsPerReport == 0 && err == nil {
			err = e.conn.RecordSteps(stepsPerReport)
		}
	}
	if err != nil {
		e.program.prefersSQLite, e.isHalted = e.program.prefersSQLite || errors.Is(err, sqlite.ErrRefused), true
		if !e.program.isReadOnly {
			e.changes.RollBackTo(e.firstChangeCount)
		}
		return false, err
	}
	copy(row, e.result)
	return e.result != nil, nil
}

// jumpIf continues at P2 if condition holds.
func (e *execution) jumpIf(condition bool, current *instruction) error {
	if condition {
		e.next = current.p2
	}
	return nil
}

// refuseIf returns sqlite.ErrRefused if condition holds.
func refuseIf(condition bool) error {
	if condition {
		return sqlite.ErrRefused
	}
	return nil
}
