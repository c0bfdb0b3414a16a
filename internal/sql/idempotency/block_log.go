package idempotency

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/storage/pagestore"
)

const (
	directoryHeaderBytes, blockEntryBytes = 20, 20
	// maxBlockCount is the number of blocks that one directory page can list.
	maxBlockCount = (keyTimesOffset - directoryHeaderBytes) / blockEntryBytes
	noPage        = math.MaxUint32
)

// Region locates a log: its directory page, followed by its blocks.
type Region struct {
	Space         pagestore.Space
	DirectoryPage uint32
}

// pageReader is a *pagestore.Version or a *pagestore.Writer.
type pageReader interface {
	ReadPage(space pagestore.Space, number uint32, destination []byte) error
}

type block struct {
	position               uint32 // The number of blocks between the directory page and this one.
	usedBytes, recordCount uint32
	// maxLogIndex bounds the log indexes of the block's records. It is 0 in the last two blocks.
	maxLogIndex uint64
}

type bufferedPage struct {
	number  uint32
	content [pagestore.PageSize]byte
}

// blockLog is a queue of records in fixed-size blocks, of which it evicts the oldest. The offset of a
// record is the ordinal of its block times blockBytes, plus its position there. Offsets never repeat.
type blockLog struct {
	region     Region
	blockBytes uint64
	source     pageReader

	// The directory page holds these four fields.
	firstOrdinal    uint64
	evictedLogIndex uint64 // The maxLogIndex of the last evicted block.
	blocks          []block
	times           keyTimes

	// Invariant: the two have different numbers, unless both are noPage.
	lastWritten, lastRead         bufferedPage
	isPageDirty, isDirectoryDirty bool
}

// load reads the directory from source, which also serves later reads.
func (l *blockLog) load(source pageReader) error {
	l.source, l.lastWritten.number, l.lastRead.number, l.isPageDirty, l.isDirectoryDirty = source, noPage, noPage, false, false
	page, order := l.lastRead.content[:], binary.LittleEndian
	if err := source.ReadPage(l.region.Space, l.region.DirectoryPage, page); err != nil {
		return err
	}
	l.firstOrdinal, l.evictedLogIndex, l.blocks = order.Uint64(page), order.Uint64(page[8:]), l.blocks[:0]
	l.times = decodeKeyTimes(page)
	blockCount := min(order.Uint32(page[16:]), maxBlockCount)
	for entry := range slices.Chunk(page[directoryHeaderBytes:][:blockCount*blockEntryBytes], blockEntryBytes) {
		l.blocks = append(l.blocks, block{order.Uint32(entry), order.Uint32(entry[4:]), order.Uint32(entry[8:]), order.Uint64(entry[12:])})
	}
	return nil
}

// flush writes the buffered page and the directory.
func (l *blockLog) flush(pages *pagestore.Writer) error {
	if err := l.flushPage(pages); err != nil || !l.isDirectoryDirty {
		return err
	}
	l.isDirectoryDirty, l.lastRead.number = false, noPage
	page, order := l.lastRead.content[:], binary.LittleEndian
	encoded := order.AppendUint64(order.AppendUint64(page[:0], l.firstOrdinal), l.evictedLogIndex)
	encoded = order.AppendUint32(encoded, uint32(len(l.blocks)))
	for _, listed := range l.blocks {
		encoded = order.AppendUint32(order.AppendUint32(encoded, listed.position), listed.usedBytes)
		encoded = order.AppendUint64(order.AppendUint32(encoded, listed.recordCount), listed.maxLogIndex)
	}
	clear(page[len(encoded):])
	l.times.encodeInto(page)
	return pages.WritePage(l.region.Space, l.region.DirectoryPage, page)
}

func (l *blockLog) flushPage(pages *pagestore.Writer) error {
	if !l.isPageDirty {
		return nil
	}
	l.isPageDirty = false
	return pages.WritePage(l.region.Space, l.lastWritten.number, l.lastWritten.content[:])
}

func (l *blockLog) getTail() uint64 { return l.firstOrdinal * l.blockBytes }

// getHead returns the offset after the last record.
func (l *blockLog) getHead() uint64 {
	last := len(l.blocks) - 1
	if last < 0 {
		return l.getTail()
	}
	return l.getTail() + uint64(last)*l.blockBytes + uint64(l.blocks[last].usedBytes)
}

// findBlock returns the block that has length bytes at offset, or nil.
func (l *blockLog) findBlock(offset uint64, length int) *block {
	index := offset/l.blockBytes - l.firstOrdinal
	if index >= uint64(len(l.blocks)) || offset%l.blockBytes+uint64(length) > uint64(l.blocks[index].usedBytes) {
		return nil
	}
	return &l.blocks[index]
}

// getAddress returns the position of offset, which is in container, in the bytes of the space.
func (l *blockLog) getAddress(container *block, offset uint64) uint64 {
	return uint64(l.region.DirectoryPage+1)*pagestore.PageSize + uint64(container.position)*l.blockBytes + offset%l.blockBytes
}

// read fills destination and reports whether the log holds those bytes.
func (l *blockLog) read(destination []byte, offset uint64) (bool, error) {
	container := l.findBlock(offset, len(destination))
	if container == nil {
		return false, nil
	}
	for address := l.getAddress(container, offset); len(destination) > 0; {
		page, number := &l.lastRead, uint32(address/pagestore.PageSize)
		if number == l.lastWritten.number {
			page = &l.lastWritten
		} else if err := l.loadPage(page, number); err != nil {
			return false, err
		}
		length := copy(destination, page.content[address%pagestore.PageSize:])
		destination, address = destination[length:], address+uint64(length)
	}
	return true, nil
}

func (l *blockLog) loadPage(page *bufferedPage, number uint32) error {
	if page.number == number {
		return nil
	}
	page.number = number
	return l.source.ReadPage(l.region.Space, number, page.content[:])
}

func (l *blockLog) hasRoom(length int) bool {
	return len(l.blocks) > 0 && uint64(l.blocks[len(l.blocks)-1].usedBytes)+uint64(length) <= l.blockBytes
}

// appendRecord returns the offset of record, for which the last block must have room.
func (l *blockLog) appendRecord(pages *pagestore.Writer, record []byte) (uint64, error) {
	offset, last := l.getHead(), &l.blocks[len(l.blocks)-1]
	last.usedBytes += uint32(len(record))
	last.recordCount++
	l.isDirectoryDirty = true
	for address := l.getAddress(last, offset); len(record) > 0; {
		if number := uint32(address / pagestore.PageSize); number != l.lastWritten.number {
			if err := l.flushPage(pages); err != nil {
				return 0, err
			}
			l.lastRead.number = noPage
			if err := l.loadPage(&l.lastWritten, number); err != nil {
				return 0, err
			}
		}
		length := copy(l.lastWritten.content[address%pagestore.PageSize:], record)
		record, address, l.isPageDirty = record[length:], address+uint64(length), true
	}
	return offset, nil
}

// startBlock appends an empty block at the lowest unused position.
func (l *blockLog) startBlock() {
	var position uint32
	for slices.ContainsFunc(l.blocks, func(used block) bool { return used.position == position }) {
		position++
	}
	l.blocks = append(l.blocks, block{position: position})
}

func (l *blockLog) evictBlocks(count int) {
	l.firstOrdinal += uint64(count)
	l.blocks, l.isDirectoryDirty = slices.Delete(l.blocks, 0, count), true
}
