package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"quorate/internal/consensus/raft"
)

// extent is a byte range of a segment whose live entries end at lastIndex.
type extent struct {
	segment     *segment
	offset, end int64
	lastIndex   raft.Index
	isIndexed   bool
}

// ReadEntries implements raft.LogReader. It never waits for Persist. It returns ErrUnavailable if first
// is not stored, and a *raft.UnreadableError if the entry at first is damaged.
func (l *Log) ReadEntries(first, last raft.Index, maxBytes int) ([]raft.Entry, error) {
	var result []raft.Entry
	for next, size := first, 0; ; {
		entries, err := l.readChunk(next)
		if err != nil && len(result) == 0 {
			return nil, err
		} else if err != nil {
			return result, nil // A read that starts at next reports the error.
		}
		for _, entry := range entries {
			result, next, size = append(result, entry), next+1, size+len(entry.Data)
			if next > last || size > maxBytes {
				return result, nil
			}
		}
	}
}

// readChunk returns the live entries from index to the end of its chunk.
func (l *Log) readChunk(index raft.Index) ([]raft.Entry, error) {
	for {
		located, err := l.locateEntry(index)
		if err != nil {
			return nil, err
		}
		var entries []raft.Entry
		if located.isIndexed {
			if entries, err = l.readExtent(located, index); err == nil {
				return entries, nil
			}
		} else {
			err = l.indexSegment(located)
		}
		// A segment that was compacted during the read may have been recycled. That is not corruption.
		if err != nil && l.isSegmentInUse(located.segment) {
			return nil, l.classifyReadError(err, located, index)
		}
	}
}

func (l *Log) isSegmentInUse(candidate *segment) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.durable.segments, candidate)
}

func (l *Log) locateEntry(index raft.Index) (extent, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for live, lastIndex := range l.durable.iterateLiveSegments {
		if index <= l.durable.Base.Index || index > lastIndex || index < live.firstIndex {
			continue
		}
		located := extent{segment: live, offset: segmentHeaderSize, end: live.end, lastIndex: lastIndex}
		if next := live.findChunkAfter(index); next > 0 {
			located.offset, located.isIndexed = live.chunks[next-1].offset, true
			if next < len(live.chunks) {
				located.end, located.lastIndex = live.chunks[next].offset, min(lastIndex, live.chunks[next].firstIndex-1)
			}
		}
		return located, nil
	}
	return extent{}, fmt.Errorf("%w: index %d is outside the range %d to %d",
		ErrUnavailable, index, l.durable.Base.Index+1, l.durable.LastIndex)
}

// findChunkAfter returns the position in s.chunks of the first chunk that starts after index.
func (s *segment) findChunkAfter(index raft.Index) int {
	return sort.Search(len(s.chunks), func(position int) bool { return s.chunks[position].firstIndex > index })
}

// indexSegment takes a sealed segment, whose fields other than chunks do not change.
func (l *Log) indexSegment(whole extent) error {
	scanned, err := l.scanSegment(whole, whole.segment.lastHash)
	if err != nil {
		return err
	}
	if scanned.firstIndex != whole.segment.firstIndex {
		return l.newCorruptionError(scanned.number, "starts at index %d, expected %d", scanned.firstIndex, whole.segment.firstIndex)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	whole.segment.chunks = scanned.chunks
	return nil
}

// scanSegment verifies the records of whole, of which the last must have lastHash.
func (l *Log) scanSegment(whole extent, lastHash uint64) (*segment, error) {
	scanned := newSegment(whole.segment.number)
	err := l.scanRecords(scanned.number, whole.offset, whole.end, func(current record) error {
		scanned.addRecord(current.recordHeader)
		return nil
	})
	if err == nil && scanned.lastHash != lastHash {
		err = l.newCorruptionError(scanned.number, "belongs to another history of this log")
	}
	return scanned, err
}

func (l *Log) readExtent(located extent, first raft.Index) ([]raft.Entry, error) {
	var entries []raft.Entry
	err := l.scanRecords(located.segment.number, located.offset, located.end, func(current record) error {
		if current.firstIndex == 0 || raft.Index(current.firstIndex) > located.lastIndex {
			return nil
		}
		write, err := current.decodeWrite()
		for _, entry := range write.Entries {
			if entry.Index >= first && entry.Index <= min(located.lastIndex, first+raft.Index(len(entries))) {
				entries = append(entries[:entry.Index-first], entry)
			}
		}
		return err
	})
	if next := first + raft.Index(len(entries)); err == nil && next <= located.lastIndex {
		err = l.newCorruptionError(located.segment.number, "lacks the entry with index %d", next)
	}
	return entries, err
}

// RetainedBytes returns the bytes on disk, after compression, that hold the stored entries. It may
// include compacted entries in the oldest segment.
func (l *Log) RetainedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var total int64
	for live := range l.durable.iterateLiveSegments {
		total += live.end
		if next := live.findChunkAfter(l.durable.Base.Index + 1); next > 0 {
			total -= live.chunks[next-1].offset
		}
	}
	return total
}

// FindCompactionIndex returns an index such that compacting up to it keeps at least retainBytes on
// disk. It returns the base index if the log is smaller than that. Less is kept if the views would
// exceed an eighth of retainBytes or a quarter of a record, because each summary repeats them.
func (l *Log) FindCompactionIndex(retainBytes int64) raft.Index {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.findIndexByDiskBytes(retainBytes), l.durable.findExcessView(min(retainBytes/8, maxPayloadSize/4)))
}

func (l *Log) findIndexByDiskBytes(retainBytes int64) raft.Index {
	if retainBytes <= 0 {
		return l.durable.LastIndex
	}
	for live, lastIndex := range l.durable.iterateLiveSegments {
		if live.end < retainBytes {
			retainBytes -= live.end
			continue
		}
		firstKept := live.firstIndex
		for _, candidate := range live.chunks {
			if live.end-candidate.offset >= retainBytes {
				firstKept = candidate.firstIndex
			}
		}
		return max(min(firstKept-1, lastIndex), l.durable.Base.Index)
	}
	return l.durable.Base.Index
}
