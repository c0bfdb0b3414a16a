package rowid

import (
	"math"
	"slices"
	"sort"
)

// rowidRange holds the rowids from first to last, inclusive.
type rowidRange struct{ first, last int64 }

// rangeSet is a set of positive rowids. Its ranges are sorted, and no two overlap or are adjacent.
type rangeSet []rowidRange

// findRange returns the index of the first range that ends at or after rowid.
func (s rangeSet) findRange(rowid int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].last >= rowid })
}

func (s rangeSet) containsRowid(rowid int64) bool {
	index := s.findRange(rowid)
	return index < len(s) && s[index].first <= rowid
}

// skipMembers returns the least rowid from start on that is not in s, or start if there is none.
func (s rangeSet) skipMembers(start int64) int64 {
	if index := s.findRange(start); index < len(s) && s[index].first <= start && s[index].last < math.MaxInt64 {
		return s[index].last + 1
	}
	return start
}

func (s rangeSet) getMaxRowid() int64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].last
}

func (s *rangeSet) addRowid(rowid int64) {
	ranges := *s
	index := ranges.findRange(rowid - 1)
	if index == len(ranges) || ranges[index].first-1 > rowid {
		*s = slices.Insert(ranges, index, rowidRange{rowid, rowid})
		return
	}
	ranges[index] = rowidRange{min(ranges[index].first, rowid), max(ranges[index].last, rowid)}
	if index+1 < len(ranges) && ranges[index+1].first-1 == rowid {
		s.fillGapAfter(index)
	}
}

// fillGapAfter merges the range at index with the next one.
func (s *rangeSet) fillGapAfter(index int) {
	(*s)[index].last = (*s)[index+1].last
	*s = slices.Delete(*s, index+1, index+2)
}
