package raftlog

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/raft"
)

// summary is the whole state except the data of entries. Each segment starts with one, so that opening
// a log replays only its newest segment.
type summary struct {
	raft.Restored
	// segments are in ascending order. Each holds a live entry, except perhaps the last.
	segments []*segment
	// Files with a number below setAsideBelow predate a repair. They are never recycled or deleted.
	setAsideBelow uint64
}

// setBase copies base.View, which may alias a large buffer.
func (s *summary) setBase(base raft.Base) {
	base.View = append([]byte(nil), base.View...)
	s.Base = base
}

// addView copies entry.Data, which may alias a large buffer.
func (s *summary) addView(entry raft.Entry) {
	entry.Data = slices.Clone(entry.Data)
	s.Views = append(s.Views, entry)
}

// findExcessView returns the index of the newest view that, with the later ones, exceeds maxBytes, or 0.
func (s *summary) findExcessView(maxBytes int64) raft.Index {
	for _, view := range slices.Backward(s.Views) {
		if maxBytes -= int64(len(view.Data)); maxBytes < 0 {
			return view.Index
		}
	}
	return 0
}

// applyWrite updates Restored. After an error its content is undefined.
func (s *summary) applyWrite(write raft.Write) error {
	if write.HardState != nil {
		s.HardState = *write.HardState
	}
	if write.Reset != nil {
		s.setBase(*write.Reset)
		s.LastIndex, s.Commit, s.Terms, s.Views = s.Base.Index, s.Base.Index, nil, nil
	}
	if err := s.appendEntries(write.Entries); err != nil {
		return err
	}
	if write.Compact != nil && write.Compact.Index > s.Base.Index {
		if write.Compact.Index > s.LastIndex {
			return fmt.Errorf("compaction index %d exceeds last index %d", write.Compact.Index, s.LastIndex)
		}
		s.compactTo(*write.Compact)
	}
	s.Commit = min(max(s.Commit, write.Commit, s.Base.Index), s.LastIndex)
	return nil
}

func (s *summary) appendEntries(entries []raft.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	first := entries[0].Index
	if first <= s.Base.Index || first > s.LastIndex+1 {
		return fmt.Errorf("first index %d is outside the range %d to %d", first, s.Base.Index+1, s.LastIndex+1)
	}
	s.truncateAfter(first - 1)
	for _, entry := range entries {
		if s.LastIndex++; entry.Index != s.LastIndex {
			return fmt.Errorf("entry has index %d, expected %d", entry.Index, s.LastIndex)
		}
		if len(s.Terms) == 0 || s.Terms[len(s.Terms)-1].Term != entry.Term {
			s.Terms = append(s.Terms, raft.TermStart{Term: entry.Term, Index: entry.Index})
		}
		if entry.Kind == raft.EntryView {
			s.addView(entry)
		}
	}
	return nil
}

func (s *summary) truncateAfter(index raft.Index) {
	if index < s.LastIndex {
		s.LastIndex, s.Commit = index, min(s.Commit, index)
		s.Terms = slices.DeleteFunc(s.Terms, func(start raft.TermStart) bool { return start.Index > index })
		s.Views = slices.DeleteFunc(s.Views, func(view raft.Entry) bool { return view.Index > index })
	}
}

func (s *summary) compactTo(base raft.Base) {
	s.setBase(base)
	s.Views = slices.DeleteFunc(s.Views, func(view raft.Entry) bool { return view.Index <= base.Index })
	if base.Index == s.LastIndex {
		s.Terms = nil
		return
	}
	for len(s.Terms) > 1 && s.Terms[1].Index <= base.Index+1 {
		s.Terms = s.Terms[1:]
	}
	s.Terms[0].Index = base.Index + 1
}

func (s *summary) getActiveSegment() *segment { return s.segments[len(s.segments)-1] }

// iterateLiveSegments yields, newest first, each segment with a live entry and its last live index.
func (s *summary) iterateLiveSegments(yield func(*segment, raft.Index) bool) {
	last := s.LastIndex
	for _, candidate := range slices.Backward(s.segments) {
		if candidate.firstIndex == 0 || candidate.firstIndex > last {
			continue
		}
		if last <= s.Base.Index || !yield(candidate, last) {
			return
		}
		last = candidate.firstIndex - 1
	}
}

// dropObsoleteSegments removes the sealed segments that hold no live entry, and returns their numbers.
func (s *summary) dropObsoleteSegments() []uint64 {
	isNeeded := map[*segment]bool{s.getActiveSegment(): true}
	for live := range s.iterateLiveSegments {
		isNeeded[live] = true
	}
	var numbers []uint64
	s.segments = slices.DeleteFunc(s.segments, func(candidate *segment) bool {
		if !isNeeded[candidate] {
			numbers = append(numbers, candidate.number)
		}
		return !isNeeded[candidate]
	})
	return numbers
}

func (s *summary) cloneRestored() raft.Restored {
	restored := s.Restored
	restored.Terms = append([]raft.TermStart(nil), s.Terms...)
	restored.Views = append([]raft.Entry(nil), s.Views...)
	return restored
}
