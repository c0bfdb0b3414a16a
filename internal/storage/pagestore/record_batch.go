package pagestore

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	// uncachedGapBytes is the most that one read skips between two records. A device transfers about this
	// much in the time that it needs for another request (journal/disk-reads.md).
	uncachedGapBytes = 16 << 10
	// cachedGapBytes replaces it for records that the kernel probably has. It spans no further kernel page.
	cachedGapBytes = 4<<10 - 1
	// maxExtentBytes bounds the time for which one read occupies the device.
	maxExtentBytes = 256 << 10
	// minDeviceReadTime separates a read of one record from the kernel's cache and from the device.
	minDeviceReadTime = 30 * time.Microsecond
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
	contents []byte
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

// readExtents reads the records. Prefetching costs a system call for each extent, so it starts only
// once a read has waited for the device.
func (b *recordBatch) readExtents() {
	buffer := extentBufferPool.Get().(*[maxExtentBytes]byte)
	defer extentBufferPool.Put(buffer)
	unread, isPrefetched := b.records, false
	for position, next := range b.extents {
		startTime := timeutil.ReadMonotonicClock()
		_, err := next.segment.file.ReadAt(buffer[:next.end-next.start], next.start)
		if !isPrefetched && timeutil.ReadMonotonicClock()-startTime >= minDeviceReadTime {
			isPrefetched = true
			prefetchExtents(b.extents[position+1:])
		}
		for ; len(unread) > 0 && (unread[0].content != nil || next.contains(unread[0].entry)); unread = unread[1:] {
			if err == nil && unread[0].content == nil {
				contentOffset := len(b.contents)
				b.contents = append(b.contents, buffer[unread[0].offset()-next.start:][:unread[0].length()]...)
				unread[0].content = slices.Clip(b.contents[contentOffset:])
			}
		}
	}
}

func prefetchExtents(extents []extent) {
	for _, next := range extents {
		next.prefetch()
	}
}

// findRecord returns the unverified record of stored, or nil.
func (b *recordBatch) findRecord(stored entry) []byte {
	index, found := slices.BinarySearchFunc(b.records, stored.position(), func(record batchRecord, position uint64) int {
		return cmp.Compare(record.position(), position)
	})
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
	b.fullRecords.mergeExtents(source, maxGapBytes)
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
