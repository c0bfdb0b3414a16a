// Package idempotency keeps the results of recent writes by key, in pages of the replicated store.
// docs/internals/storage-format.md describes the pages, and journal/decisions/idempotency-retention.md the design.
package idempotency

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/pagestore"
)

// A record of the key log is the key, the request's hash, a length byte, and then that many bytes of
// results. The length referenceMarker announces an offset and a length in the result log instead. A length
// from numberedLength to numberedReferenceMarker also announces a changeset number after those bytes.
const (
	headerBytes             = 25
	maxInlineResultBytes    = 103
	maxRecordBytes          = headerBytes + maxInlineResultBytes + numberBytes
	numberBytes             = 6
	numberedLength          = 128
	numberedReferenceMarker = 254
	referenceMarker         = 255
	referenceBytes          = 12
)

const (
	// DefaultBlockBytes is persisted and cannot change.
	DefaultBlockBytes = 8 << 20
	// MaxUncommittedKeyCount limits the keys of a Table with DefaultBlockBytes that have not committed.
	// Within it, every record of a block has committed by the time that the next block is full.
	MaxUncommittedKeyCount = (DefaultBlockBytes-headerBytes)/maxRecordBytes - 1
	resultBlockCount       = 9
	// minResultsPerBlock limits the results of one key to that fraction of a block.
	minResultsPerBlock = 8
)

// Key is the hash of an idempotency key.
type Key xxh3.Uint128

// NewKey hashes text.
func NewKey(text string) Key { return Key(xxh3.HashString128(text)) }

// Record is what a Table keeps for one key.
type Record struct {
	RequestHash uint64
	Results     []byte
	// LacksResults says that the results were too large or have been evicted.
	LacksResults bool
	// ChangesetNumber identifies the batch that stored the record, unless it is 0. Release 0.4.0 reads only 0.
	ChangesetNumber uint64
}

// Layout locates and bounds a Table.
type Layout struct {
	Keys, Results Region
	BlockBytes    uint64
	// KeyCount is the number of latest keys that Add retains. It may differ between nodes.
	KeyCount uint64
}

func (l Layout) countIndexedKeys() uint64 { return l.KeyCount + 2*l.BlockBytes/headerBytes }

// CountMemoryBytes returns the memory of a full Table, apart from its cached pages.
func (l Layout) CountMemoryBytes() int64 { return int64(countIndexBytes(l.countIndexedKeys())) }

// Table maps keys to records. Large results have their own log, so that they cannot evict keys: a
// retry without a result is an error, but a retry without a key would run twice. It is not safe for
// concurrent use.
type Table struct {
	pages         *pagestore.Writer
	keyCount      uint64
	keys, results blockLog
	index         hashIndex
	// indexedHead is the offset in keys up to which index holds every live record.
	indexedHead uint64
	record      [maxRecordBytes]byte
}

// NewTable returns a Table that writes to pages. Load must precede any other use.
func NewTable(pages *pagestore.Writer, layout Layout) (*Table, error) {
	index, err := newHashIndex(layout.countIndexedKeys())
	return &Table{
		pages: pages, keyCount: layout.KeyCount, index: index,
		keys:    blockLog{region: layout.Keys, blockBytes: layout.BlockBytes},
		results: blockLog{region: layout.Results, blockBytes: layout.BlockBytes},
	}, err
}

// Close releases the index.
func (t *Table) Close() error { return t.index.unmap() }

// Unload empties the index. It must precede the Load of a version from another store.
func (t *Table) Unload() {
	t.indexedHead = 0
	t.index.removeAll()
}

// Load makes the table describe version, and indexes only the records that it has not seen. Of the
// table's last state and version, one must descend from the other. Find and Add require that the
// writer's pages equal version.
func (t *Table) Load(version pageReader) error {
	previousTail := t.keys.getTail()
	defer func() { t.keys.source, t.results.source = t.pages, t.pages }()
	if err := errors.Join(t.keys.load(version), t.results.load(version)); err != nil {
		return err
	}
	tail, head := t.keys.getTail(), t.keys.getHead()
	if tail < previousTail { // Slots of evicted records may have been reused.
		t.Unload()
	} else if tail > previousTail {
		t.index.pruneOverflow(tail)
	}
	t.indexedHead = min(max(t.indexedHead, tail), head)
	for t.indexedHead < head {
		if err := t.indexNextRecords(tail, head); err != nil {
			return err
		}
	}
	return nil
}

// indexNextRecords reads several records before it inserts them, so that their cache misses overlap.
func (t *Table) indexNextRecords(tail, head uint64) error {
	var keys [16]Key
	var offsets [len(keys)]uint64
	count, offset := 0, t.indexedHead
	for count < len(keys) && offset < head {
		header, found, err := t.readHeader(offset)
		if err != nil {
			return err
		}
		if !found { // The rest of the block is unused.
			offset += t.keys.blockBytes - offset%t.keys.blockBytes
			continue
		}
		if header.key != timeMarkerKey {
			t.index.prefetchBuckets(header.key)
			keys[count], offsets[count] = header.key, offset
			count++
		}
		offset += uint64(headerBytes + header.countBodyBytes())
	}
	for position, key := range keys[:count] {
		t.index.insert(key, tail, offsets[position])
	}
	t.indexedHead = offset
	return nil
}

type recordHeader struct {
	key         Key
	requestHash uint64
	length      byte
}

func (h recordHeader) hasNumber() bool {
	return h.length >= numberedLength && h.length != referenceMarker
}

func (h recordHeader) countBodyBytes() int {
	switch {
	case h.length == referenceMarker:
		return referenceBytes
	case h.length == numberedReferenceMarker:
		return referenceBytes + numberBytes
	case h.hasNumber():
		return int(h.length) - numberedLength + numberBytes
	}
	return int(h.length)
}

func (t *Table) readHeader(offset uint64) (recordHeader, bool, error) {
	encoded, order := t.record[:headerBytes], binary.LittleEndian
	found, err := t.keys.read(encoded, offset)
	return recordHeader{Key{Lo: order.Uint64(encoded), Hi: order.Uint64(encoded[8:])}, order.Uint64(encoded[16:]), encoded[24]}, found, err
}

// PrefetchCacheLines starts loading the memory that a later Find or Add of key reads.
func (t *Table) PrefetchCacheLines(key Key) { t.index.prefetchBuckets(key) }

// Find returns the record of key, or nil.
func (t *Table) Find(key Key) (*Record, error) {
	for offset := range t.index.getCandidates(key, t.keys.getTail()) {
		if header, found, err := t.readHeader(offset); err != nil {
			return nil, err
		} else if found && header.key == key {
			return t.readRecord(header, offset)
		}
	}
	return nil, nil
}

func (t *Table) readRecord(header recordHeader, offset uint64) (*Record, error) {
	body := make([]byte, header.countBodyBytes())
	_, err := t.keys.read(body, offset+headerBytes)
	record := &Record{RequestHash: header.requestHash, Results: body}
	if header.hasNumber() {
		var number [8]byte
		record.Results = body[:len(body)-numberBytes]
		copy(number[:], body[len(record.Results):])
		record.ChangesetNumber = binary.LittleEndian.Uint64(number[:])
	}
	if err != nil || header.length < numberedReferenceMarker {
		return record, err
	}
	results := make([]byte, binary.LittleEndian.Uint32(body[8:]))
	found, err := t.results.read(results, binary.LittleEndian.Uint64(body))
	if record.Results = results; !found || len(results) == 0 {
		record.Results, record.LacksResults = nil, true
	}
	return record, err
}

// HoldsKeysSince reports whether no key of the log entries from index on has been evicted.
func (t *Table) HoldsKeysSince(index uint64) bool { return index > t.keys.evictedLogIndex }

// RecordEviction notes that the table may lack the keys of the log entries up to index.
func (t *Table) RecordEviction(index uint64) {
	t.keys.evictedLogIndex, t.keys.isDirectoryDirty = max(t.keys.evictedLogIndex, index), true
}

// Add stores the record of a key that the table does not hold. Every key but the latest
// MaxUncommittedKeyCount must be in the log at or before committedIndex.
func (t *Table) Add(key Key, record Record, committedIndex uint64) error {
	order := binary.LittleEndian
	encoded := order.AppendUint64(order.AppendUint64(order.AppendUint64(t.record[:0], key.Lo), key.Hi), record.RequestHash)
	if len(record.Results) <= maxInlineResultBytes && !record.LacksResults {
		encoded = append(append(encoded, byte(len(record.Results))), record.Results...)
	} else {
		offset, length, err := t.storeResults(record.Results)
		if err != nil {
			return err
		}
		encoded = order.AppendUint32(order.AppendUint64(append(encoded, referenceMarker), offset), uint32(length))
	}
	if record.ChangesetNumber != 0 {
		length := &encoded[headerBytes-1]
		*length = byte(min(int(*length)+numberedLength, numberedReferenceMarker))
		encoded = order.AppendUint16(order.AppendUint32(encoded, uint32(record.ChangesetNumber)), uint16(record.ChangesetNumber>>32))
	}
	if !t.keys.hasRoom(len(encoded)) {
		if err := t.startKeyBlock(committedIndex); err != nil {
			return err
		}
	}
	offset, err := t.keys.appendRecord(t.pages, encoded)
	if err == nil {
		t.index.insert(key, t.keys.getTail(), offset)
		t.indexedHead = t.keys.getHead()
	}
	return err
}

// storeResults returns a length of 0 for results that it does not retain.
func (t *Table) storeResults(results []byte) (offset uint64, length int, err error) {
	if len(results) == 0 || uint64(len(results)) > t.results.blockBytes/minResultsPerBlock {
		return 0, 0, nil
	}
	if !t.results.hasRoom(len(results)) {
		t.results.evictBlocks(max(len(t.results.blocks)+1-resultBlockCount, 0))
		t.results.startBlock()
	}
	offset, err = t.results.appendRecord(t.pages, results)
	return offset, len(results), err
}

func (t *Table) startKeyBlock(committedIndex uint64) error {
	log := &t.keys
	if len(log.blocks) >= 2 {
		log.blocks[len(log.blocks)-2].maxLogIndex = committedIndex
	}
	var keyCount uint64
	for _, listed := range log.blocks {
		keyCount += uint64(listed.recordCount)
	}
	for len(log.blocks) == maxBlockCount || len(log.blocks) >= 2 && keyCount-uint64(log.blocks[0].recordCount) >= t.keyCount {
		keyCount -= uint64(log.blocks[0].recordCount)
		t.RecordEviction(log.blocks[0].maxLogIndex)
		log.evictBlocks(1)
		if err := t.raiseWatermark(); err != nil {
			return err
		}
	}
	t.index.pruneOverflow(log.getTail())
	log.startBlock()
	return t.appendTimeMarker()
}

// IsEmpty reports whether the table holds no key.
func (t *Table) IsEmpty() bool { return len(t.keys.blocks) == 0 }

// RemoveAll forgets every key.
func (t *Table) RemoveAll() {
	t.keys.times.watermark = t.keys.times.maximum
	t.keys.evictBlocks(len(t.keys.blocks))
	t.results.evictBlocks(len(t.results.blocks))
}

// Flush writes the buffered pages.
func (t *Table) Flush() error { return errors.Join(t.keys.flush(t.pages), t.results.flush(t.pages)) }
