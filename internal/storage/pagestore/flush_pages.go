package pagestore

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	flushBatchPages = 256
	// A flush encodes on one goroutine, which leaves the other cores to requests. Once it is urgent or
	// has run for serialFlushDuration beyond Options.CheckpointSpread, it uses flushWorkerCount.
	serialFlushDuration = time.Second
	flushWorkerCount    = 8
)

// flushPages writes pages, which ascend by key, and returns the length of their records.
func (s *Store) flushPages(tableEditor *editor, version *Version, pages []dirtyPage) (flushedBytes int64, err error) {
	s.deltas.adaptToSize(version.pageCounts)
	s.throttle.beginFlush(s.cache)
	defer s.throttle.endFlush()
	startTime, workerCount, flushedCount := time.Now(), 1, 0
	encoded := s.encodedPages[:]
	for batch := range slices.Chunk(pages, flushBatchPages) {
		s.throttle.reportProgress(flushedCount, len(pages))
		batchStartTime := time.Now()
		if s.isUrgent() || batchStartTime.Sub(startTime) > s.options.CheckpointSpread+serialFlushDuration {
			workerCount = flushWorkerCount
		}
		if err := tableEditor.encodePagesInParallel(version, batch, encoded, workerCount); err != nil {
			return 0, err
		}
		storedBytes, err := tableEditor.storePages(batch, encoded)
		if err != nil {
			return 0, err
		}
		flushedBytes += storedBytes
		flushedCount += len(batch)
		if workerCount == 1 && !s.cache.hasBacklogBeyond(pressureSixteenths) {
			dueTime := startTime.Add(s.options.CheckpointSpread / time.Duration(len(pages)) * time.Duration(flushedCount))
			time.Sleep(min(time.Since(batchStartTime), time.Until(dueTime)))
		}
	}
	s.counters.flushedPages.Add(int64(flushedCount))
	return flushedBytes, nil
}

// storePages appends the records of pages and returns their length.
func (e *editor) storePages(pages []dirtyPage, encoded []encodedBlock) (storedBytes int64, err error) {
	for position, page := range pages {
		if _, err := e.storeEncodedBlock(0, page.key, &encoded[position]); err != nil {
			return 0, err
		}
		storedBytes += int64(len(encoded[position].record))
	}
	return storedBytes, nil
}

// encodePagesInParallel divides pages among workerCount goroutines, of which the caller's is one.
func (e *editor) encodePagesInParallel(version *Version, pages []dirtyPage, results []encodedBlock, workerCount int) error {
	var workers errgroup.Group
	share := (len(pages) + workerCount - 1) / workerCount
	for first := share; first < len(pages); first += share {
		workers.Go(func() error {
			return e.encodePages(version, pages[first:min(first+share, len(pages))], results[first:])
		})
	}
	return cmp.Or(e.encodePages(version, pages[:share], results), workers.Wait())
}

// encodePages encodes each of pages against its record in the base of version, from which e derives.
func (e *editor) encodePages(version *Version, pages []dirtyPage, results []encodedBlock) (err error) {
	var uncachedPositions []int
	var previousEntries []entry // One for each of uncachedPositions.
	var work yielder
	for position, page := range pages {
		work.countPage()
		var previous entry
		if page.key.isWithin(version.baseLimits) {
			if previous, err = e.store.findEntry(version.base, page.key, 0); err != nil {
				return err
			}
		}
		takeSuperseded := func(block []byte) bool { return e.store.takeSupersededPage(page.key, version.base.sequence, block) }
		if !e.encodeFromCache(takeSuperseded, &e.store.deltas, previous, e.store.cache.getBuffer(page.index), &results[position]) {
			uncachedPositions, previousEntries = append(uncachedPositions, position), append(previousEntries, previous)
		}
	}
	reader := version.base.openBatchReader(previousEntries, cachedGapBytes)
	defer reader.release()
	for index, position := range uncachedPositions {
		work.countPage()
		e.encodeBlock(reader, &e.store.deltas, previousEntries[index], e.store.cache.getBuffer(pages[position].index), &results[position])
	}
	return nil
}
