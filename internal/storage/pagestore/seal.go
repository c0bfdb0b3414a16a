package pagestore

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
)

// Change is the difference between a sealed version and its predecessor. Both versions stay pinned
// until the change is published or discarded.
type Change struct {
	Base, Result *Version
	// LowestCounts holds the lowest page counts between the two versions. Pages of Base beyond them
	// were truncated.
	LowestCounts PageCounts
	keys         []pageKey // The written pages, possibly repeated.
}

// WrittenPages yields each written page of Result once, in ascending order. It is not safe for
// concurrent use.
func (c *Change) WrittenPages() iter.Seq2[Space, uint32] {
	slices.Sort(c.keys)
	c.keys = slices.Compact(c.keys)
	return func(yield func(Space, uint32) bool) {
		for _, key := range c.keys {
			if key.isWithin(c.Result.pageCounts) && !yield(Space(key>>32), uint32(key)) {
				return
			}
		}
	}
}

// Head returns the newest sealed version, which may be unpublished. It stays pinned until the next
// call of a method of w; Version.Retain extends that.
func (w *Writer) Head() *Version { return w.change.Base }

func (w *Writer) startChange(head *Version) {
	const maxPreallocatedKeys = 1024
	keys := make([]pageKey, 0, min(len(w.change.keys), maxPreallocatedKeys))
	w.change = Change{Base: head, LowestCounts: head.pageCounts, keys: keys}
	w.savepoint = w.change
	w.savepoint.Result = head
}

// SetSavepoint makes the changes so far survive Rollback. They remain part of the next sealed change.
func (w *Writer) SetSavepoint() {
	if w.HasUnsavedChanges() {
		w.sealSavepoint()
	}
}

// AcquireSavepoint is SetSavepoint, and pins the resulting version, which may never be published.
func (w *Writer) AcquireSavepoint() *Version {
	w.SetSavepoint()
	w.savepoint.Result.Retain()
	return w.savepoint.Result
}

// HasUnsavedChanges reports whether Rollback would discard anything.
func (w *Writer) HasUnsavedChanges() bool {
	return len(w.change.keys) > len(w.savepoint.keys) || w.changes.hasUntrackedChanges || w.pending.pageCounts != w.savepoint.Result.pageCounts
}

func (w *Writer) sealSavepoint() {
	previous := w.savepoint
	w.savepoint = w.change
	w.savepoint.Result = w.sealVersion()
	w.hasSpilled = false
	w.changes.addSet(w.savepoint.Result.sequence, w.change.keys[len(previous.keys):])
	if previous.Result != previous.Base {
		previous.Result.Release()
	}
}

func (w *Writer) sealChange() *Change {
	w.sealSavepoint()
	sealed := w.savepoint
	w.startChange(sealed.Result)
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.store.unpublished = append(w.store.unpublished, &sealed)
	return &sealed
}

// Seal makes the changes an immutable version, on which the writer continues. Store.Acquire returns
// it only after Store.Publish. Seal does no I/O, but waits if the writer is ahead of a flush.
func (w *Writer) Seal() *Change {
	sealed := w.sealChange()
	w.applyBackpressure()
	return sealed
}

func (w *Writer) applyBackpressure() {
	if w.store.cache.hasBacklogBeyond(pressureSixteenths) {
		select {
		case w.store.pressure <- struct{}{}:
		default:
		}
		w.store.counters.writerWaitCount.Add(1)
		w.store.throttle.waitForProgress(w.store.cache)
		w.store.counters.writerWaitCount.Add(-1)
	}
}

// Commit is Seal followed by Store.Publish.
func (w *Writer) Commit(index uint64, metadata []byte) error {
	next, err := w.store.newLabel(index, metadata)
	if err == nil {
		w.store.publishChange(w.sealChange(), next)
		w.applyBackpressure()
	}
	return err
}

// Publish atomically makes the result of change the latest version, with index and a copy of metadata.
// That includes every change sealed before it. A version is durable only after Checkpoint. Publish may
// run concurrently with the writer, but not with Relabel, Writer.Commit or Writer.DiscardUnpublished.
func (s *Store) Publish(change *Change, index uint64, metadata []byte) error {
	next, err := s.newLabel(index, metadata)
	if err == nil {
		s.publishChange(change, next)
	}
	return err
}

// Relabel records that the latest version is still current at index.
func (s *Store) Relabel(index uint64, metadata []byte) error {
	next, err := s.newLabel(index, metadata)
	if err == nil {
		s.latest.Load().label.Store(next)
	}
	return err
}

func (s *Store) newLabel(index uint64, metadata []byte) (*label, error) {
	if len(metadata) > MaxMetadataBytes {
		return nil, fmt.Errorf("publish index %d: metadata has %d bytes, the limit is %d", index, len(metadata), MaxMetadataBytes)
	}
	if previous := s.latest.Load().Metadata(); bytes.Equal(previous, metadata) {
		return &label{index, previous}, nil
	}
	return &label{index, bytes.Clone(metadata)}, nil
}

func (s *Store) publishChange(change *Change, next *label) {
	s.mutex.Lock()
	position := slices.Index(s.unpublished, change)
	skipped := s.unpublished[:position]
	s.unpublished = s.unpublished[position+1:]
	s.mutex.Unlock()

	change.Result.label.Store(next)
	previous := s.latest.Swap(change.Result)
	s.sequence.Store(change.Result.sequence)
	previous.Release()
	for _, earlier := range skipped {
		earlier.Result.Release()
	}
}

// DiscardUnpublished returns the writer to the content of the latest version. It copies the pages of
// that version over the changed ones, so an unpublished version that is still pinned stays valid.
func (w *Writer) DiscardUnpublished() error {
	w.Rollback()
	s, latest := w.store, w.store.latest.Load()
	if w.savepoint.Result == latest {
		return nil
	}
	w.sealChange()
	undone := Change{Result: latest, LowestCounts: latest.pageCounts}
	for _, change := range s.unpublished {
		undone.keys = append(undone.keys, change.keys...)
		undone.LowestCounts.limitTo(change.LowestCounts)
	}
	for space := range Space(SpaceCount) {
		if err := w.Truncate(space, latest.pageCounts[space]); err != nil {
			return err
		}
		for number := undone.LowestCounts[space]; number < latest.pageCounts[space]; number++ {
			undone.keys = append(undone.keys, makePageKey(space, number))
		}
	}
	var page [PageSize]byte
	for space, number := range undone.WrittenPages() {
		if err := latest.ReadPage(space, number, page[:]); err != nil {
			return err
		}
		if err := w.WritePage(space, number, page[:]); err != nil {
			return err
		}
	}
	s.publishChange(w.sealChange(), latest.label.Load())
	return nil
}
