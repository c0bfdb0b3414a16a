package reader

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
)

const (
	// pollsPerTimeSlice is about a millisecond of work. A query that needs more is long.
	pollsPerTimeSlice = 16
	// maxPollsOnWorker is the work after which a query lets another worker take its place.
	maxPollsOnWorker = 3
	// longResultBytes is the size of a result beyond which its consumer may block for long.
	longResultBytes = 64 << 10
	// encodedCopyCount allows for the consumer's encoding of a row, as hexadecimal digits for example.
	encodedCopyCount = 2
)

var errTooManyLongQueries = query.NewError(query.ClassOverloaded, "too many long queries are running")

// Query runs the read-only statements of request on the latest version. The error is a
// *query.Error if the request did not start, and otherwise a local failure or an error of results.
func (p *Pool) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	return p.runRequest(ctx, request, results, false)
}

// CheckIntegrity is Query for a request that accounts for every page. It fails with
// database.ErrDetachedTrees unless each page of the version is either used or free.
func (p *Pool) CheckIntegrity(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	return p.runRequest(ctx, request, results, true)
}

func (p *Pool) runRequest(ctx context.Context, request *query.Request, results query.ResultWriter, checksIntegrity bool) error {
	r, err := p.acquire(ctx)
	if err != nil {
		return err
	}
	defer r.finish()
	if err := r.start(ctx, results); err != nil {
		return err
	}
	if err := r.connection.State.CheckSchemaVersion(request.SchemaVersion); err != nil {
		return err
	}
	if checksIntegrity {
		if err := database.RefuseDetachedTrees(r.connection.Version()); err != nil {
			return err
		}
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

// Describe compiles the first statement of statement.SQL against the latest schema.
func (p *Pool) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	r, err := p.acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer r.finish()
	if err := r.start(ctx, nil); err != nil {
		return nil, err
	}
	description, err := r.connection.Session.DescribeStatement(statement)
	if err != nil {
		return nil, err
	}
	description.SchemaVersion = r.connection.State.DefinitionVersion()
	return description, nil
}

// reader runs one query at a time. As a query.ResultWriter it forwards to that of the query.
type reader struct {
	isInUse    atomic.Bool
	pool       *Pool
	connection *database.Connection
	reports    database.ReportHost
	queryState
	_ cpu.CacheLinePad
}

type queryState struct {
	ctx     context.Context
	results query.ResultWriter
	// deadline is the value of timeutil.ReadMonotonicClock at which the statement times out, or 0.
	deadline                     time.Duration
	pollCount, pollsSinceLastRow int
	resultBytes                  int
	// The next two fields record permits of the pool's semaphores.
	isLong, isComputing bool
}

func (r *reader) start(ctx context.Context, results query.ResultWriter) error {
	r.ctx, r.results = ctx, results
	if r.pool.database.IsClosed() {
		return database.ErrClosed
	}
	version, err := r.pool.database.AcquireLatest()
	if err != nil {
		return err
	}
	return r.connection.Attach(version)
}

func (r *reader) finish() {
	r.connection.Detach()
	r.stopComputing()
	if r.isLong {
		r.pool.longQueries.Release(1)
	}
	r.queryState = queryState{}
	r.pool.release(r)
}

func (r *reader) runStatement(statement *query.Statement, timeout time.Duration) (query.Outcome, error) {
	if r.connection.Session.IsBroken() { // The previous statement trapped.
		r.connection.Close()
		if err := r.connection.Attach(r.connection.Version()); err != nil {
			return query.Outcome{}, err
		}
	}
	if timeout > 0 {
		r.deadline = timeutil.ReadMonotonicClock() + timeout
	}
	r.connection.Session.SetLimits(r.connection.GetLimits())
	return r.connection.Session.Run(statement, nil, r)
}

func (r *reader) checkCanceled() *query.Error {
	if r.deadline > 0 && timeutil.ReadMonotonicClock() > r.deadline {
		return database.NewCanceledError(context.DeadlineExceeded)
	}
	return r.pool.database.CheckCanceled(r.ctx)
}

// superviseQuery cancels the query when required, and keeps long queries from starving short ones.
func (r *reader) superviseQuery() *query.Error {
	if err := r.reports.CountPoll(); err != nil {
		return err
	}
	r.pollCount++
	r.pollsSinceLastRow++
	if r.pollCount == maxPollsOnWorker {
		scheduler.ReleaseWorker()
	}
	if r.pollCount%pollsPerTimeSlice == 0 {
		if !r.markLong() {
			return errTooManyLongQueries
		}
		r.stopComputing()
		runtime.Gosched()
		// A query that streams rows is paced by its consumer, and must hold no permit while blocked.
		r.isComputing = r.pollsSinceLastRow >= pollsPerTimeSlice && r.pool.computingQueries.Acquire(r.ctx, 1) == nil
	}
	return r.checkCanceled()
}

// prepareReport leaves the sharing of the processors to the report executor.
func (r *reader) prepareReport() *query.Error {
	if r.stopComputing(); !r.markLong() {
		return errTooManyLongQueries
	}
	return r.checkCanceled()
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
	rowBytes := query.EstimateValueBytes(row)
	r.resultBytes += rowBytes
	if r.resultBytes > longResultBytes && !r.markLong() {
		return errTooManyLongQueries
	}
	if rowBytes > longResultBytes {
		budget, encodedBytes := r.pool.database.SessionMemory, encodedCopyCount*int64(rowBytes)
		if !budget.TryAcquire(encodedBytes) {
			return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
		}
		defer budget.Release(encodedBytes)
	}
	return r.results.WriteRow(row)
}

// EndStatement implements query.ResultWriter.
func (r *reader) EndStatement(outcome query.Outcome) error {
	r.stopComputing()
	return r.results.EndStatement(outcome)
}
