package job

import (
	"bytes"
	"errors"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
)

// searchWatch detects a concurrent change of an entry that a search has visited, or would now visit. It implements
// sqlite.SearchObserver.
//
// A search depends on the leaves and overflow pages that it has fetched. Of an interior page it depends only on the
// entries that bound the fetched children, so a split elsewhere in the b-tree is no conflict.
type searchWatch struct {
	// hasLookup has an element for the root of each searched b-tree.
	hasLookup      map[uint32]bool
	hasHiddenInput bool
	// fetched holds the pages since the last call of addFetchedPages.
	fetched bitset.BitSet
	// Any write of one of exactPages is a conflict. boundingPages holds the other interior pages.
	exactPages, boundingPages bitset.BitSet
	page, otherPage           fileformat.Page
}

func (s *searchWatch) ObserveTree(root uint32, hasLookup bool) {
	if s.hasLookup == nil {
		s.hasLookup = map[uint32]bool{}
	}
	s.hasLookup[root] = s.hasLookup[root] || hasLookup
}

func (s *searchWatch) ObserveHiddenInput() { s.hasHiddenInput = true }

func (s *searchWatch) ObservePage(number uint32) { s.fetched.Set(uint(number)) }

// addFetchedPages watches the fetched pages of the b-trees at roots, which the searches have read from file. SQLite can
// read an overflow page past its cache, so readPages must hold the pages that it has read from the file.
func (s *searchWatch) addFetchedPages(file *fileformat.File, roots []uint32, readPages *bitset.BitSet) error {
	defer s.fetched.ClearAll()
	for _, root := range roots {
		hasLookup := s.hasLookup[root] || s.hasHiddenInput
		for pending := []fileformat.Reference{{Number: root}}; len(pending) > 0; {
			next := pending[len(pending)-1]
			if pending = pending[:len(pending)-1]; !s.fetched.Test(uint(next.Number)) && (!next.IsOverflow || !readPages.Test(uint(next.Number))) {
				continue
			}
			if next.IsOverflow && s.exactPages.Test(uint(next.Number)) { // This also ends a cycle in a damaged chain.
				continue
			}
			s.fetched.Clear(uint(next.Number))
			var err error
			if pending, err = file.AppendChildren(pending, next, &s.page); err != nil {
				return err
			}
			if hasLookup || next.IsOverflow || s.page.IsLeaf() {
				s.exactPages.Set(uint(next.Number))
			} else {
				s.boundingPages.Set(uint(next.Number))
			}
		}
	}
	return nil
}

// checkWrites returns errConflict if a search could have another result in newFile, which differs from oldFile in written.
func (s *searchWatch) checkWrites(oldFile, newFile *fileformat.File, written *bitset.BitSet) error {
	if s.exactPages.IntersectionCardinality(written) > 0 {
		return errConflict
	}
	for number := range s.boundingPages.Intersection(written).EachSet() {
		oldBounds, oldError := s.listBounds(oldFile, uint32(number), &s.page)
		newBounds, newError := s.listBounds(newFile, uint32(number), &s.otherPage)
		if err := errors.Join(oldError, newError); err != nil && !errors.Is(err, fileformat.ErrMalformed) {
			return err
		} else if err != nil || len(oldBounds) != len(newBounds) {
			return errConflict
		}
		for index, bounds := range oldBounds {
			if other := newBounds[index]; bounds.child != other.child || !bytes.Equal(bounds.lower, other.lower) || !bytes.Equal(bounds.upper, other.upper) {
				return errConflict
			}
		}
	}
	return nil
}

// childBounds holds the entries of an interior page before and after a child. They are nil at the ends of the page.
type childBounds struct {
	child        uint32
	lower, upper []byte
}

// listBounds returns the bounds of the watched children of a page. They alias buffer.
func (s *searchWatch) listBounds(file *fileformat.File, number uint32, buffer *fileformat.Page) (watched []childBounds, _ error) {
	if err := file.ReadPage(number, buffer[:]); err != nil {
		return nil, err
	}
	var lower []byte
	err := file.VisitChildren(number, buffer, func(child uint32, divider []byte) {
		if s.exactPages.Test(uint(child)) || s.boundingPages.Test(uint(child)) {
			watched = append(watched, childBounds{child, lower, divider})
		}
		lower = divider
	})
	return watched, err
}
