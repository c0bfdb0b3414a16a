package database

import (
	"bytes"
	"iter"
	"maps"
	"math"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// Each group of slotGroupCount pages after the first takes about slotGroupBytes from the memory budget.
const slotGroupCount, slotGroupBytes = 4096, 96 << 10

// zeroSlot is the slot of a page of zeros that has never had other content.
const zeroSlot = math.MaxUint32

var zeroPage [pagestore.PageSize]byte

// PrivatePages holds changed pages in a temporary file. The pages that a DELETE erases take no space there.
type PrivatePages struct {
	slots         map[uint32]uint32 // The index of each page in file.
	slotCount     uint32
	file          *sqlite.TemporaryFile
	budget        *memory.Budget
	acquiredBytes int64
}

// NewPrivatePages returns an empty set of pages. Reset releases it.
func (d *Database) NewPrivatePages() *PrivatePages {
	return &PrivatePages{slots: map[uint32]uint32{}, file: sqlite.NewTemporaryFile(d.TemporaryDirectory), budget: d.SessionMemory}
}

// Contains reports whether the page number has been written.
func (p *PrivatePages) Contains(number uint32) bool {
	_, found := p.slots[number]
	return found
}

// Numbers yields the written pages in no particular order.
func (p *PrivatePages) Numbers() iter.Seq[uint32] { return maps.Keys(p.slots) }

// ReadPage reads a page that p contains.
func (p *PrivatePages) ReadPage(number uint32, destination []byte) error {
	if p.slots[number] == zeroSlot {
		clear(destination)
		return nil
	}
	_, err := p.file.ReadAt(destination, int64(p.slots[number])*pagestore.PageSize)
	return err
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
	}
	if _, err := p.file.WriteAt(source, int64(slot)*pagestore.PageSize); err != nil {
		return err
	}
	p.slots[number], p.slotCount = slot, max(p.slotCount, slot+1)
	return nil
}

// Reset removes all pages.
func (p *PrivatePages) Reset() {
	p.budget.Release(p.acquiredBytes)
	p.slots, p.slotCount, p.acquiredBytes = map[uint32]uint32{}, 0, 0
	p.file.Reset()
}

// overlayPages is the database of a version plus private changes. SQLite writes to it only when the
// changes of a transaction exceed its page cache.
type overlayPages struct {
	LivePages
	pageCount uint32
	changed   *PrivatePages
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
	p.pageCount = max(p.pageCount, number+1)
	return p.changed.WritePage(number, source)
}

func (p *overlayPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}
