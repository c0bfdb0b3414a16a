package pagestore

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The page table is a radix tree over pageKey. Level 0 holds the entries of pages; the root, at
// rootLevel, holds one entry for each space. These constants are persisted and cannot change.
const (
	entrySize  = 16
	fanoutBits = 8
	fanout     = 1 << fanoutBits
	rootLevel  = 4

	lengthBits      = 12
	offsetBits      = 26
	maxSegmentBytes = 1 << offsetBits
	maxSegmentID    = 1<<(63-offsetBits-lengthBits) - 1
	deltaFlag       = 1 << 63

	maxPageNumber = math.MaxUint32 - 1
)

// pageKey is a space in the upper half and a page number in the lower half. In the cache, a key with
// nodeKeyFlag is the position of a table node instead.
type pageKey uint64

const (
	endPageKey  = pageKey(SpaceCount) << 32
	nodeKeyFlag = pageKey(1) << 63
)

func makePageKey(space Space, number uint32) pageKey { return pageKey(space)<<32 | pageKey(number) }

func (k pageKey) isWithin(counts PageCounts) bool { return uint32(k) < counts[k>>32] }

// getEntryOffset returns the offset of the entry that leads to k in a node of level.
func (k pageKey) getEntryOffset(level int) int { return int(k>>(fanoutBits*level)%fanout) * entrySize }

func (k pageKey) String() string { return fmt.Sprintf("page %d of space %d", uint32(k), uint32(k>>32)) }

// entry refers to a stored block. The zero value refers to a block of zeros: an unwritten page or an
// empty subtree.
type entry struct {
	hash     Hash
	location uint64 // From the highest bit: deltaFlag, segment ID, offset, record length minus 1.
}

func makeEntry(hash Hash, id segmentID, offset int64, length int) entry {
	return entry{hash, (uint64(id)<<offsetBits|uint64(offset))<<lengthBits | uint64(length-1)}
}

func decodeEntry(source []byte) entry {
	return entry{Hash(binary.LittleEndian.Uint64(source)), binary.LittleEndian.Uint64(source[8:])}
}

func (e entry) encodeTo(destination []byte) {
	binary.LittleEndian.PutUint64(destination, uint64(e.hash))
	binary.LittleEndian.PutUint64(destination[8:], e.location)
}

func (e entry) isEmpty() bool { return e.hash == 0 }
func (e entry) isDelta() bool { return e.location&deltaFlag != 0 }
func (e entry) segmentID() segmentID {
	return segmentID(e.location>>(offsetBits+lengthBits)) & maxSegmentID
}
func (e entry) offset() int64    { return int64(e.location >> lengthBits % maxSegmentBytes) }
func (e entry) length() int64    { return int64(e.location%(1<<lengthBits)) + 1 }
func (e entry) nodeKey() pageKey { return nodeKeyFlag | pageKey(e.location>>lengthBits) }

// position orders records by segment and offset.
func (e entry) position() uint64 { return e.location &^ deltaFlag >> lengthBits }

// storedBlock names the records that a block needs.
type storedBlock struct {
	entry
	base entry // Empty unless entry is a delta.
}

// segmentUsage is the part of a segment that one table refers to.
type segmentUsage struct {
	segment   *segment
	liveBytes int64
}

// table is a page table that holds every page of the version with sequence. Except for pinCount, it
// is immutable once its editor has finished.
type table struct {
	sequence uint64
	root     entry
	usage    map[segmentID]segmentUsage
	deltas   *deltaCache // It may be nil.
	pinCount int         // Reads and exports in progress. Guarded by Store.mutex.
}

// bypassDeltaCache returns a view of t that reads every record from its segment, and so verifies the disk.
func (t *table) bypassDeltaCache() *table {
	return &table{sequence: t.sequence, root: t.root, usage: t.usage}
}

// readNode fills destination from offset in a table node, through the cache.
func (s *Store) readNode(source *table, node entry, offset int, destination []byte) error {
	if node.isEmpty() {
		clear(destination)
		return nil
	}
	if s.cache.copyBlock(node.nodeKey(), 0, offset, destination) {
		return nil
	}
	reader, block := openBlockReader(), blockPool.Get().(*[PageSize]byte)
	defer reader.release()
	defer blockPool.Put(block)
	if err := s.readBlockAndCacheDelta(reader, source, node, block[:]); err != nil {
		return fmt.Errorf("read page table node: %w", err)
	}
	copy(destination, block[offset:])
	s.cacheNode(node, block[:])
	return nil
}

func (s *Store) cacheNode(node entry, block []byte) {
	s.mutex.Lock()
	reserved := s.cache.reserveFrameLocked()
	s.mutex.Unlock()
	if reserved == 0 {
		return
	}
	copy(s.cache.getBuffer(reserved), block)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.endReservationLocked(reserved, node.nodeKey(), 0, unbounded)
}

func (s *Store) evictNode(node entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.freeFrameLocked(s.cache.findFrame(node.nodeKey(), 0))
}

// findEntry returns the entry that leads to key in the node of level: at level 0, that of the page.
func (s *Store) findEntry(source *table, key pageKey, level int) (entry, error) {
	current := source.root
	var encoded [entrySize]byte
	for nodeLevel := rootLevel; nodeLevel >= level; nodeLevel-- {
		if err := s.readNode(source, current, key.getEntryOffset(nodeLevel), encoded[:]); err != nil {
			return entry{}, err
		}
		current = decodeEntry(encoded[:])
	}
	return current, nil
}
