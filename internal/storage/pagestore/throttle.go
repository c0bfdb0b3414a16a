package pagestore

import (
	"sync/atomic"
	"time"
)

const throttlePollInterval = 200 * time.Microsecond

// flushThrottle slows the writer to the speed of a flush. No frame becomes clean before the flush
// ends, so it releases the frames from unpacedSixteenths to throttledSixteenths in proportion to the
// pages written. The writer then waits briefly at each commit instead of once for the whole flush.
type flushThrottle struct {
	// dirtyLimit is the number of dirty frames above which a commit waits, or 0 between flushes.
	dirtyLimit  atomic.Int64
	isSuspended atomic.Bool
	// The limits at the start and the end of the flush. They are guarded by Store.diskLock.
	firstLimit, lastLimit int64
}

func (t *flushThrottle) beginFlush(pages *cache) {
	t.firstLimit = max(pages.getBacklogLimit(unpacedSixteenths), pages.dirtyCount.Load())
	t.lastLimit = max(pages.getBacklogLimit(throttledSixteenths), t.firstLimit)
}

func (t *flushThrottle) reportProgress(writtenCount, totalCount int) {
	t.dirtyLimit.Store(t.firstLimit + (t.lastLimit-t.firstLimit)*int64(writtenCount)/int64(totalCount))
}

func (t *flushThrottle) endFlush() { t.dirtyLimit.Store(0) }

// SuspendThrottle sets whether Seal and Commit return without waiting for a running flush. Any goroutine
// may call it.
func (w *Writer) SuspendThrottle(isSuspended bool) { w.store.throttle.isSuspended.Store(isSuspended) }

// waitForProgress blocks the writer while it is ahead of the running flush.
func (t *flushThrottle) waitForProgress(pages *cache) {
	for limit := t.dirtyLimit.Load(); limit != 0 && pages.dirtyCount.Load() > limit && !t.isSuspended.Load(); limit = t.dirtyLimit.Load() {
		time.Sleep(throttlePollInterval)
	}
}

// LimitDirtyBytes makes the store request, hurry and wait for checkpoints as if its cache had at most limitBytes.
func (s *Store) LimitDirtyBytes(limitBytes int64) {
	s.cache.maxBacklogCount.Store(limitBytes / PageSize)
}

// getBacklogLimit is getFrameLimit within Store.LimitDirtyBytes.
func (c *cache) getBacklogLimit(sixteenths int) int64 {
	limit := int64(c.getFrameLimit(sixteenths))
	if maxCount := c.maxBacklogCount.Load(); maxCount > 0 {
		return min(limit, maxCount*int64(sixteenths)/16)
	}
	return limit
}

func (c *cache) hasBacklogBeyond(sixteenths int) bool {
	return c.dirtyCount.Load() >= c.getBacklogLimit(sixteenths)
}
