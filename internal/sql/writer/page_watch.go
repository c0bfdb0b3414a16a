package writer

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"
)

// PageWatch detects a write on the executor to a page that a job uses in an earlier version, in whichever
// order the two happen. It ignores page 0, and is safe for concurrent use.
type PageWatch struct {
	hasConflict atomic.Bool

	mutex         sync.Mutex
	used, written bitset.BitSet
}

// AddPageWatch reports the later writes to watch.
func (h *Head) AddPageWatch(watch *PageWatch) {
	h.executor.live.watches = append(h.executor.live.watches, watch)
}

// RemovePageWatch undoes AddPageWatch.
func (h *Head) RemovePageWatch(watch *PageWatch) {
	h.executor.live.watches = removeElement(h.executor.live.watches, watch)
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// HasConflict reports whether a page has been both used and written.
func (w *PageWatch) HasConflict() bool { return w.hasConflict.Load() }

// HasWritten reports whether the executor has written the page number.
func (w *PageWatch) HasWritten(number uint32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.written.Test(uint(number))
}

// TakeWrites returns the written pages, and starts again without any. HasConflict is then no longer meaningful.
func (w *PageWatch) TakeWrites() *bitset.BitSet {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	written := w.written
	w.written = bitset.BitSet{}
	return &written
}

// RecordUse adds a page that the job has read or written.
func (w *PageWatch) RecordUse(number uint32) { w.addPage(&w.used, &w.written, number) }

func (w *PageWatch) addPage(pages, conflicting *bitset.BitSet, number uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pages.Set(uint(number))
	if number != 0 && conflicting.Test(uint(number)) {
		w.hasConflict.Store(true)
	}
}

func (w *PageWatch) recordWrites(pages *bitset.BitSet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.written.InPlaceUnion(pages)
	if w.used.IntersectionCardinality(pages) > 0 {
		w.hasConflict.Store(true)
	}
}
