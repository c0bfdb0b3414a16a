package pagestore

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/filesystem"
)

const (
	// uncachedGapBytes is the most that one read skips between two records. A device transfers about this
	// much in the time that it needs for another request (journal/decisions/disk-reads.md).
	uncachedGapBytes = 16 << 10
	// cachedGapBytes replaces it for records that the kernel probably has. It spans no further kernel page.
	cachedGapBytes = 4<<10 - 1
	// maxExtentBytes bounds the time for which one read occupies the device.
	maxExtentBytes = filesystem.MaxRangeBytes
	// minDeviceReadTime separates a read of one record from the kernel's cache and from the device.
	minDeviceReadTime = 30 * time.Microsecond
	// maxCachedExtentTime does the same for each extent of a batch.
	maxCachedExtentTime = 8 * time.Microsecond
)

// extent is a range of one segment that covers one or more records.
type extent struct {
	segment    *segment
	start, end int64
}

func (x extent) prefetch() { x.segment.file.Prefetch(x.start, x.end-x.start) }

func (x extent) contains(stored entry) bool {
	return stored.segmentID() == x.segment.id && stored.offset() >= x.start && stored.offset()+stored.length() <= x.end
}

// batchRecord is a record of a recordBatch. content is nil unless it has been read.
type batchRecord struct {
	entry
	content []byte
}

// recordBatch reads many records with few requests, which the device serves concurrently. It ignores
// errors: a blockReader reads each record that the batch lacks. It is not safe for concurrent use.
type recordBatch struct {
	records  []batchRecord // In the order of their positions, after mergeExtents.
	extents  []extent
	ranges   []filesystem.Range
	contents []byte
	// hasWaited says that readExtents probably reached the device.
	hasWaited bool
}

var extentBufferPool = sync.Pool{New: func() any { return new([maxExtentBytes]byte) }}

func (b *recordBatch) reset() {
	b.records, b.extents, b.contents = b.records[:0], b.extents[:0], b.contents[:0]
}

func (b *recordBatch) addRecord(stored entry) {
	b.records = append(b.records, batchRecord{entry: stored})
}

// mergeExtents takes the records that the delta cache has, and covers the others with extents of the
// segments of source.
func (b *recordBatch) mergeExtents(source *table, maxGapBytes int64) {
	b.records = slices.DeleteFunc(b.records, func(record batchRecord) bool { return source.usage[record.segmentID()].segment == nil })
	slices.SortFunc(b.records, func(left, right batchRecord) int { return cmp.Compare(left.position(), right.position()) })
	for index, record := range b.records {
		if contents, found := source.deltas.appendRecord(b.contents, record.entry); found {
			b.records[index].content, b.contents = slices.Clip(contents[len(b.contents):]), contents
			continue
		}
		start, end := record.offset(), record.offset()+record.length()
		if count := len(b.extents); count > 0 {
			last := &b.extents[count-1]
			if last.segment.id == record.segmentID() && start-last.end <= maxGapBytes && end-last.start <= maxExtentBytes {
				last.end = max(last.end, end)
				continue
			}
		}
		b.extents = append(b.extents, extent{source.usage[record.segmentID()].segment, start, end})
	}
}

// readExtents reads the records. It submits many extents before it waits for any.
func (b *recordBatch) readExtents() {
	startTime, remaining := timeutil.ReadMonotonicClock(), b.extents
	if len(remaining) > 0 && remaining[0].segment.usesDirectReads.Load() {
		b.ranges = b.ranges[:0]
		for _, next := range b.extents {
			b.ranges = append(b.ranges, filesystem.Range{File: next.segment.file, Start: next.start, End: next.end})
		}
		remaining = remaining[filesystem.ReadDirect(b.ranges, func(index int, content []byte) { b.copyRecords(b.extents[index], content) }):]
	}
	if len(remaining) > 1 {
		prefetchExtents(remaining)
	}
	for _, next := range remaining {
		b.readExtent(next)
	}
	b.hasWaited = timeutil.ReadMonotonicClock()-startTime >= minDeviceReadTime+time.Duration(len(b.extents))*maxCachedExtentTime
}

func (b *recordBatch) readExtent(source extent) {
	buffer := extentBufferPool.Get().(*[maxExtentBytes]byte)
	defer extentBufferPool.Put(buffer)
	if _, err := source.segment.file.ReadAt(buffer[:source.end-source.start], source.start); err == nil {
		b.copyRecords(source, buffer[:])
	}
}

// copyRecords takes the records in source from content.
func (b *recordBatch) copyRecords(source extent, content []byte) {
	index, _ := b.findPosition(makeEntry(0, source.segment.id, source.start, 1).position())
	for ; index < len(b.records) && source.contains(b.records[index].entry); index++ {
		if record := &b.records[index]; record.content == nil {
			contentOffset := len(b.contents)
			b.contents = append(b.contents, content[record.offset()-source.start:][:record.length()]...)
			record.content = slices.Clip(b.contents[contentOffset:])
		}
	}
}

func (b *recordBatch) findPosition(position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(b.records, position, func(record batchRecord, position uint64) int {
		return cmp.Compare(record.position(), position)
	})
}

func prefetchExtents(extents []extent) {
	for _, next := range extents {
		next.prefetch()
	}
}

// findRecord returns the unverified record of stored, or nil.
func (b *recordBatch) findRecord(stored entry) []byte {
	index, found := b.findPosition(stored.position())
	if !found || b.records[index].entry != stored {
		return nil
	}
	return b.records[index].content
}

// blockBatch holds the records of many blocks. It reads the deltas first, because they name their bases.
type blockBatch struct{ deltas, fullRecords recordBatch }

var blockBatchPool = sync.Pool{New: func() any { return new(blockBatch) }}

// planReads reads the deltas among blocks, and lists the extents of the full records that blocks need.
func (b *blockBatch) planReads(source *table, blocks []entry, maxGapBytes int64) {
	b.listRecords(source, blocks, maxGapBytes)
	b.fullRecords.mergeExtents(source, maxGapBytes)
}

// listRecords reads the deltas among blocks, and adds the full records that blocks need to b.fullRecords.
func (b *blockBatch) listRecords(source *table, blocks []entry, maxGapBytes int64) {
	b.deltas.reset()
	b.fullRecords.reset()
	for _, stored := range blocks {
		if stored.isDelta() {
			b.deltas.addRecord(stored)
		} else if !stored.isEmpty() {
			b.fullRecords.addRecord(stored)
		}
	}
	b.deltas.mergeExtents(source, maxGapBytes)
	b.deltas.readExtents()
	for _, delta := range b.deltas.records {
		if header, _, err := decodeDelta(delta.content); err == nil {
			b.fullRecords.addRecord(header.base)
		}
	}
}

// findRecord returns the unverified record of stored, or nil. b may be nil.
func (b *blockBatch) findRecord(stored entry) []byte {
	switch {
	case b == nil:
		return nil
	case stored.isDelta():
		return b.deltas.findRecord(stored)
	}
	return b.fullRecords.findRecord(stored)
}

// openBatchReader returns a reader that already has the records of blocks. The caller must release it.
func (t *table) openBatchReader(blocks []entry, maxGapBytes int64) *blockReader {
	reader := openBlockReader()
	reader.batch = blockBatchPool.Get().(*blockBatch)
	reader.batch.planReads(t, blocks, maxGapBytes)
	reader.batch.fullRecords.readExtents()
	return reader
}

// prefetchBlocks starts to load the records of blocks into the kernel's cache.
func (t *table) prefetchBlocks(blocks []entry) {
	batch := blockBatchPool.Get().(*blockBatch)
	defer blockBatchPool.Put(batch)
	batch.planReads(t, blocks, uncachedGapBytes)
	prefetchExtents(batch.fullRecords.extents)
}
