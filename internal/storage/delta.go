package storage

import (
	"quorate/internal/codec"
)

// deltaHeader starts a delta record, which stores a block as a patch against an earlier full record of
// the same page or table node. The zero value describes a full record.
type deltaHeader struct {
	base entry // Never a delta, so a block takes at most two reads.
	// precedingBytes is the total length of the earlier deltas against base.
	precedingBytes int
}

func (h deltaHeader) appendTo(buffer []byte) []byte {
	var encoded [entrySize]byte
	h.base.encodeTo(encoded[:])
	return codec.AppendUint(append(buffer, encoded[:]...), uint64(h.precedingBytes))
}

func decodeDelta(record []byte) (header deltaHeader, patch []byte, err error) {
	reader := codec.NewReader(record)
	var encoded [entrySize]byte
	copy(encoded[:], reader.ReadFixed(entrySize))
	header = deltaHeader{decodeEntry(encoded[:]), int(readBoundedUint(&reader, "length of preceding deltas", PageSize))}
	return header, record[len(record)-reader.Len():], reader.Err()
}

// getMaxLength returns the length above which a full record is cheaper than a delta with h. Each delta
// repeats all changes since the base, so the base is replaced before its deltas together cost more than
// it does, counting this delta and the next (journal/delta-records.md).
func (h deltaHeader) getMaxLength() int { return (int(h.base.length()) - h.precedingBytes) / 2 }

// storeBlock writes block, as a delta if that is short, and makes it the target of the entry for key
// in the node of level.
func (e *editor) storeBlock(level int, key pageKey, block []byte) (previous, stored entry, err error) {
	if previous, err = e.getEntry(level, key); err != nil {
		return entry{}, entry{}, err
	}
	previousBase, isIntact, err := e.loadBlock(previous)
	if err != nil {
		return entry{}, entry{}, err
	}
	var delta []byte
	var base entry
	if isIntact {
		delta, base = e.encodeDelta(previous, block)
	}
	if delta == nil {
		stored, err = e.store.segments.appendBlock(e.ctx, block)
	} else {
		stored, err = e.store.segments.appendRecord(e.ctx, hashBlock(block), delta)
		stored.location |= deltaFlag
	}
	if err == nil {
		e.replaceEntry(level, key, storedBlock{previous, previousBase}, storedBlock{stored, base})
	}
	return previous, stored, err
}

// encodeDelta returns the delta record for block and its base, or zero values if block needs a full
// record. loadBlock has just read previous.
func (e *editor) encodeDelta(previous entry, block []byte) (record []byte, base entry) {
	header, baseBlock := deltaHeader{base: previous}, e.loadedBlock[:]
	if previous.isDelta() {
		header, baseBlock = e.reader.header, e.reader.baseBlock[:]
		header.precedingBytes += int(previous.length())
	}
	if e.victims[header.base.segmentID()] {
		return nil, entry{}
	}
	record = e.patchEncoder.appendPatch(header.appendTo(e.deltaBuffer[:0]), baseBlock, block, header.getMaxLength())
	if record == nil {
		return nil, entry{}
	}
	return record, header.base
}

// loadBlock reads stored into e.loadedBlock and returns its base, if it is a delta. An unreadable block
// is no error, so that it can be overwritten. Its base is unknown, and therefore counts as live until
// the next import.
func (e *editor) loadBlock(stored entry) (base entry, isIntact bool, err error) {
	if stored.isEmpty() {
		return entry{}, false, nil
	}
	if err := e.store.segments.makeReadable(e.ctx, stored); err != nil {
		return entry{}, false, err
	}
	if isIntact = e.reader.readBlock(e.result, stored, e.loadedBlock[:]) == nil; isIntact {
		base = e.reader.header.base
	}
	return base, isIntact, nil
}

// findRecords returns stored with its base.
func (e *editor) findRecords(stored entry) (records storedBlock, err error) {
	if records.entry = stored; stored.isDelta() {
		records.base, _, err = e.loadBlock(stored)
	}
	return records, err
}
