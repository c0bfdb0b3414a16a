package pagestore

import "quorate/internal/platform/codec"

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

// advancePast returns the header of the delta that replaces stored, whose header is h.
func (h deltaHeader) advancePast(stored entry) deltaHeader {
	return deltaHeader{h.base, h.precedingBytes + int(stored.length())}
}

// getMaxLength returns the length above which a full record is cheaper than a delta with h. Each delta
// repeats all changes since the base, so the base is replaced before its deltas together cost more than
// it does, counting this delta and the next (journal/decisions/delta-records.md).
func (h deltaHeader) getMaxLength() int { return (int(h.base.length()) - h.precedingBytes) / 2 }

var zeroBlockHash = hashBlock(make([]byte, PageSize))

// isErasedDelta reports whether e is a block of zeros whose base is its deleted content. Only releases before
// 0.5.0 wrote such records.
func (e entry) isErasedDelta() bool { return e.hash == zeroBlockHash && e.isDelta() }
