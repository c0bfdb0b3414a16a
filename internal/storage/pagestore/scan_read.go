package pagestore

// ScanPages copies pages to consecutive parts of destination, for a reader of about totalPageCount pages. It reads the
// uncached ones with merged requests. If they would displace a large part of the cache, they do not enter it.
func (v *Version) ScanPages(pages []PageID, destination []byte, totalPageCount int) error {
	var missed []int
	for index, page := range pages {
		if !v.ReadCachedPage(page, destination[index*PageSize:][:PageSize]) {
			missed = append(missed, index)
		}
	}
	if cache := v.store.cache; missed != nil && cache.isFull() && totalPageCount > cache.getFrameLimit(scannedSixteenths) {
		missed = v.readAroundCache(pages, missed, destination)
	} else if len(missed) > 1 {
		v.LoadPages(pages)
	}
	for _, index := range missed {
		if err := v.ReadPage(pages[index].Space, pages[index].Number, destination[index*PageSize:][:PageSize]); err != nil {
			return err
		}
	}
	return nil
}

// readAroundCache reads the pages with the given indexes from the base. It returns the indexes that it leaves to
// ReadPage: those of pages that are cached after all, truncated or damaged.
func (v *Version) readAroundCache(pages []PageID, indexes []int, destination []byte) (remaining []int) {
	s := v.store
	var stored []int
	s.mutex.Lock()
	for _, index := range indexes { // Only under the mutex is a miss definite.
		if key := makePageKey(pages[index].Space, pages[index].Number); s.cache.findFrame(key, v.sequence).index == 0 && key.isWithin(v.baseLimits) {
			stored = append(stored, index)
		} else {
			remaining = append(remaining, index)
		}
	}
	base := v.base
	base.pinCount++
	s.mutex.Unlock()
	defer s.unpinTable(base)

	entries := make([]entry, len(stored))
	for position, index := range stored {
		var err error
		if entries[position], err = s.findEntry(base, makePageKey(pages[index].Space, pages[index].Number), 0); err != nil {
			return indexes
		}
	}
	reader := base.openBatchReader(entries, uncachedGapBytes)
	defer reader.release()
	for position, index := range stored {
		if reader.readBlock(base, entries[position], destination[index*PageSize:][:PageSize]) != nil {
			remaining = append(remaining, index)
		}
	}
	s.counters.pageMisses.Add(int64(len(stored)))
	return remaining
}

// PrefetchPages starts to load the uncached ones of pages into the kernel's cache, with merged requests.
func (v *Version) PrefetchPages(pages []PageID) {
	s := v.store
	var keys []pageKey
	for _, page := range pages {
		if key := makePageKey(page.Space, page.Number); key.isWithin(v.pageCounts) && s.cache.findFrame(key, v.sequence).index == 0 {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return
	}
	s.mutex.Lock()
	base := v.base
	base.pinCount++
	s.mutex.Unlock()
	defer s.unpinTable(base)
	entries := make([]entry, len(keys))
	for position, key := range keys {
		entries[position], _ = s.findEntry(base, key, 0) // The read that needs the page reports an error.
	}
	base.prefetchBlocks(entries)
}
