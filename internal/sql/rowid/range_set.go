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

func (s *rangeSet) addRange(added rowidRange) {
	start := s.findRange(added.first - 1)
	end := start
	for ; end < len(*s) && (*s)[end].first-1 <= added.last; end++ {
		added = rowidRange{min(added.first, (*s)[end].first), max(added.last, (*s)[end].last)}
	}
	*s = slices.Replace(*s, start, end, added)
}

// fillGapAfter merges the range at index with the next one.
func (s *rangeSet) fillGapAfter(index int) {
	(*s)[index].last = (*s)[index+1].last
	*s = slices.Delete(*s, index+1, index+2)
}
