package statemachine

import (
	"context"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/pagestore"
)

const (
	warmingInterval = time.Second
	// Interior pages may take one in cachedPagesPerWarmedPage of the cache. A pass is repeated once as many
	// pages have entered the cache, long before they could evict those of the last pass.
	cachedPagesPerWarmedPage = 8
)

// runWarming keeps the interior pages in a follower's cache, so that it can lead at full speed. A database
// that fills at most half of the cache is loaded whole, after the start and after each snapshot.
func (m *Machine) runWarming(ctx context.Context) {
	maxPageCount, dueCount := m.options.CacheBytes/pagestore.PageSize/cachedPagesPerWarmedPage, int64(0)
	countNewPages := func() int64 {
		statistics := m.Store.Statistics()
		return statistics.PageMisses + statistics.FlushedPages + m.snapshotCount.Load()*maxPageCount
	}
	warmedSnapshotCount := int64(-1)
	for timeutil.Sleep(ctx, warmingInterval) {
		if scheduler.Knob("WARM", 1) == 1 && 2*m.Database.GetSizeBytes() <= m.options.CacheBytes {
			if snapshotCount := m.snapshotCount.Load(); snapshotCount != warmedSnapshotCount && m.replicator.State().IsCaughtUp {
				warmedSnapshotCount = snapshotCount
				m.Database.WarmAllPages(ctx)
			}
			continue
		}
		if state := m.getReplicaState(); state.IsLeader || !state.IsCaughtUp || countNewPages() < dueCount {
			continue
		}
		m.ReportFailure(m.Database.WarmInteriorPages(ctx, maxPageCount))
		dueCount = countNewPages() + maxPageCount
	}
}
