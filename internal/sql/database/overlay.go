package database

import (
	"bytes"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// Each group of slotGroupCount pages after the first takes about slotGroupBytes from the memory budget.
const slotGroupCount, slotGroupBytes = 4096, 96 << 10

// zeroSlot is the slot of a page of zeros that has never had other content.
const zeroSlot = math.MaxUint32

var zeroPage [pagestore.PageSize]byte

// maxBufferedPageCount is the number of slots that are in memory, if the budget has room for them.
const maxBufferedPageCount = 64

var privatePagesPool, pageBufferPool sync.Pool

// PrivatePages holds changed pages in memory, and further ones in a temporary file. The pages that a DELETE erases
// take no space.
type PrivatePages struct {
	slots         map[uint32]uint32 // The index of each page in buffers, followed by file.
	slotCount     uint32
	buffers       []*[pagestore.PageSize]byte
	file          sqlite.TemporaryFile
	budget        *memory.Budget
	acquiredBytes int64
}

// NewPrivatePages returns an empty set of pages. Reset releases it.
func (d *Database) NewPrivatePages() *PrivatePages {
	p, _ := privatePagesPool.Get().(*PrivatePages)
	if p == nil {
		p = &PrivatePages{slots: map[uint32]uint32{}}
	}
	p.file, p.budget = *sqlite.NewTemporaryFile(d.TemporaryDirectory), d.SessionMemory
	return p
}

// recycle is Reset for a p that is not used again.
func (p *PrivatePages) recycle() {
	p.Reset()
	privatePagesPool.Put(p)
}

// IsEmpty reports whether no page has been written.
func (p *PrivatePages) IsEmpty() bool { return len(p.slots) == 0 }

// Contains reports whether the page number has been written.
func (p *PrivatePages) Contains(number uint32) bool {
	_, found := p.slots[number]
	return found
}

// Numbers yields the written pages in no particular order.
func (p *PrivatePages) Numbers() iter.Seq[uint32] { return maps.Keys(p.slots) }

// ReadPage reads a page that p contains.
func (p *PrivatePages) ReadPage(number uint32, destination []byte) error {
	switch slot := p.slots[number]; {
	case slot == zeroSlot:
		clear(destination)
	case int(slot) < len(p.buffers):
		copy(destination, p.buffers[slot][:])
	default:
		_, err := p.file.ReadAt(destination, p.getFileOffset(slot))
		return err
	}
	return nil
}

func (p *PrivatePages) getFileOffset(slot uint32) int64 {
	return (int64(slot) - int64(len(p.buffers))) * pagestore.PageSize
}

// addBuffer makes the next slot one in memory, unless a slot is in the file or a limit has been reached.
func (p *PrivatePages) addBuffer() {
	if int(p.slotCount) > len(p.buffers) || len(p.buffers) == maxBufferedPageCount || !p.budget.TryAcquire(pagestore.PageSize) {
		return
	}
	buffer, _ := pageBufferPool.Get().(*[pagestore.PageSize]byte)
	if buffer == nil {
		buffer = new([pagestore.PageSize]byte)
	}
	p.buffers = append(p.buffers, buffer)
}

// WritePage adds or replaces a page.
func (p *PrivatePages) WritePage(number uint32, source []byte) error {
	slot, found := p.slots[number]
	if !found && int64(len(p.slots)/slotGroupCount)*slotGroupBytes > p.acquiredBytes {
		if !p.budget.TryAcquire(slotGroupBytes) {
			return ErrMemoryExhausted
		}
		p.acquiredBytes += slotGroupBytes
	}
	if !found || slot == zeroSlot {
		if bytes.Equal(source, zeroPage[:]) {
			p.slots[number] = zeroSlot
			return nil
		}
		slot = p.slotCount
		p.addBuffer()
	}
	if int(slot) < len(p.buffers) {
		copy(p.buffers[slot][:], source)
	} else if _, err := p.file.WriteAt(source, p.getFileOffset(slot)); err != nil {
		return err
	}
	p.slots[number], p.slotCount = slot, max(p.slotCount, slot+1)
	return nil
}

// Reset removes all pages.
func (p *PrivatePages) Reset() {
	p.budget.Release(p.acquiredBytes + int64(len(p.buffers))*pagestore.PageSize)
	for _, buffer := range p.buffers {
		pageBufferPool.Put(buffer)
	}
	if len(p.slots) > maxBufferedPageCount { // A map never shrinks.
		p.slots = map[uint32]uint32{}
	}
	clear(p.slots)
	p.buffers, p.slotCount, p.acquiredBytes = slices.Delete(p.buffers, 0, len(p.buffers)), 0, 0
	p.file.Reset()
}

// overlayPages is the database of a version plus private changes. SQLite writes to it when the changes of a
// transaction exceed its page cache, and when the transaction is suspended.
type overlayPages struct {
	LivePages
	pageCount uint32
	changed   *PrivatePages
	// hasNewWrites says that the session's open transaction has written to changed.
	hasNewWrites bool
	// onRead, if set, is called for each page of the version that is read.
	onRead func()
	// onMiss, if set, is called for each such page that the store has not cached. Its error fails the read.
	onMiss func(pagestore.PageID) error
}

func (p *overlayPages) PageCount() uint32 { return p.pageCount }

func (p *overlayPages) ReadPage(number uint32, destination []byte) error {
	if p.changed.Contains(number) {
		return p.changed.ReadPage(number, destination)
	}
	if p.onRead != nil {
		p.onRead()
	}
	if p.onMiss != nil {
		stored := p.locatePage(number)
		if p.version.ReadCachedPage(stored, destination) {
			return nil
		}
		if err := p.onMiss(stored); err != nil {
			return err
		}
	}
	return p.LivePages.ReadPage(number, destination)
}

func (p *overlayPages) WritePage(number uint32, source []byte) error {
	p.pageCount, p.hasNewWrites = max(p.pageCount, number+1), true
	return p.changed.WritePage(number, source)
}

func (p *overlayPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}
