package vector

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/memory"
	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
)

// Storage is the database and the limits of one statement. It is safe for concurrent use.
type Storage interface {
	// ReadPages fills consecutive parts of destination. The operator that calls it reads about totalPageCount pages, which
	// tells whether they are worth the eviction of others from a cache.
	ReadPages(numbers []uint32, destination []byte, totalPageCount int) error
	// PrefetchPages announces pages that ReadPages will read soon.
	PrefetchPages(numbers []uint32)
	// CheckCanceled returns an error once the statement must end.
	CheckCanceled() *query.Error
	NewTemporaryFile() File
	GetBudget() *memory.Budget
}

// pageReader implements fileformat.Reader for an operator that reads about totalPageCount pages.
type pageReader struct {
	storage        Storage
	totalPageCount int
}

func (r pageReader) ReadPage(number uint32, destination []byte) error {
	return r.storage.ReadPages([]uint32{number}, destination, r.totalPageCount)
}

// openTree returns the b-tree at root for about searchCount searches.
func (x *Execution) openTree(root uint32, searchCount int) btree.Tree {
	return btree.Tree{File: &fileformat.File{Reader: pageReader{x.storage, searchCount}, Header: x.file.Header}, Root: root}
}

// File is a temporary file. Reads may be concurrent after the last write.
type File interface {
	io.ReaderAt
	io.WriterAt
	// Reset deletes the file.
	Reset()
}

// Operator produces rows. It has no state, so it can run several times.
type Operator interface {
	// run pushes all rows to consume. Only the goroutine of Execution.Run calls it.
	run(x *Execution, r request, consume consumer)
	hasColumn(column *Column) bool
}

// request is what the consumer of an operator needs.
type request struct {
	columns []*Column
	// filters identify rows that the consumer will discard. The operator may omit any of those.
	filters []keyFilter
}

// Execution holds the resources of one query. Close must follow its use.
type Execution struct {
	storage     Storage
	file        *fileformat.File
	memory      account
	environment *builtin.Environment
	workers     []*worker
	columnCount int
	// partitionBytes is the memory that each worker may use for one partition.
	partitionBytes int
	// nextTask numbers the tasks of all operators in the order in which those start.
	nextTask int
	// firstError stops the other workers.
	firstError atomic.Pointer[error]
	// hasReachedLimit lets no further task start.
	hasReachedLimit atomic.Bool

	filesMutex sync.Mutex
	files      []File
	// SpilledBytes counts the writes to temporary files.
	SpilledBytes atomic.Int64
}

// worker is the state of one goroutine.
type worker struct {
	// arena is nil until the first task.
	*arena
	execution *Execution
	index     int
	// task is the number of the current task. positionCount counts the results of takePositions in it.
	task, positionCount int
	call                builtin.Call
	pacer               pacer
}

// failure is the value with which operators panic.
type failure struct{ err error }

// ErrInternal is wrapped by the error for a violated invariant or a malformed page.
var ErrInternal = errors.New("internal error of the report executor")

func failWith(format string, arguments ...any) {
	panic(failure{fmt.Errorf("%w: %s", ErrInternal, fmt.Sprintf(format, arguments...))})
}

func requireSuccess(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// NewPanicError takes the result of recover.
func NewPanicError(cause any) error {
	return fmt.Errorf("%w: %v\n%s", ErrInternal, cause, debug.Stack())
}

// catchFailure recovers from any panic, such as one for the damaged content of a page. A worker shares no state with other queries.
func catchFailure(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.err
		default:
			err = NewPanicError(cause)
		}
	}()
	run()
	return nil
}

// NewExecution returns an Execution whose functions receive environment. Its workers use no session.
func NewExecution(storage Storage, environment *builtin.Environment) (*Execution, error) {
	file, err := fileformat.Open(pageReader{storage, 1})
	if err != nil {
		return nil, err
	}
	x := &Execution{storage: storage, file: file, environment: environment}
	shared := &builtin.Environment{Context: environment.Context, Memory: &x.memory}
	shared.CheckDomain = nil
	for index := range x.divideBudget(storage.GetBudget()) {
		w := &worker{execution: x, index: index}
		w.call.StartStatement(shared)
		w.call.Poll = x.checkCanceled
		x.workers = append(x.workers, w)
	}
	if err := catchFailure(func() { x.workers[0].arena = acquireArena(&x.memory) }); err != nil {
		return nil, err
	}
	return x, nil
}

// Close releases the memory and the files.
func (x *Execution) Close() {
	for _, file := range x.files {
		file.Reset()
	}
	for _, w := range x.workers {
		if w.arena != nil {
			w.recycle()
		}
	}
	x.files, x.workers = nil, nil
	x.memory.freeAllBuffers()
	x.memory.release(int(x.memory.usedBytes.Load()))
}

// CountWorkers returns the number of tasks that would run at once now. Concurrent queries divide the workers, and so their memory.
func (x *Execution) CountWorkers() int {
	queryCount := max(int(runningCount.Load()), 1)
	return (min(len(x.workers), countUsableProcessors()) + queryCount - 1) / queryCount
}

func (x *Execution) createFile() File {
	x.filesMutex.Lock()
	defer x.filesMutex.Unlock()
	x.files = append(x.files, x.storage.NewTemporaryFile())
	return x.files[len(x.files)-1]
}

func (x *Execution) checkCanceled() error {
	if first := x.firstError.Load(); first != nil {
		return *first
	}
	if cause := x.storage.CheckCanceled(); cause != nil {
		return cause
	}
	return nil
}

// checkProgress must follow each batch of a source, and about as much of any other work.
func (w *worker) checkProgress() {
	if w.pacer.yield() {
		requireSuccess(w.execution.checkCanceled())
	}
}

// takePositions returns the first of rowCount numbers, which ascend in the order of the rows of an operator.
func (w *worker) takePositions(rowCount int) uint64 {
	const positionBits = 40
	w.positionCount += rowCount
	return uint64(w.task)<<positionBits + uint64(w.positionCount-rowCount)
}

// runningCount counts the calls of Run in progress.
var runningCount atomic.Int32

// Result holds the rows of a query until its Execution is closed.
type Result struct{ rows *spool }

// Run computes the given columns of root.
func (x *Execution) Run(root Operator, columns []*Column) (result Result, _ error) {
	runningCount.Add(1)
	defer runningCount.Add(-1)
	err := catchFailure(func() {
		result.rows = x.newSpool(columns, unpartitioned)
		root.run(x, request{columns: addColumns(nil, columns...)}, func(b *batch) {
			vectors := b.getColumns(columns)
			for index, v := range vectors {
				if v.isDecimal {
					vectors[index] = v.convertToValues(b.arena)
				}
			}
			result.rows.writeRows(b, vectors, nil)
		})
		result.rows.finish()
	})
	return result, err
}

// ForEachRow passes each row to visit, which must not retain it.
func (r Result) ForEachRow(visit func(row []query.Value) error) error {
	w, row := r.rows.execution.workers[0], make([]query.Value, len(r.rows.columns))
	return catchFailure(func() {
		r.rows.scanRows(w, r.rows.runs, 0, func(source *rowSource) {
			requireSuccess(w.execution.checkCanceled())
			for _, reference := range source.references {
				for field := range row {
					row[field] = source.getValue(w.arena, reference, field)
				}
				requireSuccess(visit(row))
			}
		})
	})
}
