package pagestore

import (
	"cmp"
	"os"
	"slices"
	"time"

	"quorate/internal/storage/filesystem"
)

const (
	// importWriterCount is the number of an import's writes in the device's queue, each of importStepBytes.
	importWriterCount = 4
	importStepBytes   = 1 << 20
	// An import of fewer than minParallelImportPages has one writer, and so adds only one partial segment.
	minParallelImportPages = 16 * GroupSize
)

// importWriter appends an import's records to segments of its own, in aligned steps. It is not safe for
// concurrent use.
type importWriter struct {
	owner   *Import
	segment *segment // It is nil before the first record.
	// direct is the descriptor of segment that bypasses the kernel's cache, or nil.
	direct              *os.File
	bypassesKernelCache bool
	buffer              []byte // Records that follow the end of segment.
	isSynced            bool
}

// deviceQueueLimit admits one write-back of writeStepBytes at a time until endTime.
type deviceQueueLimit struct {
	endTime time.Time
	permit  chan struct{}
}

// LimitDeviceQueue keeps as little in the device's queue as a checkpoint does, for duration. That spares the syncs of
// a log on the same device, and lowers the rate on a device with a high latency. It does not apply to an import that
// exceeds the kernel's cache.
func (i *Import) LimitDeviceQueue(duration time.Duration) {
	i.queueLimit.Store(&deviceQueueLimit{endTime: time.Now().Add(duration), permit: make(chan struct{}, 1)})
}

func (i *Import) openWriters() {
	writerCount := importWriterCount
	if i.description.PageCounts.Sum() < minParallelImportPages {
		writerCount = 1
	}
	bypassesKernelCache := !i.store.FitsKernelCache(i.description.PageCounts) // Its pages would only displace each other.
	i.idleWriters = make(chan *importWriter, writerCount)
	for range writerCount {
		writer := &importWriter{owner: i, isSynced: true, bypassesKernelCache: bypassesKernelCache}
		i.writers = append(i.writers, writer)
		i.idleWriters <- writer
	}
}

// flushWriters makes the stored groups readable. No StoreGroup may be running.
func (i *Import) flushWriters() error { return i.visitWriters((*importWriter).flushBuffer) }

// syncWriters makes the stored groups durable, apart from their directory entries. No StoreGroup may be running.
func (i *Import) syncWriters() error { return i.visitWriters((*importWriter).syncSegment) }

func (i *Import) visitWriters(visit func(*importWriter) error) error {
	err := i.recordFailure(nil)
	for _, writer := range i.writers {
		if err == nil {
			err = i.recordFailure(visit(writer))
		}
	}
	return err
}

func (i *Import) closeWriters() {
	for _, writer := range i.writers {
		writer.closeDirectDescriptor()
	}
}

func (w *importWriter) closeDirectDescriptor() {
	if w.direct != nil {
		_ = w.direct.Close() // It buffers nothing, and SyncData reports a failed write.
		w.direct = nil
	}
}

// appendRecord buffers record. It can be read after the next flushBuffer.
func (w *importWriter) appendRecord(hash Hash, record []byte) (entry, error) {
	if w.segment == nil || w.segment.size+int64(len(w.buffer)+len(record)) > w.owner.store.options.SegmentBytes {
		if err := w.startSegment(); err != nil {
			return entry{}, err
		}
	}
	stored := makeEntry(hash, w.segment.id, w.segment.size+int64(len(w.buffer)), len(record))
	if w.buffer = append(w.buffer, record...); len(w.buffer) >= importStepBytes {
		return stored, w.writePrefix(importStepBytes)
	}
	return stored, nil
}

// appendLeaf appends a table node of level 0, unless it is empty, and caches it for the next pass.
func (w *importWriter) appendLeaf(leaf *[PageSize]byte) (entry, error) {
	if *leaf == [PageSize]byte{} {
		return entry{}, nil
	}
	encoder := blockEncoderPool.Get().(*blockEncoder)
	defer blockEncoderPool.Put(encoder)
	encoder.records.useZstd = false
	stored, err := w.appendRecord(hashBlock(leaf[:]), encoder.records.encodeRecord(leaf[:]))
	if err == nil {
		w.owner.store.cacheNode(stored, leaf[:])
	}
	return stored, err
}

func (w *importWriter) startSegment() (err error) {
	if err := w.syncSegment(); err != nil {
		return err
	}
	w.closeDirectDescriptor()
	w.owner.mutex.Lock()
	w.segment, err = w.owner.store.segments.createSegment()
	w.owner.mutex.Unlock()
	if err == nil && w.bypassesKernelCache {
		w.direct = filesystem.OpenDirectWriter(w.segment.file)
	}
	if w.buffer == nil {
		w.buffer = filesystem.MakeAlignedBuffer(importStepBytes + PageSize)
	}
	return err
}

// writePrefix writes byteCount bytes of the buffer and waits until the device has received them.
func (w *importWriter) writePrefix(byteCount int) error {
	var writeErr, writeBackErr error
	if w.direct != nil {
		_, writeErr = w.direct.WriteAt(w.buffer[:byteCount], w.segment.size)
	} else {
		writeErr, writeBackErr = w.writeThroughKernelCache(w.buffer[:byteCount])
	}
	if err := w.classifyErrors(writeErr, writeBackErr); err != nil {
		return err
	}
	w.segment.size, w.isSynced = w.segment.size+int64(byteCount), false
	w.buffer = w.buffer[:copy(w.buffer, w.buffer[byteCount:])]
	w.owner.store.counters.diskBytes.Add(int64(byteCount))
	w.owner.store.counters.writtenBytes.Add(int64(byteCount))
	return nil
}

// writeThroughKernelCache appends content to the file of w.segment, within any limit of Import.LimitDeviceQueue.
func (w *importWriter) writeThroughKernelCache(content []byte) (writeErr, writeBackErr error) {
	file, offset, stepBytes := w.segment.file, w.segment.size, len(content)
	limit := w.owner.queueLimit.Load()
	isLimited := limit != nil && time.Now().Before(limit.endTime)
	if isLimited {
		stepBytes = writeStepBytes
	}
	for step := range slices.Chunk(content, stepBytes) {
		if _, err := file.WriteAt(step, offset); err != nil {
			return err, nil
		}
		if isLimited {
			limit.permit <- struct{}{}
		}
		err := file.WriteBack(offset, int64(len(step)))
		if isLimited {
			<-limit.permit
		}
		if err != nil {
			return nil, err
		}
		offset += int64(len(step))
	}
	return nil, nil
}

// flushBuffer writes the buffer, with the padding that a direct write needs.
func (w *importWriter) flushBuffer() error {
	if len(w.buffer) == 0 {
		return nil
	}
	if w.direct != nil {
		w.buffer = append(w.buffer, make([]byte, -len(w.buffer)&(filesystem.DirectAlignment-1))...)
	}
	return w.writePrefix(len(w.buffer))
}

func (w *importWriter) syncSegment() error {
	if err := w.flushBuffer(); err != nil || w.isSynced {
		return err
	}
	w.isSynced = true
	return w.classifyErrors(nil, w.segment.file.SyncData())
}

// classifyErrors passes the results of calls that ran without Import.mutex to segmentSet.runAllocation and runWrite.
func (w *importWriter) classifyErrors(allocationErr, writeErr error) error {
	w.owner.mutex.Lock()
	defer w.owner.mutex.Unlock()
	segments := w.owner.store.segments
	return cmp.Or(segments.runAllocation(func() error { return allocationErr }), segments.runWrite(func() error { return writeErr }))
}
