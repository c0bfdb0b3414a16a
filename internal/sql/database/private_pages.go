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
const maxBufferedPageCount = 1024

// maxAbundantPageCount slots are in memory while three quarters of the budget are free. The file would take 40% of the
// time of a large write to an index in random order.
const maxAbundantPageCount = 32768

// minBufferedPageCount slots are in memory also while that is scarce.
const minBufferedPageCount = 64

var privatePagesPool, pageBufferPool sync.Pool

// PrivatePages holds changed pages in memory, and further ones in a temporary file. The pages that a DELETE erases
// take no space.
type PrivatePages struct {
	// ExtraBufferCount is added to maxBufferedPageCount.
	ExtraBufferCount int

	slots     map[uint32]pageSlot
	slotCount uint32
	freeSlots []uint32
	// marks holds the innermost last. replaced holds the content of the pages at those marks.
	marks    []pageMark
	replaced []replacedPage
	// lastMarkNumber never decreases.
	lastMarkNumber uint64
	buffers        []*[pagestore.PageSize]byte
	file           sqlite.TemporaryFile
	budget         *memory.Budget
	acquiredBytes  int64
}

type pageSlot struct {
	// index is that in PrivatePages.buffers, followed by the file.
	index uint32
	// markNumber is lastMarkNumber at the time of the write.
	markNumber uint64
}

// pageMark is a content to which PrivatePages can return.
type pageMark struct {
	number        uint64
	replacedCount int
}

type replacedPage struct {
	number     uint32
	slot       pageSlot
	wasPresent bool
}

// NewPrivatePages returns an empty set of pages. Reset releases it.
func (d *Database) NewPrivatePages() *PrivatePages {
	p, _ := privatePagesPool.Get().(*PrivatePages)
	if p == nil {
		p = &PrivatePages{slots: map[uint32]pageSlot{}}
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
	switch slot := p.slots[number].index; {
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
	maxCount := maxBufferedPageCount + p.ExtraBufferCount
	if p.budget.UsedBytes() < p.budget.LimitBytes()/4 {
		maxCount = max(maxCount, maxAbundantPageCount)
	}
	if count := len(p.buffers); int(p.slotCount) > count || count >= maxCount || count >= minBufferedPageCount && p.budget.IsScarce() || !p.budget.TryAcquire(pagestore.PageSize) {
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
	if int64((len(p.slots)+len(p.replaced))/slotGroupCount)*slotGroupBytes > p.acquiredBytes {
		if !p.budget.TryAcquire(slotGroupBytes) {
			return ErrMemoryExhausted
		}
		p.acquiredBytes += slotGroupBytes
	}
	previous, found := p.slots[number]
	index, isMarked := previous.index, p.isNeededByMark(previous)
	if !found || index == zeroSlot || isMarked {
		if index = zeroSlot; !bytes.Equal(source, zeroPage[:]) {
			index = p.allocateSlot()
		}
	}
	if int(index) < len(p.buffers) {
		copy(p.buffers[index][:], source)
	} else if index != zeroSlot {
		if _, err := p.file.WriteAt(source, p.getFileOffset(index)); err != nil {
			return err
		}
	}
	if isMarked {
		p.replaced = append(p.replaced, replacedPage{number, previous, found})
	}
	p.slots[number] = pageSlot{index, p.lastMarkNumber}
	return nil
}

func (p *PrivatePages) allocateSlot() (index uint32) {
	if last := len(p.freeSlots) - 1; last >= 0 {
		index, p.freeSlots = p.freeSlots[last], p.freeSlots[:last]
		return index
	}
	p.addBuffer()
	p.slotCount++
	return p.slotCount - 1
}

func (p *PrivatePages) freeSlot(slot pageSlot) {
	if slot.index != zeroSlot {
		p.freeSlots = append(p.freeSlots, slot.index)
	}
}

// isNeededByMark reports whether slot, which is zero for an absent page, precedes the innermost mark.
func (p *PrivatePages) isNeededByMark(slot pageSlot) bool {
	return len(p.marks) > 0 && slot.markNumber < p.marks[len(p.marks)-1].number
}

// setMark returns the depth and the number of a new innermost mark.
func (p *PrivatePages) setMark() (depth int, number uint64) {
	p.lastMarkNumber++
	p.marks = append(p.marks, pageMark{p.lastMarkNumber, len(p.replaced)})
	return len(p.marks) - 1, p.lastMarkNumber
}

// rollBackToMark restores the content at the mark with depth, which becomes the innermost.
func (p *PrivatePages) rollBackToMark(depth int) {
	replacedCount := p.marks[depth].replacedCount
	for _, page := range slices.Backward(p.replaced[replacedCount:]) {
		if p.freeSlot(p.slots[page.number]); page.wasPresent {
			p.slots[page.number] = page.slot
		} else {
			delete(p.slots, page.number)
		}
	}
	p.marks, p.replaced = p.marks[:depth+1], p.replaced[:replacedCount]
}

// releaseMarks removes the marks from depth on, and frees the content that only they need.
func (p *PrivatePages) releaseMarks(depth int) {
	replacedCount := p.marks[depth].replacedCount
	p.marks = p.marks[:depth]
	kept := slices.DeleteFunc(p.replaced[replacedCount:], func(page replacedPage) bool {
		isNeeded := p.isNeededByMark(page.slot)
		if !isNeeded && page.wasPresent {
			p.freeSlot(page.slot)
		}
		return !isNeeded
	})
	p.replaced = p.replaced[:replacedCount+len(kept)]
}

// Reset removes all pages.
func (p *PrivatePages) Reset() {
	p.budget.Release(p.acquiredBytes + int64(len(p.buffers))*pagestore.PageSize)
	for _, buffer := range p.buffers {
		pageBufferPool.Put(buffer)
	}
	if len(p.slots) > minBufferedPageCount { // A map never shrinks.
		p.slots, p.freeSlots, p.replaced = map[uint32]pageSlot{}, nil, nil
	}
	clear(p.slots)
	p.freeSlots, p.marks, p.replaced = p.freeSlots[:0], p.marks[:0], p.replaced[:0]
	p.buffers, p.slotCount, p.acquiredBytes = slices.Delete(p.buffers, 0, len(p.buffers)), 0, 0
	p.file.Reset()
}
