// Package reader runs read-only requests on the latest published version of a database.
package reader

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"quorate/internal/platform/scheduler"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
)

// Pool lends readers. A goroutine normally gets the reader that its processor used last, so
// the fast path shares no cache line with other processors.
type Pool struct {
	database *database.Database
	readers  []*reader
	// recent holds hints: a reader in it may be in use.
	recent      sync.Pool
	waiterCount atomic.Int32
	released    chan struct{}
	// longQueries keeps a quarter of the readers for short queries.
	longQueries *semaphore.Weighted
	// computingQueries keeps half of the processors for short queries and writes.
	computingQueries *semaphore.Weighted
}

// NewPool returns a Pool that runs up to readerCount queries at once; more wait. A small memory budget
// lowers that count, so that idle readers leave half of it to requests.
func NewPool(source *database.Database, readerCount int) *Pool {
	const budgetBytesPerReader, minReaderCount = 4 << 20, 8
	readerCount = min(readerCount, int(max(source.SessionMemory.LimitBytes()/budgetBytesPerReader, minReaderCount)))
	pool := &Pool{
		database:         source,
		released:         make(chan struct{}, readerCount),
		longQueries:      semaphore.NewWeighted(int64(max(readerCount*3/4, 1))),
		computingQueries: semaphore.NewWeighted(int64(max(scheduler.GetProcessorCount()/2, 1))),
	}
	for range readerCount {
		r := &reader{pool: pool}
		r.connection = source.NewConnection(session.ModeRead, r.superviseQuery, r.checkCanceled)
		r.connection.ReloadsSchema = true
		r.reports = database.ReportHost{Connection: r.connection, PrepareReport: r.prepareReport}
		r.connection.Config.Postgres.ReportHost = &r.reports
		pool.readers = append(pool.readers, r)
	}
	return pool
}

func (p *Pool) acquire(ctx context.Context) (*reader, error) {
	if r, found := p.recent.Get().(*reader); found && r.isInUse.CompareAndSwap(false, true) {
		return r, nil
	}
	if r := p.findIdleReader(); r != nil {
		return r, nil
	}
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	for {
		if r := p.findIdleReader(); r != nil {
			return r, nil
		}
		select {
		case <-p.released:
		case <-ctx.Done():
			return nil, database.NewCanceledError(ctx.Err())
		}
	}
}

// findIdleReader prefers low indexes, so that only as many connections open as are needed at once.
func (p *Pool) findIdleReader() *reader {
	for _, r := range p.readers {
		if !r.isInUse.Load() && r.isInUse.CompareAndSwap(false, true) {
			return r
		}
	}
	return nil
}

func (p *Pool) release(r *reader) {
	r.isInUse.Store(false)
	p.recent.Put(r)
	if p.waiterCount.Load() > 0 {
		select {
		case p.released <- struct{}{}:
		default:
		}
	}
}

// Close waits for every reader and closes its connection. The database must already be closed, so
// later queries open none.
func (p *Pool) Close() {
	for range p.readers {
		r, _ := p.acquire(context.Background()) // The context is never canceled.
		r.connection.Close()
	}
	for _, r := range p.readers {
		p.release(r)
	}
}
