package raft

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
)

const (
	// entryOverheadBytes is the memory that an Entry takes besides its data.
	entryOverheadBytes = 48
	// maxTailCount and maxDiskReadBytes bound the two longest steps of a Core, which delay every
	// request: moving the tail to a new array, and reading older entries.
	maxTailCount     = 1 << 15
	maxDiskReadBytes = 256 << 10
)

// entryLog is the log as it will be once every queued write is durable.
type entryLog struct {
	reader LogReader
	writes writeQueue

	// Invariant: base.Index <= commit <= last.Index.
	base, last Position
	commit     Index
	// delivered is the last index handed to the state machine, and applied the last that it reported.
	delivered, applied Index

	// terms covers the entries after base.
	terms []TermStart
	// views[0] is in effect at base, and the others are the view entries after it.
	views []*membership.View

	// tail is a suffix of the log that includes every entry that is not yet durable. Messages and
	// writes alias it, so its elements are never overwritten.
	tail                    []Entry
	tailBytes, maxTailBytes int
	// evictedBytes counts the evicted entries that the array behind tail may still reference.
	evictedBytes int
}

func restoreLog(restored Restored, reader LogReader, maxTailBytes int) (entryLog, error) {
	base := restored.Base
	log := entryLog{
		reader: reader, writes: writeQueue{durableIndex: restored.LastIndex},
		base: Position{Index: base.Index, Term: base.Term}, last: Position{Index: restored.LastIndex},
		commit: restored.Commit, delivered: base.Index, applied: base.Index,
		terms: slices.Clone(restored.Terms), views: []*membership.View{{}}, maxTailBytes: maxTailBytes,
	}
	log.last = log.getPosition(restored.LastIndex)
	var err error
	if base.Index > 0 {
		if log.views[0], err = membership.DecodeView(base.View); err != nil {
			return entryLog{}, err
		}
	}
	for _, entry := range restored.Views {
		view, err := decodeViewEntry(entry)
		if err != nil {
			return entryLog{}, err
		}
		log.views = append(log.views, view)
	}
	return log, nil
}

func (l *entryLog) latestView() *membership.View { return l.views[len(l.views)-1] }

func (l *entryLog) committedView() *membership.View { return l.views[l.findViewOffset(l.commit)] }

// findViewOffset returns the offset in views of the view in effect at index.
func (l *entryLog) findViewOffset(index Index) int {
	offset := len(l.views) - 1
	for offset > 0 && Index(l.views[offset].Index) > index {
		offset--
	}
	return offset
}

// getPosition returns index with its term, which is 0 outside the range from base to last.
func (l *entryLog) getPosition(index Index) Position {
	if index == l.base.Index {
		return l.base
	}
	if index > l.base.Index && index <= l.last.Index {
		for _, start := range slices.Backward(l.terms) {
			if start.Index <= index {
				return Position{Index: index, Term: start.Term}
			}
		}
	}
	return Position{Index: index}
}

// containsPosition reports whether the log holds position. A compacted index is committed, so it matches.
func (l *entryLog) containsPosition(position Position) bool {
	return position.Index < l.base.Index || position.Index <= l.last.Index && l.getPosition(position.Index) == position
}

// findMatchCandidate returns the last index at which this log can equal one that ends at other.
func (l *entryLog) findMatchCandidate(other Position) Index {
	index := min(other.Index, l.last.Index)
	for offset := len(l.terms) - 1; offset >= 0 && l.terms[offset].Term > other.Term; offset-- {
		index = min(index, l.terms[offset].Index-1)
	}
	return index
}

// findRetryPosition returns the newest entry that may match a log whose entry rejected did not.
func (l *entryLog) findRetryPosition(rejected Position) Position {
	return l.getPosition(l.findMatchCandidate(Position{Index: rejected.Index - 1, Term: rejected.Term}))
}

// mergeEntries stores entries, whose predecessor the log contains, in place of any that conflict.
// It stores nothing and returns false if a committed entry conflicts.
func (l *entryLog) mergeEntries(entries []Entry) bool {
	for len(entries) > 0 && l.containsPosition(Position{Index: entries[0].Index, Term: entries[0].Term}) {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return true
	}
	first := entries[0].Index
	if first <= l.commit {
		return false
	}
	if first <= l.last.Index {
		l.truncateAfter(first - 1)
	}
	for _, entry := range entries {
		l.pushEntry(entry.Term, entry.Kind, entry.Data)
	}
	l.persistFrom(first)
	return true
}

// pushEntry appends an entry in memory. The caller then calls persistFrom.
func (l *entryLog) pushEntry(term Term, kind EntryKind, data []byte) {
	entry := Entry{Index: l.last.Index + 1, Term: term, Kind: kind, Data: data}
	if term < l.last.Term {
		panic(fmt.Sprintf("append entry %d: term %d is below the last term %d", entry.Index, term, l.last.Term))
	}
	if term != l.last.Term || len(l.terms) == 0 {
		l.terms = append(l.terms, TermStart{Term: term, Index: entry.Index})
	}
	if kind == EntryView {
		view, err := decodeViewEntry(entry)
		if err != nil {
			panic(fmt.Sprintf("append view: %v", err))
		}
		l.views = append(l.views, view)
	}
	l.last = Position{Index: entry.Index, Term: term}
	if len(l.tail) == cap(l.tail) {
		l.reallocateTail()
	}
	l.tail = append(l.tail, entry)
	l.tailBytes += len(data) + entryOverheadBytes
}

// persistFrom queues the write of the entries from first onward.
func (l *entryLog) persistFrom(first Index) {
	l.writes.addEntries(l.tail, first)
}

func (l *entryLog) truncateAfter(index Index) {
	keptCount := max(0, len(l.tail)-int(l.last.Index-index))
	l.tailBytes -= measureEntries(l.tail[keptCount:])
	l.tail = slices.Clip(l.tail[:keptCount])
	l.last = l.getPosition(index)
	l.terms = slices.DeleteFunc(l.terms, func(start TermStart) bool { return start.Index > index })
	l.views = l.views[:l.findViewOffset(index)+1]
	l.writes.limitDurableIndex(index)
}

// resetToBase discards every entry and continues after base, whose decoded view is view.
func (l *entryLog) resetToBase(base Base, view *membership.View) {
	l.writes.limitDurableIndex(l.commit)
	l.writes.pending = append(l.writes.pending, Write{Reset: &base})
	l.base = Position{Index: base.Index, Term: base.Term}
	l.last, l.commit = l.base, base.Index
	l.terms, l.views = nil, []*membership.View{view}
	l.tail, l.tailBytes = nil, 0
}

// compactThrough discards the entries up to index, which is committed, durable and above base.
func (l *entryLog) compactThrough(index Index) {
	l.base = l.getPosition(index)
	l.views = slices.Delete(l.views, 0, l.findViewOffset(index))
	for len(l.terms) > 1 && l.terms[1].Index <= index+1 {
		l.terms = l.terms[1:]
	}
	l.terms[0].Index = index + 1
	base := &Base{Index: index, Term: l.base.Term, View: membership.EncodeView(l.views[0])}
	l.writes.pending = append(l.writes.pending, Write{Compact: base, Commit: index})
}

// evictEntries drops the oldest durable entries from memory until the tail fits its limits.
func (l *entryLog) evictEntries() {
	for (l.tailBytes > l.maxTailBytes || len(l.tail) > maxTailCount) && l.tail[0].Index <= l.writes.durableIndex {
		size := measureEntries(l.tail[:1])
		l.tail, l.tailBytes, l.evictedBytes = l.tail[1:], l.tailBytes-size, l.evictedBytes+size
	}
	if l.evictedBytes > l.maxTailBytes/2 {
		l.reallocateTail()
	}
}

func (l *entryLog) reallocateTail() {
	l.tail, l.evictedBytes = append(make([]Entry, 0, 2*len(l.tail)+1), l.tail...), 0
}

func (l *entryLog) getTailStart() Index { return l.last.Index + 1 - Index(len(l.tail)) }

// getLastStoredIndex returns the limit of a disk read. It lies within the tail, because a background
// read that ended before the tail would never reach it while new entries evict old ones.
func (l *entryLog) getLastStoredIndex() Index { return max(l.getTailStart()-1, l.writes.durableIndex) }

// readEntries returns at least one entry from first up to last, and stops once they reach maxBytes.
func (l *entryLog) readEntries(first, last Index, maxBytes int) ([]Entry, error) {
	tailStart := l.getTailStart()
	if first < tailStart {
		entries, err := l.reader.ReadEntries(first, min(last, l.getLastStoredIndex()), min(maxBytes, maxDiskReadBytes))
		if err != nil {
			return nil, fmt.Errorf("read log from index %d: %w", first, err)
		}
		return entries, nil
	}
	entries := l.tail[first-tailStart : last+1-tailStart]
	entryCount := 1
	for size := measureEntries(entries[:1]); entryCount < len(entries) && size < maxBytes; entryCount++ {
		size += len(entries[entryCount].Data) + entryOverheadBytes
	}
	return entries[:entryCount:entryCount], nil
}

func measureEntries(entries []Entry) int {
	size := len(entries) * entryOverheadBytes
	for index := range entries {
		size += len(entries[index].Data)
	}
	return size
}
