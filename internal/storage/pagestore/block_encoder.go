package pagestore

import (
	"bytes"
	"sync"

	"quorate/internal/storage/patch"
)

// encodedBlock is a record that is ready to replace previous.
type encodedBlock struct {
	previous storedBlock
	hash     Hash
	record   []byte
	base     entry // Empty unless record is a delta.
}

// blockEncoder chooses between a delta and a full record. It is not safe for concurrent use.
type blockEncoder struct {
	previousBlock [PageSize]byte
	patches       patch.Encoder
	records       recordEncoder

	// Only encodeFromCache uses these.
	previousRecord []byte
	stepBuffer     [PageSize]byte
	composer       patch.Composer
}

var blockEncoderPool = sync.Pool{New: func() any { return new(blockEncoder) }}

// encodeBlock sets result to the record of block, whose entry in e.result is previous, and reuses the
// memory of result.record. A delta must fit in deltas, unless that is nil. Calls may run concurrently while
// e does not change.
func (e *editor) encodeBlock(reader *blockReader, deltas *deltaCache, previous entry, block []byte, result *encodedBlock) {
	encoder := blockEncoderPool.Get().(*blockEncoder)
	defer blockEncoderPool.Put(encoder)
	*result = encodedBlock{previous: storedBlock{entry: previous}, hash: hashBlock(block), record: result.record[:0]}
	var header deltaHeader
	var delta, baseBlock []byte
	// An unreadable block is no error, so that it can be overwritten: see findRecords.
	if !previous.isEmpty() && reader.readBlock(e.result, previous, encoder.previousBlock[:]) == nil {
		result.previous.base = reader.header.base
		header, baseBlock = encoder.getNextHeader(reader, previous)
		delta = encoder.patches.Append(header.appendTo(result.record), baseBlock, block, header.getMaxLength())
	}
	e.chooseRecord(encoder, deltas, header, delta, block, result)
}

// chooseRecord completes result with delta, which starts with header and may be nil, or else with a full
// record of block.
func (e *editor) chooseRecord(encoder *blockEncoder, deltas *deltaCache, header deltaHeader, delta, block []byte, result *encodedBlock) {
	if delta != nil && len(delta) <= header.getMaxLength() && !e.victims[header.base.segmentID()] &&
		!isMostlyErased(block, header.base) && deltas.hasRoom(result.hash, len(delta)) {
		result.record, result.base = delta, header.base
		return
	}
	encoder.records.useZstd = e.store.options.UseZstd
	result.record = append(result.record, encoder.records.encodeRecord(block)...)
}

// isMostlyErased reports whether block holds so much less than base that a delta would keep deleted content live.
func isMostlyErased(block []byte, base entry) bool {
	return 2*int64(len(block)-bytes.Count(block, []byte{0})) < base.length()
}

// getNextHeader returns the header and the base block for a delta that replaces previous, which
// reader has just read.
func (e *blockEncoder) getNextHeader(reader *blockReader, previous entry) (deltaHeader, []byte) {
	if !previous.isDelta() {
		return deltaHeader{base: previous}, e.previousBlock[:]
	}
	return reader.header.advancePast(previous), reader.baseBlock[:]
}

// storeEncodedBlock appends encoded and makes it the target of the entry for key in the node of level.
func (e *editor) storeEncodedBlock(level int, key pageKey, encoded *encodedBlock) (entry, error) {
	stored, err := e.store.segments.appendRecord(e.ctx, encoded.hash, encoded.record)
	if err != nil {
		return entry{}, err
	}
	if !encoded.base.isEmpty() {
		stored.location |= deltaFlag
	}
	e.store.deltas.removeRecord(encoded.previous.entry)
	e.store.deltas.addRecord(stored, encoded.record)
	return stored, e.replaceEntry(level, key, encoded.previous, storedBlock{stored, encoded.base})
}

// storeBlock encodes and stores block, which replaces previous.
func (e *editor) storeBlock(level int, key pageKey, previous entry, block []byte) (entry, error) {
	copyNode := func(node []byte) bool { return level > 0 && e.store.cache.copyBlock(previous.nodeKey(), 0, 0, node) }
	if !e.encodeFromCache(copyNode, nil, previous, block, &e.encoded) {
		if err := e.store.segments.makeReadable(e.ctx, previous); err != nil {
			return entry{}, err
		}
		e.encodeBlock(&e.reader, nil, previous, block, &e.encoded)
	}
	return e.storeEncodedBlock(level, key, &e.encoded)
}

// findRecords returns stored with its base. The base of an unreadable delta is unknown. If that delta
// is replaced, its base counts as live until the next import, which only retains one segment.
func (e *editor) findRecords(stored entry) (storedBlock, error) {
	records := storedBlock{entry: stored}
	if !stored.isDelta() {
		return records, nil
	}
	reader, block := &e.reader, blockPool.Get().(*[PageSize]byte)
	defer blockPool.Put(block)
	err := e.store.segments.makeReadable(e.ctx, stored)
	if err == nil && reader.readBlock(e.result, stored, block[:]) == nil {
		records.base = reader.header.base
	}
	return records, err
}
