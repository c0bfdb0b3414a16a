package sqlite

import "slices"

// wrapPageCache skips the truncations that cannot remove a page.
//
// SQLite truncates its cache to the database size at each commit, and scans the whole cache if it
// has seen a greater page number. Balancing a b-tree briefly renumbers a page to 262,145, so in a
// database below 1 GiB nearly every commit pays for that scan. See journal/decisions/writer-speed.md.
func (c *Conn) wrapPageCache(table functionTable) {
	var maxPageNumber uint32
	wrapFunction(table, "pcache1Fetch", func(fetch func(_, _, _ int32) int32) func(_, _, _ int32) int32 {
		return func(cache, number, mayCreate int32) int32 {
			if mayCreate != 0 {
				maxPageNumber = max(maxPageNumber, uint32(number))
			}
			return fetch(cache, number, mayCreate)
		}
	})
	wrapFunction(table, "pcache1Truncate", func(truncate func(_, _ int32)) func(_, _ int32) {
		return func(cache, firstRemovedNumber int32) {
			if uint32(firstRemovedNumber) <= maxPageNumber {
				truncate(cache, firstRemovedNumber)
			}
		}
	})
}

// replacePageCache makes every page cache a bufferPool. A cache's handle is its index in c.pools plus 1.
func (c *Conn) replacePageCache(table functionTable) {
	var freeHandles []int32
	replaceFunction(table, "pcache1Create", func(pageBytes, extraBytes, _ int32) int32 {
		if len(freeHandles) == 0 {
			c.pools = append(c.pools, &bufferPool{conn: c})
			freeHandles = append(freeHandles, int32(len(c.pools)))
		}
		cache := freeHandles[len(freeHandles)-1]
		freeHandles = freeHandles[:len(freeHandles)-1]
		pool := c.pools[cache-1]
		pool.pageBytes, pool.extraBytes = pageBytes, extraBytes
		pool.resizeBuckets(minBucketCount)
		return cache
	})
	replaceFunction(table, "pcache1Destroy", func(cache int32) {
		c.pools[cache-1].freeBuffers()
		freeHandles = append(freeHandles, cache)
	})
	replaceFunction(table, "pcache1Fetch", func(cache, number, createMode int32) int32 {
		if c.tracker.isActive && cache == 1 {
			c.tracker.recordPage(uint32(number) - 1)
		}
		if c.searchObserver != nil && cache == 1 {
			c.searchObserver.ObservePage(uint32(number) - 1)
		}
		return c.pools[cache-1].fetchPage(uint32(number), createMode)
	})
	replaceFunction(table, "pcache1Unpin", func(cache, page, shouldDiscard int32) { c.pools[cache-1].unpinPage(page, shouldDiscard != 0) })
	replaceFunction(table, "pcache1Rekey", func(cache, page, _, number int32) { c.pools[cache-1].renumberPage(page, uint32(number)) })
	replaceFunction(table, "pcache1Truncate", func(cache, number int32) {
		if pool := c.pools[cache-1]; !pool.retainsPages {
			pool.truncatePages(uint32(number))
		}
	})
	replaceFunction(table, "pcache1Cachesize", func(cache, capacity int32) { c.pools[cache-1].capacity = min(capacity, maxPoolCapacity) })
	replaceFunction(table, "pcache1Pagecount", func(cache int32) int32 { return c.pools[cache-1].pageCount })
	replaceFunction(table, "pcache1Shrink", func(int32) {}) // The linear memory cannot shrink.
}

// getDatabasePool returns the cache of Config.Database, which SQLite creates first.
func (c *Conn) getDatabasePool() *bufferPool { return c.pools[0] }

// RetainPages keeps the cached pages of the database when SQLite notices that the file has changed.
// The caller discards those that changed. It requires Config.UsesBufferPool and a Conn that never writes.
func (c *Conn) RetainPages() { c.getDatabasePool().retainsPages = true }

// DiscardPage removes the page with a zero-based number from the cache. No transaction may be open.
func (c *Conn) DiscardPage(number uint32) { c.getDatabasePool().discardPageByNumber(number + 1) }

// DiscardAllPages is like DiscardPage for every page.
func (c *Conn) DiscardAllPages() { c.getDatabasePool().truncatePages(0) }

// HasManyDirtyPages reports, between statements, whether the dirty pages are about to outgrow the
// processor's cache. It requires Config.UsesBufferPool.
func (c *Conn) HasManyDirtyPages() bool {
	return slices.ContainsFunc(c.pools, func(pool *bufferPool) bool { return pool.pinnedCount > probationBufferCount*3/4 })
}

// AppendDirtyPages appends, between statements, the zero-based numbers of the pages that a commit may write.
// It requires Config.UsesBufferPool.
func (c *Conn) AppendDirtyPages(numbers []uint32) []uint32 {
	pool := c.getDatabasePool()
	for index, remainingCount := 0, pool.pinnedCount; remainingCount > 0; index++ {
		if buffer := &pool.buffers[index]; buffer.isPinned {
			numbers = append(numbers, buffer.number-1)
			remainingCount--
		}
	}
	return numbers
}
