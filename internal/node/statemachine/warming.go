package statemachine

import (
	"context"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/pagestore"
)

const (
	warmingInterval = 5 * time.Second
	// Interior pages may take one in cachedPagesPerWarmedPage of the cache. A pass is repeated once as many
	// pages have entered the cache, long before they could evict those of the last pass.
	cachedPagesPerWarmedPage = 8

	sessionWarmingInterval = 500 * time.Millisecond
	// These rates are per second. The backlog of an election needs several times the usual readers.
	minWarmWriteRate, readRatePerWarmReader = 500, 2500
)

// runWarming keeps the interior pages in a follower's cache, so that it can lead at full speed.
func (m *Machine) runWarming(ctx context.Context) {
	maxPageCount, dueCount := m.options.CacheBytes/pagestore.PageSize/cachedPagesPerWarmedPage, int64(0)
	countNewPages := func() int64 {
		statistics := m.Store.Statistics()
		return statistics.PageMisses + statistics.FlushedPages + m.snapshotCount.Load()*maxPageCount
	}
	for timeutil.Sleep(ctx, warmingInterval) {
		if state := m.replicator.GetLogState(); state.IsLeader || !state.IsCaughtUp || countNewPages() < dueCount {
			continue
		}
		m.ReportFailure(m.Database.WarmInteriorPages(ctx, maxPageCount))
		dueCount = countNewPages() + maxPageCount
	}
}

// ObserveLeaderLoad takes the requests per second that the leader executes.
func (m *Machine) ObserveLeaderLoad(readRate, writeRate int64) {
	m.leaderReadRate.Store(readRate)
	m.leaderWriteRate.Store(writeRate)
}

// runSessionWarming keeps the sessions ready that a follower would need for the leader's load.
func (m *Machine) runSessionWarming(ctx context.Context) {
	for timeutil.Sleep(ctx, sessionWarmingInterval) {
		if state := m.replicator.State(); state.IsLeader || !state.IsCaughtUp {
			continue
		}
		if m.leaderWriteRate.Load() >= minWarmWriteRate {
			m.Writer.PrepareMemory()
		}
		m.Readers.WarmReaders(ctx, min(int(m.leaderReadRate.Load()/readRatePerWarmReader), scheduler.GetProcessorCount()))
	}
}
