package raftlog

import (
	"errors"
	"syscall"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
)

// ScrubSegment reads the first segment with a number above previousNumber from the device, and verifies it. It returns that
// segment's number, or 0 after the last one. It reports damage as a *raft.UnreadableError with all live entries of the segment.
func (l *Log) ScrubSegment(previousNumber uint64) (number uint64, _ error) {
	whole, first, lastHash := l.locateSegmentAfter(previousNumber)
	if whole.segment == nil {
		return 0, nil
	}
	number = whole.segment.number
	if file, err := l.fileSystem.Open(l.getSegmentPath(number), filesystem.ReadOnly); err == nil { // The read reports a failure.
		if next, _, _ := l.locateSegmentAfter(number); next.segment != nil {
			filesystem.EvictFromCache(file)
		} else { // Each later append to an evicted page would first read it from the device.
			filesystem.EvictPrefixFromCache(file, whole.end)
		}
		file.Close()
	}
	err := l.verifyHeader(number)
	if err == nil {
		_, err = l.scanSegment(whole, lastHash)
	}
	if err == nil || !l.isSegmentInUse(whole.segment) { // A compacted segment may have been recycled during the read.
		return number, nil
	}
	return number, l.classifyReadError(err, whole, first)
}

// locateSegmentAfter also returns the index of the segment's first live entry, and the hash of its last record.
func (l *Log) locateSegmentAfter(previousNumber uint64) (whole extent, first raft.Index, lastHash uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, candidate := range l.durable.segments {
		if candidate.number <= previousNumber {
			continue
		}
		whole = extent{segment: candidate, offset: segmentHeaderSize, end: candidate.end}
		for live, lastIndex := range l.durable.iterateLiveSegments {
			if live == candidate {
				first, whole.lastIndex = max(live.firstIndex, l.durable.Base.Index+1), lastIndex
			}
		}
		return whole, first, candidate.lastHash
	}
	return extent{}, 0, 0
}

// classifyReadError returns a *raft.UnreadableError if err, from a read of located, shows damage. The next group then begins
// another segment, because a start replays the whole of the newest one.
func (l *Log) classifyReadError(err error, located extent, first raft.Index) error {
	if !errors.Is(err, ErrCorrupt) && !errors.Is(err, syscall.EIO) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.damagedNumber.Store(max(l.damagedNumber.Load(), located.segment.number))
	return &raft.UnreadableError{First: first, Last: located.lastIndex, Cause: err}
}
