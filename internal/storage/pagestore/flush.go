package pagestore

import (
	"cmp"
	"context"
	"slices"
)

// dirtyPage is a copy of the header of a dirty frame.
type dirtyPage struct {
	key        pageKey
	begin, end uint64
	index      frameIndex
}

// dirtyPages yields at least the frames that are dirty throughout the call. It takes no lock.
func (c *cache) dirtyPages(yield func(dirtyPage) bool) {
	for index := range c.dirtyFrames {
		candidate := &c.frames[index]
		reference := frameReference{index, candidate.generation.Load()}
		if reference.generation&1 == 0 || !c.isDirty(index) {
			continue
		}
		page := dirtyPage{pageKey(candidate.key.Load()), candidate.begin.Load(), candidate.end.Load(), index}
		if c.isCurrent(reference) && !yield(page) {
			return
		}
	}
}

// collectDirtyPages returns the dirty frames that begin at or before sequence. The caller holds diskLock,
// and the result is valid until the next call. It does not take mutex: the frames that a pinned version
// needs cannot be recycled.
func (s *Store) collectDirtyPages(sequence uint64) []dirtyPage {
	pages := slices.Grow(s.dirtyPages[:0], int(s.cache.dirtyCount.Load()))
	for page := range s.cache.dirtyPages {
		if page.begin <= sequence {
			pages = append(pages, page)
		}
	}
	s.dirtyPages = pages
	return pages
}

// flushVersionsBefore flushes every pinned version before sequence. The caller holds diskLock.
func (s *Store) flushVersionsBefore(ctx context.Context, sequence uint64) error {
	versions := s.acquireVersionsBefore(sequence)
	err := s.flushVersions(ctx, versions...)
	for _, version := range versions {
		version.Release()
	}
	return err
}

// flushVersions gives each of the pinned versions, which ascend, a base of its own and marks the
// frames that are no longer needed as clean. The caller holds diskLock.
func (s *Store) flushVersions(ctx context.Context, versions ...*Version) error {
	if len(versions) == 0 || s.segments.failure != nil {
		return s.segments.failure
	}
	remaining := s.collectDirtyPages(versions[len(versions)-1].sequence)
	if len(versions) > 1 {
		slices.SortFunc(remaining, func(a, b dirtyPage) int { return cmp.Compare(a.begin, b.begin) })
	}
	defer s.markFlushedFramesClean()
	for _, version := range versions {
		count := 0
		for count < len(remaining) && remaining[count].begin <= version.sequence {
			count++
		}
		if err := s.flushVersion(ctx, version, remaining[:count]); err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	return nil
}

// flushVersion writes the table of version. candidates includes every frame that its base lacks.
func (s *Store) flushVersion(ctx context.Context, version *Version, candidates []dirtyPage) error {
	base := version.base // Only the holder of diskLock changes the base of a sealed version.
	if base.sequence == version.sequence {
		return nil
	}
	pages := slices.DeleteFunc(candidates, func(page dirtyPage) bool {
		return page.begin <= base.sequence || page.end <= version.sequence
	})
	slices.SortFunc(pages, func(a, b dirtyPage) int { return cmp.Compare(a.key, b.key) })

	tableEditor := s.newEditor(ctx, base, version.sequence)
	if err := tableEditor.truncateSpaces(version.baseLimits); err != nil {
		return err
	}
	flushedBytes, err := s.flushPages(tableEditor, version, pages)
	if err != nil {
		return err
	}
	if err := s.adoptTable(version, tableEditor); err != nil {
		return err
	}
	return s.cleanSegments(ctx, version, flushedBytes)
}

// adoptTable finishes the table of tableEditor and makes it the base of version.
func (s *Store) adoptTable(version *Version, tableEditor *editor) error {
	flushed, err := tableEditor.finishTable()
	if err == nil {
		s.rebaseVersions(version, flushed)
	}
	return err
}

// rebaseVersions makes flushed the base of version and of the later versions that have an older base.
func (s *Store) rebaseVersions(version *Version, flushed *table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limits := version.pageCounts
	version.base, version.baseLimits = flushed, limits
	for _, later := range s.versions[s.findVersionLocked(version.sequence)+1:] {
		if later.base.sequence > flushed.sequence {
			break
		}
		limits.limitTo(later.lowestCounts)
		later.base, later.baseLimits = flushed, limits
	}
}

// markFlushedFramesClean makes the frames evictable that every version can read from its base. It selects
// them without the mutex, and holds that for a few frames at a time. The caller holds diskLock.
func (s *Store) markFlushedFramesClean() {
	const framesPerLock = 32
	s.mutex.Lock()
	flushedSequence := s.versions[len(s.versions)-1].base.sequence
	s.mutex.Unlock()
	candidates := make([]frameIndex, 0, framesPerLock)
	for index := range s.cache.dirtyFrames {
		if s.cache.frames[index].begin.Load() > flushedSequence {
			continue
		}
		if candidates = append(candidates, index); len(candidates) == framesPerLock {
			s.markCleanIfFlushed(candidates)
			candidates = candidates[:0]
		}
	}
	s.markCleanIfFlushed(candidates)
}

func (s *Store) markCleanIfFlushed(candidates []frameIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range candidates {
		// The oldest version that can read the frame has the oldest base.
		if begin := s.cache.frames[index].begin.Load(); s.versions[s.findVersionLocked(begin)].base.sequence >= begin {
			s.cache.markCleanLocked(index)
			// Encoding the log entry has read the frame once, which predicts no further use.
			s.cache.frames[index].referenced.Store(false)
		}
	}
}
