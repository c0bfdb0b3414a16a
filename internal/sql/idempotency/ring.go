package idempotency

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/pagestore"
)

const headerBytes = 28

// Key is the hash of an idempotency key.
type Key xxh3.Uint128

// NewKey hashes text.
func NewKey(text string) Key { return Key(xxh3.HashString128(text)) }

// Record is what the ring keeps for one key.
type Record struct {
	RequestHash uint64
	Results     []byte
}

// Region locates and bounds a ring.
type Region struct {
	Space     pagestore.Space
	FirstPage uint32
	// KeyCount must be a power of two.
	KeyCount uint64
	// Bytes must be a multiple of pagestore.PageSize and less than 4 GiB.
	Bytes uint64
}

// Extent locates the live records, as offsets that never wrap.
type Extent struct {
	Tail, Head uint64
}

type recordHeader struct {
	key          Key
	requestHash  uint64
	resultsBytes uint64
}

// ring maps keys to records and evicts the oldest first.
//
// A record is laid out as follows, in little-endian order, and may span pages and wrap around:
//
//	0   16  XXH3-128 of the key
//	16   8  hash of the request
//	24   4  length of the results
//	28   n  results
type ring struct {
	region   Region
	extent   Extent
	keyCount uint64
	index    hashIndex
	pages    pageBuffer
}

// openRing builds the index of the records that extent locates in region.
func openRing(writer *pagestore.Writer, region Region, extent Extent) (*ring, error) {
	r := &ring{region: region, extent: extent, index: newHashIndex(region.KeyCount)}
	r.pages.initialize(writer, region)
	for offset := extent.Tail; offset < extent.Head; r.keyCount++ {
		header, err := r.readHeader(offset)
		if err != nil {
			return nil, fmt.Errorf("read the idempotency record at offset %d: %w", offset, err)
		}
		r.index.insert(r.newSlot(header.key, offset))
		offset += headerBytes + header.resultsBytes
	}
	return r, nil
}

func (r *ring) newSlot(key Key, offset uint64) slot {
	return newSlot(uint32(key.Lo), uint32(offset%r.region.Bytes))
}

func (r *ring) readHeader(offset uint64) (recordHeader, error) {
	var encoded [headerBytes]byte
	err := r.pages.read(encoded[:], offset)
	return recordHeader{
		key:          Key{Lo: binary.LittleEndian.Uint64(encoded[0:]), Hi: binary.LittleEndian.Uint64(encoded[8:])},
		requestHash:  binary.LittleEndian.Uint64(encoded[16:]),
		resultsBytes: uint64(binary.LittleEndian.Uint32(encoded[24:])),
	}, err
}

// findRecord returns the record of key, or nil.
func (r *ring) findRecord(key Key) (*Record, error) {
	for offset := range r.index.getCandidates(uint32(key.Lo)) {
		header, err := r.readHeader(offset)
		if err != nil {
			return nil, err
		}
		if header.key == key {
			record := &Record{RequestHash: header.requestHash, Results: make([]byte, header.resultsBytes)}
			return record, r.pages.read(record.Results, offset+headerBytes)
		}
	}
	return nil, nil
}

// addRecord appends the record of a key that the ring does not hold. The record must fit the capacity.
func (r *ring) addRecord(key Key, record Record) error {
	start := r.extent.Head
	end := start + headerBytes + uint64(len(record.Results))
	for r.keyCount == r.region.KeyCount || end-r.extent.Tail > r.region.Bytes {
		if err := r.evictOldest(); err != nil {
			return err
		}
	}
	r.index.insert(r.newSlot(key, start))
	r.extent.Head = end
	r.keyCount++
	var encoded [headerBytes]byte
	binary.LittleEndian.PutUint64(encoded[0:], key.Lo)
	binary.LittleEndian.PutUint64(encoded[8:], key.Hi)
	binary.LittleEndian.PutUint64(encoded[16:], record.RequestHash)
	binary.LittleEndian.PutUint32(encoded[24:], uint32(len(record.Results)))
	if err := r.pages.write(encoded[:], start); err != nil {
		return err
	}
	return r.pages.write(record.Results, start+headerBytes)
}

func (r *ring) evictOldest() error {
	header, err := r.readHeader(r.extent.Tail)
	if err != nil {
		return err
	}
	r.index.remove(r.newSlot(header.key, r.extent.Tail))
	r.extent.Tail += headerBytes + header.resultsBytes
	if r.keyCount--; r.keyCount > 0 {
		header, err = r.readHeader(r.extent.Tail)
		r.index.prefetchSlot(uint32(header.key.Lo)) // For the next eviction.
	}
	return err
}
