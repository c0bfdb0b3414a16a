package engine

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"quorate/internal/sql/query"
)

const (
	// pollsPerTimeSlice is about a millisecond of work. A query that needs more is long.
	pollsPerTimeSlice = 16
	// longResultBytes is the size of a result beyond which its consumer may block for long.
	longResultBytes = 64 << 10
)

var errTooManyLongQueries = query.NewError(query.ClassOverloaded, "too many long queries are running")

// Query runs the read-only statements of request on the latest version. The error is a
// *query.Error if the request did not start, and otherwise a local failure or an error of results.
func (e *Engine) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	r, err := e.readers.acquire(ctx)
	if err != nil {
		return err
	}
	defer r.finish()
	if err := r.start(ctx, results); err != nil {
		return err
	}
	for index := range request.Statements {
		outcome, err := r.runStatement(&request.Statements[index], request.StatementTimeout)
		if err == nil {
			err = r.EndStatement(outcome)
		}
		if err != nil || outcome.Error != nil && request.Atomic {
			return err
		}
	}
	return nil
}

// Describe compiles the first statement of sql against the latest schema.
func (e *Engine) Describe(ctx context.Context, sql string) (*query.Description, error) {
	r, err := e.readers.acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer r.finish()
	if err := r.start(ctx, nil); err != nil {
		return nil, err
	}
	columns, _, err := r.view.session.Describe(sql)
	if err != nil {
		return nil, err
	}
	return &query.Description{Columns: columns, SchemaVersion: r.view.state.schemaEpoch}, nil
}

// reader runs one query at a time. As a query.ResultWriter it forwards to that of the query.
type reader struct {
	isInUse atomic.Bool
	pool    *readerPool
	view    *view
	queryState
	_ cpu.CacheLinePad
}

type queryState struct {
	ctx     context.Context
	results query.ResultWriter
	// deadline is the value of readMonotonicClock at which the statement times out, or 0.
	deadline                     time.Duration
	pollCount, pollsSinceLastRow int
	resultBytes                  int
	// The next two fields record permits of the pool's semaphores.
	isLong, isComputing bool
}

func (r *reader) start(ctx context.Context, results query.ResultWriter) error {
	r.ctx, r.results = ctx, results
	if r.view.engine.isClosed.Load() {
		return errClosed
	}
	return r.view.attach(r.view.engine.store.Acquire())
}

func (r *reader) finish() {
	if r.view.pages.version != nil {
		r.view.detach()
	}
	r.stopComputing()
	if r.isLong {
		r.pool.longQueries.Release(1)
	}
	r.queryState = queryState{}
	r.pool.release(r)
}

func (r *reader) runStatement(statement *query.Statement, timeout time.Duration) (query.Outcome, error) {
	if r.view.session.IsBroken() { // The previous statement trapped.
		r.view.close()
		if err := r.view.attach(r.view.pages.version); err != nil {
			return query.Outcome{}, err
		}
	}
	if timeout > 0 {
		r.deadline = readMonotonicClock() + timeout
	}
	r.view.session.SetLimits(r.view.getReadLimits())
	return r.view.session.Run(statement, nil, r)
}

// superviseQuery cancels the query when required, and keeps long queries from starving short ones.
func (r *reader) superviseQuery() *query.Error {
	if r.deadline > 0 && readMonotonicClock() > r.deadline {
		return newCanceledError(context.DeadlineExceeded)
	}
	r.pollCount++
	r.pollsSinceLastRow++
	if r.pollCount%pollsPerTimeSlice == 0 {
		if !r.markLong() {
			return errTooManyLongQueries
		}
		r.stopComputing()
		runtime.Gosched()
		// A query that streams rows is paced by its consumer, and must hold no permit while blocked.
		r.isComputing = r.pollsSinceLastRow >= pollsPerTimeSlice && r.pool.computingQueries.Acquire(r.ctx, 1) == nil
	}
	return r.view.engine.checkCanceled(r.ctx)
}

func (r *reader) markLong() bool {
	r.isLong = r.isLong || r.pool.longQueries.TryAcquire(1)
	return r.isLong
}

func (r *reader) stopComputing() {
	if r.isComputing {
		r.pool.computingQueries.Release(1)
		r.isComputing = false
	}
}

// BeginRows implements query.ResultWriter.
func (r *reader) BeginRows(columns []query.Column) error {
	r.stopComputing()
	return r.results.BeginRows(columns)
}

// WriteRow implements query.ResultWriter.
func (r *reader) WriteRow(row []query.Value) error {
	r.stopComputing()
	r.pollsSinceLastRow = 0
	if !r.isLong {
		if r.resultBytes += estimateValueBytes(row); r.resultBytes > longResultBytes && !r.markLong() {
			return errTooManyLongQueries
		}
	}
	return r.results.WriteRow(row)
}

// EndStatement implements query.ResultWriter.
func (r *reader) EndStatement(outcome query.Outcome) error {
	r.stopComputing()
	return r.results.EndStatement(outcome)
}
