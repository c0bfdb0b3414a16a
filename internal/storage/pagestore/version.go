package pagestore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// PageCounts holds a number of pages for each space.
type PageCounts [SpaceCount]uint32

// Sum returns the number of pages in all spaces.
func (p PageCounts) Sum() (totalCount int64) {
	for _, pageCount := range p {
		totalCount += int64(pageCount)
	}
	return totalCount
}

// limitTo lowers each count to at most that in limits.
func (p *PageCounts) limitTo(limits PageCounts) {
	for space := range p {
		p[space] = min(p[space], limits[space])
	}
}

// Description is the state of a version apart from the content of its pages.
type Description struct {
	Index      uint64
	Metadata   []byte // Immutable.
	PageCounts PageCounts
}

func (d Description) hasLabelOf(other Description) bool {
	return d.Index == other.Index && bytes.Equal(d.Metadata, other.Metadata)
}

// label is the position in the owner's log at which a version is current.
type label struct {
	index    uint64
	metadata []byte
}

// Version is an immutable state of all spaces. It is safe for concurrent use while it is pinned.
type Version struct {
	store      *Store
	sequence   uint64
	pageCounts PageCounts
	label      atomic.Pointer[label] // It is nil until the version is published.

	// The fields of this group are guarded by Store.mutex.
	base *table
	// baseLimits holds the lowest page counts since the base. Pages of the base beyond them were
	// truncated.
	baseLimits PageCounts
	// lowestCounts holds the lowest page counts since the preceding element of Store.versions.
	lowestCounts PageCounts
	// retiredFrames cover this version and no later one.
	retiredFrames []frameReference

	_        cpu.CacheLinePad
	pinCount atomic.Int64 // Once it has fallen to 0 it stays there.
	_        cpu.CacheLinePad
}

// Index returns the last log index at which the published version is known to be current, or 0 for an
// empty store. Store.Relabel can raise it.
func (v *Version) Index() uint64 { return v.label.Load().index }

// IsPublished reports whether the version has an index.
func (v *Version) IsPublished() bool { return v.label.Load() != nil }

// Metadata returns the metadata of a published version. The caller must not modify it.
func (v *Version) Metadata() []byte { return v.label.Load().metadata }

// Description describes a published version.
func (v *Version) Description() Description {
	current := v.label.Load()
	return Description{Index: current.index, Metadata: current.metadata, PageCounts: v.pageCounts}
}

// Sequence returns a positive number that increases with every version published since Open.
func (v *Version) Sequence() uint64 { return v.sequence }

// PageCount returns the number of pages in space.
func (v *Version) PageCount(space Space) uint32 { return v.pageCounts[space] }

// Retain adds a pin to a version that the caller has already pinned.
func (v *Version) Retain() {
	if !v.tryRetain() {
		panic(fmt.Sprintf("retain version with sequence %d: it is not pinned", v.sequence))
	}
}

func (v *Version) tryRetain() bool {
	for {
		pinCount := v.pinCount.Load()
		if pinCount == 0 {
			return false
		}
		if v.pinCount.CompareAndSwap(pinCount, pinCount+1) {
			return true
		}
	}
}

// Release removes one pin.
func (v *Version) Release() {
	pinCount := v.pinCount.Add(-1)
	if pinCount < 0 {
		panic(fmt.Sprintf("release version with sequence %d: it is not pinned", v.sequence))
	}
	if pinCount == 0 {
		v.store.removeVersion(v)
	}
}

// removeVersion recycles the frames that only version could read.
func (s *Store) removeVersion(version *Version) {
	const maxPrefetchedFrames = 2048 // Their cache lines fit in a second-level cache.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := s.findVersionLocked(version.sequence)
	s.cache.prefetchForUnlinking(version.retiredFrames[:min(len(version.retiredFrames), maxPrefetchedFrames)])
	for _, reference := range version.retiredFrames {
		if position > 0 && s.cache.isCurrent(reference) {
			if previous := s.versions[position-1]; s.cache.frames[reference.index].begin.Load() <= previous.sequence {
				previous.retiredFrames = append(previous.retiredFrames, reference)
				continue
			}
		}
		if !s.deltas.isEnabled.Load() || s.cache.isDirty(reference.index) { // See encodeFromCache.
			s.cache.freeFrameLocked(reference)
		}
	}
	s.writer.spareReferences, version.retiredFrames = version.retiredFrames[:0], nil
	s.versions[position+1].lowestCounts.limitTo(version.lowestCounts)
	s.versions = slices.Delete(s.versions, position, position+1)
}

// findVersionLocked returns the position in s.versions of the first version at or after sequence.
func (s *Store) findVersionLocked(sequence uint64) int {
	position, _ := slices.BinarySearchFunc(s.versions, sequence, func(version *Version, sequence uint64) int {
		return cmp.Compare(version.sequence, sequence)
	})
	return position
}

// acquireVersionsBefore pins the versions before sequence and returns them, oldest first.
func (s *Store) acquireVersionsBefore(sequence uint64) []*Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pinned []*Version
	for _, version := range s.versions[:s.findVersionLocked(sequence)] {
		if version.tryRetain() {
			pinned = append(pinned, version)
		}
	}
	return pinned
}
