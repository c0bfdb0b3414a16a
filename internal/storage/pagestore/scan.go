package pagestore

const (
	// regionPages is the unit of read-ahead. It divides GroupSize.
	regionPages = 64
	// missesPerScannedRegion is the number of recent misses in one region that reveals a scan. Balancing
	// a b-tree reads three adjacent pages.
	missesPerScannedRegion = 6
	trackedRegionCount     = 64
)

// trackedRegion counts the misses in regionPages consecutive pages.
type trackedRegion struct {
	firstKey  pageKey
	missCount int
	// precedingPageCount is the size of the adjacent regions that were scanned before this one.
	precedingPageCount int
	// hasWaited says that a read of this region, or of those preceding regions, reached the device.
	hasWaited bool
}

// scanDetector finds ascending runs among the misses of all readers. Random misses replace each other's
// regions before a count can grow. Its user holds Store.mutex.
type scanDetector [trackedRegionCount]trackedRegion

func (d *scanDetector) trackRegion(key pageKey) *trackedRegion {
	region := &d[key/regionPages%trackedRegionCount]
	if firstKey := key - key%regionPages; region.firstKey != firstKey {
		*region = trackedRegion{firstKey: firstKey}
	}
	return region
}

// recordMiss returns the length of the scan to which key belongs, and whether to read ahead now.
func (d *scanDetector) recordMiss(key pageKey, hasWaited bool) (scannedPageCount int, shouldReadAhead bool) {
	region := d.trackRegion(key)
	region.missCount++
	region.hasWaited = region.hasWaited || hasWaited
	if region.missCount != missesPerScannedRegion {
		return region.precedingPageCount, false
	}
	next := d.trackRegion(key + regionPages)
	next.precedingPageCount, next.hasWaited = region.precedingPageCount+regionPages, region.hasWaited
	return region.precedingPageCount, region.hasWaited
}

// readAhead prefetches the region after that of key and, at the start of a scan, that of key too.
func (s *Store) readAhead(source *table, key pageKey, isStartOfScan bool) {
	if isStartOfScan {
		s.prefetchRegion(source, key)
	}
	s.prefetchRegion(source, key+regionPages)
}

func (s *Store) prefetchRegion(source *table, key pageKey) {
	number := uint32(key)
	entries, err := s.readLeaf(source, Group{Space(key >> 32), number - number%GroupSize, GroupSize})
	if err == nil { // The scan reports an error when it needs the page.
		source.prefetchBlocks(entries[number%GroupSize-number%regionPages:][:regionPages])
	}
}
