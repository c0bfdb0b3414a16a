package writer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/platform/combiner"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

const (
	// maxCompleteRunCount limits the connections that wait for the disk.
	maxCompleteRunCount = 64
	// maxPreexecutedBytes excludes bulk inserts, which cost more to run twice than their reads do.
	maxPreexecutedBytes = 64 << 10
)

var (
	errLongPreexecution = query.NewError(query.ClassCanceled, "the write is too long to pre-execute")
	errUncachedPage     = query.NewError(query.ClassCanceled, "the statement needs a page that is not cached")
)

// preexecutor runs a write on the latest version and discards its changes, before the write is queued.
// That loads nearly all of its pages into the store's cache, so many writes wait for the disk
// concurrently and the executor does not. It cannot affect any result.
//
// The first run is a probe: each statement ends at its first uncached page, which is usually the leaf that
// it would change. A complete run follows only if more pages are likely to be missing (journal/decisions/batched-reads.md).
type preexecutor struct {
	database   *database.Database
	policy     preexecutionPolicy
	prober     *combiner.Combiner[*probe]
	permits    *semaphore.Weighted // A complete run holds one.
	closeMutex sync.RWMutex        // Each user of a connection holds it for reading.

	mutex sync.Mutex
	// idle is a stack, so that few connections are open unless the disk is slow.
	idle []*preexecution
}

func newPreexecutor(target *database.Database) *preexecutor {
	p := &preexecutor{database: target, permits: semaphore.NewWeighted(maxCompleteRunCount)}
	p.prober = combiner.New(p.runProbes)
	return p
}

// probe is one command and, once its batch has run, the result.
type probe struct {
	mutex   sync.Mutex
	command *Command // It is nil once the caller may reuse its memory. mutex guards it.

	missingPages     []pagestore.PageID
	needsCompleteRun atomic.Bool
}

func (p *probe) runOn(run *preexecution) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command != nil {
		run.runStatements(p.command)
	}
}

func (p *probe) detachCommand() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.command = nil
}

// preexecution is a connection and the state of its current write. As a query.ResultWriter it discards rows.
type preexecution struct {
	connection *database.Connection
	ctx        context.Context
	pollCount  int
	// missingPages holds the uncached pages that a probe has met.
	missingPages []pagestore.PageID
}

func (*preexecution) BeginRows([]query.Column) error   { return nil }
func (*preexecution) WriteRow([]query.Value) error     { return nil }
func (*preexecution) EndStatement(query.Outcome) error { return nil }

// shouldRun excludes an interactive transaction, which has loaded its pages by running.
func (p *preexecutor) shouldRun(submitted *write, now time.Duration) bool {
	return submitted.sizeBytes > 0 && submitted.sizeBytes <= maxPreexecutedBytes && !submitted.command.isTransaction() && p.policy.probes.isActive(now)
}

// loadPages ignores errors: the executor meets them again if they matter.
func (p *preexecutor) loadPages(ctx context.Context, command *Command) {
	request := &probe{command: command}
	p.prober.ProcessRequest(request)
	request.detachCommand()
	if !request.needsCompleteRun.Load() {
		return
	}
	// Acquire calls ctx.Done, which makes a task release its worker.
	if p.permits.TryAcquire(1) || p.permits.Acquire(ctx, 1) == nil {
		defer p.permits.Release(1)
		p.useConnection(ctx, func(run *preexecution) { run.runStatements(command) })
	}
}

// runProbes runs a batch of probes on one connection, and loads the pages that they have missed.
func (p *preexecutor) runProbes(probes []*probe) {
	var missingPages []pagestore.PageID
	p.useConnection(context.Background(), func(run *preexecution) {
		run.connection.InterceptMisses(run.recordMiss)
		defer run.connection.InterceptMisses(nil)
		run.missingPages = make([]pagestore.PageID, 0, 2*len(probes))
		for _, next := range probes {
			next.runOn(run)
			next.missingPages, missingPages = run.missingPages[len(missingPages):], run.missingPages
		}
	})
	version := p.database.Store.Acquire()
	defer version.Release()
	version.LoadPages(missingPages)
	if p.database.Store.AreMissesSlow() {
		p.policy.probeReadCount.Add(int64(len(missingPages)))
	}
	runsAll := p.policy.completeRuns.isActive(timeutil.ReadMonotonicClock())
	for _, next := range probes {
		// A write needs the children of an interior page, and the siblings of a full leaf.
		next.needsCompleteRun.Store(slices.ContainsFunc(next.missingPages, func(page pagestore.PageID) bool {
			var header fileformat.LeafHeader
			return runsAll || !version.ReadCachedPage(page, header[:]) || !header.IsLeafWithFreeSpace()
		}))
	}
}

// useConnection calls use with a connection on the latest version, if one can be attached.
func (p *preexecutor) useConnection(ctx context.Context, use func(*preexecution)) {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if p.database.IsClosed() {
		return
	}
	run := p.takeIdle()
	defer p.putIdle(run)
	run.ctx, run.pollCount = ctx, 0
	if run.connection.Attach(p.database.Store.Acquire()) == nil {
		use(run)
	}
}

func (r *preexecution) recordMiss(page pagestore.PageID) error {
	r.missingPages = append(r.missingPages, page)
	return errUncachedPage
}

// runStatements stops at the first failure other than errUncachedPage.
func (r *preexecution) runStatements(command *Command) {
	connection, environment := r.connection.Session, command.Environment
	r.pollCount = 0
	connection.IsShared = true // It refuses schema changes and settings.
	for index := range command.Request.Statements {
		// Outside a transaction, a statement would commit.
		if connection.IsBroken() || !connection.InTransaction() && connection.Begin() != nil {
			return
		}
		connection.SetLimits(sqlite.Limits{})
		environment.Ordinal = index
		missingCount := len(r.missingPages)
		outcome, err := connection.Run(&command.Request.Statements[index], &environment, r)
		if err != nil || outcome.Error != nil && len(r.missingPages) == missingCount {
			return
		}
	}
}

func (p *preexecutor) takeIdle() *preexecution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		run := p.idle[last]
		p.idle = p.idle[:last]
		return run
	}
	run := new(preexecution)
	run.connection = p.database.NewConnection(session.ModeSpeculative, func() *query.Error {
		run.pollCount++
		if run.pollCount > maxShortPollCount {
			return errLongPreexecution
		}
		return p.database.CheckCanceled(run.ctx)
	}, func() *query.Error { return errLongPreexecution })
	run.connection.ReloadsSchema = true
	return run
}

func (p *preexecutor) putIdle(run *preexecution) {
	run.connection.Detach()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, run)
}

// close waits for the running pre-executions. The database must be closed.
func (p *preexecutor) close() {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	for _, run := range p.idle {
		run.connection.Close()
	}
	p.idle = nil
}
