package writer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

const (
	// maxPreexecutionCount is the number of writes that can wait for the disk concurrently.
	maxPreexecutionCount = 64
	// maxPreexecutedBytes excludes bulk inserts, which cost more to run twice than their reads do.
	maxPreexecutedBytes = 64 << 10

	// Pre-execution starts once the executor has made triggerReadCount device reads in one triggerWindow.
	triggerReadCount = 32
	triggerWindow    = 250 * time.Millisecond
	// It also requires one device read for every maxWritesPerRead writes. Otherwise the reads cost less
	// than running each write twice.
	maxWritesPerRead = 8
	// Pre-execution hides the reads that started it, so it ends after a period, which doubles each time
	// that it is needed again at once.
	minPreexecutionPeriod = time.Second
	maxPreexecutionPeriod = time.Minute
)

var errLongPreexecution = query.NewError(query.ClassCanceled, "the write is too long to pre-execute")

// preexecutionPolicy decides whether writes are pre-executed. Only the executor calls recordWrite.
type preexecutionPolicy struct {
	endTime atomic.Int64 // On the monotonic clock.
	period  time.Duration

	windowStartTime              time.Duration
	initialReadCount, writeCount int64
}

func (p *preexecutionPolicy) isActive(now time.Duration) bool { return int64(now) < p.endTime.Load() }

// recordWrite precedes each write. deviceReadCount is the executor's total so far.
func (p *preexecutionPolicy) recordWrite(now time.Duration, deviceReadCount int64) {
	p.writeCount++
	readCount := deviceReadCount - p.initialReadCount
	if readCount < triggerReadCount && now-p.windowStartTime < triggerWindow {
		return
	}
	if readCount >= triggerReadCount && p.writeCount <= readCount*maxWritesPerRead && !p.isActive(now) {
		if now-time.Duration(p.endTime.Load()) > minPreexecutionPeriod {
			p.period = 0
		}
		p.period = min(max(2*p.period, minPreexecutionPeriod), maxPreexecutionPeriod)
		p.endTime.Store(int64(now + p.period))
	}
	p.windowStartTime, p.initialReadCount, p.writeCount = now, deviceReadCount, 0
}

// preexecutor runs a write on the latest version and discards its changes, before the write is queued.
// That loads nearly all of its pages into the store's cache, so many writes wait for the disk
// concurrently and the executor does not. It cannot affect any result (journal/disk-reads.md).
type preexecutor struct {
	database *database.Database
	policy   preexecutionPolicy
	permits  *semaphore.Weighted

	mutex sync.Mutex
	// idle is a stack, so that few connections are open unless the disk is slow.
	idle []*preexecution
}

// preexecution is a connection and the state of its current write. As a query.ResultWriter it discards rows.
type preexecution struct {
	connection *database.Connection
	ctx        context.Context
	pollCount  int
}

func (*preexecution) BeginRows([]query.Column) error   { return nil }
func (*preexecution) WriteRow([]query.Value) error     { return nil }
func (*preexecution) EndStatement(query.Outcome) error { return nil }

// shouldRun excludes an interactive transaction, which has loaded its pages by running.
func (p *preexecutor) shouldRun(submitted *write, now time.Duration) bool {
	return submitted.sizeBytes > 0 && submitted.sizeBytes <= maxPreexecutedBytes && !submitted.command.isTransaction() && p.policy.isActive(now)
}

// loadPages ignores errors: the executor meets them again if they matter.
func (p *preexecutor) loadPages(ctx context.Context, command *Command) {
	if p.permits.Acquire(ctx, 1) != nil {
		return
	}
	defer p.permits.Release(1)
	if p.database.IsClosed() {
		return
	}
	run := p.takeIdle()
	defer p.putIdle(run)
	run.ctx, run.pollCount = ctx, 0
	if run.connection.Attach(p.database.Store.Acquire()) != nil {
		return
	}
	connection, environment := run.connection.Session, command.Environment
	connection.IsShared = true // It refuses schema changes and settings.
	connection.SetLimits(sqlite.Limits{})
	for index := range command.Request.Statements {
		environment.Ordinal = index
		if outcome, err := connection.Run(&command.Request.Statements[index], &environment, run); err != nil || outcome.Error != nil {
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
	_ = p.permits.Acquire(context.Background(), maxPreexecutionCount)
	defer p.permits.Release(maxPreexecutionCount)
	for _, run := range p.idle {
		run.connection.Close()
	}
	p.idle = nil
}
