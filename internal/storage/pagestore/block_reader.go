package pagestore

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/patch"
)

// blockReader reads and verifies stored blocks, without the cache. It is not safe for concurrent use.
type blockReader struct {
	// The fields of this group describe the last block, if it was read without an error.
	record    []byte
	header    deltaHeader
	baseBlock [PageSize]byte // Set only for a delta.

	batch                          *blockBatch // Records that were read in advance, or nil.
	recordBuffer, baseRecordBuffer [PageSize]byte
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

func openBlockReader() *blockReader { return blockReaderPool.Get().(*blockReader) }

func (r *blockReader) release() {
	if r.batch != nil {
		blockBatchPool.Put(r.batch)
		r.batch = nil
	}
	blockReaderPool.Put(r)
}

// readBlock is blockReader.readBlock with a pooled reader.
func (t *table) readBlock(stored entry, destination []byte) error {
	reader := openBlockReader()
	defer reader.release()
	return reader.readBlock(t, stored, destination)
}

// readBlock fills destination with the verified block of stored. An empty entry reads as zeros.
func (r *blockReader) readBlock(source *table, stored entry, destination []byte) (err error) {
	r.header = deltaHeader{}
	if stored.isEmpty() {
		clear(destination)
		return nil
	}
	if r.record, err = r.readRecord(source, stored, r.recordBuffer[:]); err != nil {
		return err
	}
	if stored.isDelta() {
		return r.applyDelta(source, stored, destination)
	}
	return wrapCorruption(stored, decodeRecord(r.record, stored.hash, destination))
}

func (r *blockReader) applyDelta(source *table, stored entry, destination []byte) error {
	header, steps, err := decodeDelta(r.record)
	if err != nil {
		return wrapCorruption(stored, err)
	}
	baseRecord, err := r.readRecord(source, header.base, r.baseRecordBuffer[:])
	if err != nil {
		return err
	}
	if err := decodeRecord(baseRecord, header.base.hash, r.baseBlock[:]); err != nil {
		return wrapCorruption(header.base, err)
	}
	if err = patch.Apply(r.baseBlock[:], steps, destination); err == nil {
		err = verifyHash(destination, stored.hash)
	}
	r.header = header
	return wrapCorruption(stored, err)
}

// readRecord returns the unverified record of stored, in buffer unless r.batch has it.
func (r *blockReader) readRecord(source *table, stored entry, buffer []byte) ([]byte, error) {
	if record := r.batch.findRecord(stored); record != nil {
		return record, nil
	}
	if record, found := source.deltas.appendRecord(buffer[:0], stored); found {
		return record, nil
	}
	usage, found := source.usage[stored.segmentID()]
	if !found {
		return nil, fmt.Errorf("%w: entry refers to unlisted segment %d", ErrCorrupt, stored.segmentID())
	}
	record := buffer[:stored.length()]
	if !usage.segment.usesDirectReads.Load() && filesystem.ReadCached(usage.segment.file, record, stored.offset()) {
		return record, nil
	}
	usage.segment.uncachedReadCount.Add(1)
	_, err := usage.segment.file.ReadAt(record, stored.offset())
	if errors.Is(err, io.EOF) {
		err = wrapCorruption(stored, err)
	}
	return record, err
}

// wrapCorruption returns an error that wraps ErrCorrupt and locates stored, or nil if cause is nil.
func wrapCorruption(stored entry, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: segment %d, offset %d: %s", ErrCorrupt, stored.segmentID(), stored.offset(), cause.Error())
}
