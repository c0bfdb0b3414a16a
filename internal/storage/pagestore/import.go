package pagestore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrInvalidTransfer is wrapped by errors about received pages. It implies no local damage.
var ErrInvalidTransfer = errors.New("invalid page transfer")

// Import replaces the content of a store by that of another store's Export. In a pass, each group goes
// through InspectGroup, IncomingGroup.SetPages and StoreGroup, in any order and concurrently. A further pass
// stores only the pages that differ from the previous one. Install publishes the result of the last pass.
// Checkpoints wait until Close.
//
// An import writes its own table nodes, so it also repairs damaged ones.
type Import struct {
	store  *Store
	unlock func()
	base   *table // The local pages at the start.
	// idleWriters holds each of writers that no StoreGroup uses. Whoever takes all of them excludes StoreGroup.
	idleWriters chan *importWriter
	writers     []*importWriter
	queueLimit  atomic.Pointer[deviceQueueLimit]

	mutex       sync.Mutex // It guards the fields below and Store.segments.
	description Description
	pass        int // From 1.
	// groups is indexed by the key of a group's first page.
	groups map[pageKey]importedGroup
	// liveBytes counts the records of the groups whose pass is not 0, with their leaves and the bases of their deltas.
	liveBytes map[segmentID]int64
	// readable has the segments of every group of an earlier pass or import.
	readable *table
	// err is the first failure of a write, or errInstalled. It ends the import.
	err error
}

var errInstalled = errors.New("the import is installed")

// importedGroup is the page table leaf of a stored group.
type importedGroup struct {
	leaf entry
	pass int // It is 0 for a group of an earlier import, whose pages are not yet verified.
}

// BeginImport starts the first pass over the version with description. The caller must close the import.
func (s *Store) BeginImport(ctx context.Context, description Description) (*Import, error) {
	unlock, err := s.lockDiskUrgently(ctx) // The transfer has its own pace.
	if err != nil {
		return nil, err
	}
	if err := s.removeUnusedSegments(ctx); err != nil {
		unlock()
		return nil, err
	}
	i := &Import{
		store: s, unlock: unlock, base: s.latest.Load().base.bypassDeltaCache(), description: description, pass: 1,
		groups: map[pageKey]importedGroup{}, liveBytes: map[segmentID]int64{},
	}
	for key, leaf := range s.staged.leaves {
		i.groups[key] = importedGroup{leaf: leaf}
	}
	i.readable = s.staged.table
	i.openWriters()
	return i, nil
}

// BeginPass starts a pass over the version with description. No other method may be running.
func (i *Import) BeginPass(description Description) error {
	if err := i.flushWriters(); err != nil {
		return err
	}
	i.description, i.readable = description, i.listSegments()
	i.pass++
	return nil
}

// Groups yields the groups of the current pass. Those that no pass or earlier import has stored come first,
// so that an import progresses however often it is interrupted.
func (i *Import) Groups() iter.Seq[Group] {
	i.mutex.Lock()
	stored, pageCounts := maps.Clone(i.groups), i.description.PageCounts
	i.mutex.Unlock()
	return func(yield func(Group) bool) {
		for _, selectsStored := range [...]bool{false, true} {
			for group := range pageCounts.Groups() {
				if _, isStored := stored[group.getKey(0)]; isStored == selectsStored && !yield(group) {
					return
				}
			}
		}
	}
}

// CountStoredPages returns the number of pages in the groups that any pass or earlier import has stored.
func (i *Import) CountStoredPages() (pageCount int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for key := range i.groups {
		if key.isWithin(i.description.PageCounts) {
			pageCount += int64(min(GroupSize, i.description.PageCounts[key>>32]-uint32(key)))
		}
	}
	return pageCount
}

// Install atomically makes the version of the last pass the last checkpoint and the latest version. It
// discards the unpublished changes of the writer, which must be idle. Pinned versions stay valid.
func (i *Import) Install(ctx context.Context) error {
	for group := range i.description.PageCounts.Groups() {
		if i.groups[group.getKey(0)].pass != i.pass {
			return fmt.Errorf("%w: the group at %v is not stored", ErrInvalidTransfer, group.getKey(0))
		}
	}
	s := i.store
	installed, err := i.buildTable(ctx)
	if err == nil {
		err = s.commitCheckpoint(ctx, checkpoint{i.description, installed})
	}
	if err != nil {
		return i.recordFailure(fmt.Errorf("install index %d: %w", i.description.Index, err))
	}
	i.err = errInstalled
	s.writer.publishCheckpoint(s.durable)
	s.dropStagedImport()
	return nil
}

// buildTable syncs the groups of the last pass and writes the table nodes above them.
func (i *Import) buildTable(ctx context.Context) (*table, error) {
	s := i.store
	if err := i.removeGroupsBeyondEnd(); err != nil {
		return nil, err
	}
	if err := i.syncWriters(); err != nil {
		return nil, err
	}
	tableEditor := s.newEditor(ctx, &table{}, s.writer.pending.sequence)
	for _, key := range slices.Sorted(maps.Keys(i.groups)) {
		leaf := i.groups[key].leaf
		if err := tableEditor.setEntry(1, key, storedBlock{entry: leaf}); err != nil {
			return nil, err
		}
		adjustLiveBytes(i.liveBytes, storedBlock{entry: leaf}, -1) // The editor has counted it.
	}
	for id, liveBytes := range i.liveBytes {
		tableEditor.result.usage[id] = segmentUsage{s.segments.byID[id], tableEditor.result.usage[id].liveBytes + liveBytes}
	}
	return tableEditor.finishTable()
}

// removeGroupsBeyondEnd forgets the groups that an earlier pass stored and the last one lacks.
func (i *Import) removeGroupsBeyondEnd() error {
	for key, stored := range i.groups {
		if stored.pass == i.pass {
			continue
		}
		if stored.pass != 0 {
			if err := i.StoreGroup(i.InspectGroup(Group{Space: Space(key >> 32), FirstNumber: uint32(key)})); err != nil {
				return err
			}
		}
		delete(i.groups, key)
	}
	return nil
}

// recordFailure ends the import, unless err is nil. It returns the first failure.
func (i *Import) recordFailure(err error) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err == nil {
		i.err = err
	}
	return i.err
}

// Close ends the import. Without Install, it saves the progress, unless the disk is full: then the store needs
// the space more.
func (i *Import) Close() (err error) {
	defer i.unlock()
	defer i.closeWriters()
	if i.err == nil {
		err = i.SaveProgress()
	}
	if errors.Is(i.err, ErrNoSpace) {
		i.store.dropStagedImport()
	}
	return err
}

// publishCheckpoint publishes installed, whose table has the pending sequence.
func (w *Writer) publishCheckpoint(installed checkpoint) {
	w.Rollback()
	for space := range Space(SpaceCount) {
		w.discardPages(space, 0)
	}
	w.store.mutex.Lock()
	w.pending.pageCounts = installed.description.PageCounts
	w.pending.base, w.pending.baseLimits = installed.table, installed.description.PageCounts
	w.store.mutex.Unlock()
	w.store.publishChange(w.sealChange(), &label{installed.description.Index, installed.description.Metadata})
}
