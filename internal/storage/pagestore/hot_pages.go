package pagestore

import (
	"context"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/scheduler"
)

const (
	// LoadHotPages runs hotLoaderCount calls of LoadPages at once, each for hotBatchPages.
	hotLoaderCount, hotBatchPages = 2, 64
	// It fills at most this many sixteenths of the cache.
	hotSixteenths = 8
)

// PageBitmap has a bit for each page of each space, from the lowest bit of the first byte. Missing bytes are 0.
type PageBitmap [SpaceCount][]byte

// FitsKernelCache reports whether the kernel could cache pageCounts pages, once the store's own cache has filled. A
// miss in the store's cache is then cheap.
func (s *Store) FitsKernelCache(pageCounts PageCounts) bool {
	totalBytes := pageCounts.Sum() * PageSize
	untouchedBytes := s.options.CacheBytes - int64(s.cache.touchedCount.Load())*PageSize
	return s.options.GetKernelCacheBytes == nil || totalBytes+min(totalBytes, untouchedBytes) <= s.options.GetKernelCacheBytes()
}

// ListHotPages returns the cached pages that have been read again since they entered the cache, or since the eviction
// last passed them. It takes no lock, and the result is approximate.
func (s *Store) ListHotPages() (hot PageBitmap) {
	const framesPerYield = 8192
	pageCounts := s.latest.Load().pageCounts
	for space, pageCount := range pageCounts {
		hot[space] = make([]byte, (int64(pageCount)+7)/8)
	}
	for index := range s.cache.touchedCount.Load() {
		candidate := &s.cache.frames[index+1]
		if key := pageKey(candidate.key.Load()); candidate.referenced.Load() && key < endPageKey && key.isWithin(pageCounts) {
			hot[key>>32][uint32(key)/8] |= 1 << (key % 8)
		}
		if index%framesPerYield == 0 {
			scheduler.YieldProcessor()
		}
	}
	return hot
}

// LoadHotPages brings pages of the latest versions into the cache, until ctx ends, and returns how many it requested.
func (s *Store) LoadHotPages(ctx context.Context, hot PageBitmap) (requestedCount int) {
	var loaders errgroup.Group
	loaders.SetLimit(hotLoaderCount)
	var batch []PageID
	loadBatch := func() {
		pages := batch
		batch, requestedCount = nil, requestedCount+len(pages)
		loaders.Go(func() error {
			version := s.Acquire()
			defer version.Release()
			version.LoadPages(pages)
			scheduler.YieldProcessor()
			return nil
		})
	}
	for space, bitmap := range hot {
		for offset := 0; offset < len(bitmap) && requestedCount < s.cache.getFrameLimit(hotSixteenths) && ctx.Err() == nil; offset++ {
			for remaining := bitmap[offset]; remaining != 0; remaining &= remaining - 1 {
				batch = append(batch, PageID{Space(space), uint32(8*offset + bits.TrailingZeros8(remaining))})
			}
			if len(batch) >= hotBatchPages {
				loadBatch()
			}
		}
	}
	loadBatch()
	_ = loaders.Wait() // No loader fails.
	return requestedCount
}
