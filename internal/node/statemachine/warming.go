package statemachine

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/pagestore"
)

const (
	warmingInterval = 5 * time.Second
	// Interior pages may take one in cachedPagesPerWarmedPage of the cache. A pass is repeated once as many
	// pages have entered the cache, long before they could evict those of the last pass.
	cachedPagesPerWarmedPage = 8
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
