package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

const (
	maxPrefetchWorkers       = 16
	entriesPerPrefetchWorker = 4
	// prefetchDecisionInterval is the apply time over which the writer's read delay is averaged.
	prefetchDecisionInterval = 20 * time.Millisecond
	// prefetchIntervalCount is the number of intervals for which prefetching stays on. It hides the
	// delay that turned it on, so it must stop now and then to find out whether it is still needed.
	prefetchIntervalCount = 16
	// minReadDelayInBatch is the read delay from which a batch without workers can start them.
	minReadDelayInBatch = prefetchDecisionInterval / 2
)

var prefetchLimits = sqlite.Limits{Work: 200_000, GrowthBytes: 0}

// prefetcher hides the writer's page misses. While they take over half of its time, other
// goroutines run the later entries of each batch on the previous version and discard the changes,
// which loads nearly the same pages into the store's cache. It cannot affect any result.
type prefetcher struct {
	engine  *Engine
	views   []*view
	entries []Entry // The running batch.

	batchStart, applyTime, readDelay time.Duration
	remainingIntervals               int

	workers sync.WaitGroup
	// nextEntry is the index of the next entry to prefetch, and writerEntry that of the writer's.
	nextEntry, writerEntry atomic.Int64
	isRunning              atomic.Bool
}

func (p *prefetcher) start(entries []Entry) {
	p.batchStart, p.entries = readMonotonicClock(), entries
	if p.remainingIntervals > 0 {
		p.startWorkers(0)
	}
}

func (p *prefetcher) startWorkers(writerEntry int) {
	entries := p.entries
	p.nextEntry.Store(int64(writerEntry))
	p.writerEntry.Store(int64(writerEntry))
	p.isRunning.Store(true)
	for worker := range min((len(entries)-writerEntry)/entriesPerPrefetchWorker, maxPrefetchWorkers) {
		if worker == len(p.views) {
			p.views = append(p.views, newView(p.engine, session.ModeSpeculative, p.checkRunning))
		}
		workerView := p.views[worker]
		p.workers.Go(func() { p.runWorker(workerView, entries) })
	}
}

func (p *prefetcher) checkRunning() *query.Error {
	if p.isRunning.Load() {
		return nil
	}
	return errClosed
}

func (p *prefetcher) reportProgress(entryIndex int) {
	if p.remainingIntervals > 0 {
		p.writerEntry.Store(int64(entryIndex))
		return
	}
	readDelay := p.engine.applier.writer.pages.readDelay
	if readDelay > minReadDelayInBatch && readDelay > (readMonotonicClock()-p.batchStart)/2 {
		p.remainingIntervals = prefetchIntervalCount
		p.startWorkers(entryIndex)
	}
}

// runWorker ignores errors: the writer meets them again if they matter.
func (p *prefetcher) runWorker(workerView *view, entries []Entry) {
	var command sqlCommand
	var results resultDigester
	for index := p.nextEntry.Add(1); index < int64(len(entries)) && p.isRunning.Load(); index = p.nextEntry.Add(1) {
		kind, body, _ := splitCommand(entries[index].Command)
		if index <= p.writerEntry.Load() || kind != commandSQL || command.decode(&body) != nil {
			continue
		}
		if workerView.attach(p.engine.store.Acquire()) == nil {
			connection, statements := workerView.session, command.request.Statements
			connection.SetLimits(prefetchLimits)
			for ; len(statements) > 0 && !connection.WasInterrupted() && connection.InTransaction(); statements = statements[1:] {
				_, _ = connection.Run(&statements[0], &command.environment, &results)
			}
		}
		workerView.detach()
	}
}

// finish waits for the workers and decides whether later batches need them.
func (p *prefetcher) finish(readDelay time.Duration) {
	p.isRunning.Store(false)
	p.workers.Wait()
	p.entries = nil
	p.readDelay += readDelay
	if p.applyTime += readMonotonicClock() - p.batchStart; p.applyTime < prefetchDecisionInterval {
		return
	}
	if p.remainingIntervals = max(p.remainingIntervals-1, 0); p.readDelay > p.applyTime/2 {
		p.remainingIntervals = prefetchIntervalCount
	}
	p.applyTime, p.readDelay = 0, 0
}

func (p *prefetcher) close() {
	for _, workerView := range p.views {
		workerView.close()
	}
}
