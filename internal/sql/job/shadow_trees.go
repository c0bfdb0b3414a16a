package job

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// shadowTrees keeps the workspace's copies of some b-trees valid while the newest version changes the same b-trees, and
// finally replaces those by writing a bounded number of their pages.
//
// Invariant after rebase: each page of a copy is a root, is reserved, is in overwritten, or is shared, that is, has the same
// content in the same b-tree of the workspace's base. The workspace has changed no other page but its header.
type shadowTrees struct {
	workspace *workspace
	// original follows the b-trees in the base.
	original treePages
	// replaced holds the pages of original that the copies do not share. The publication frees them.
	replaced bitset.BitSet
	// overwritten holds the b-tree pages of original that the publication overwrites in place. Those need no second copy and
	// travel as patches, but delay other writes.
	overwritten      bitset.BitSet
	overwrittenCount int
	// roots lists the b-trees that addTree has received, and initialPageCount counts their pages before the first rebase.
	roots            []uint32
	initialPageCount int
	// parents holds the pointers of the pages that locateParents has met. Those of the other pages are as in original.
	parents parentMap
	// unparsedLeaves holds the changed leaves whose overflow pages are not in parents yet.
	unparsedLeaves bitset.BitSet

	// The remaining fields belong to one call of rebase. moved holds the pages that need a reserved number, and hasPointers
	// those changed pages that point to others.
	moved, hasPointers bitset.BitSet
	page, otherPage    fileformat.Page
}

// addTree must precede the first rebase after a change of the b-tree at root.
func (s *shadowTrees) addTree(root uint32) error {
	if slices.Contains(s.roots, root) {
		return nil
	}
	if s.roots = append(s.roots, root); !slices.Contains(s.original.roots, root) {
		if err := s.original.addTree(s.workspace.base, root); err != nil {
			return err
		}
	}
	return s.preservePage(root)
}

// getParent returns the page of a copy that points to child, or 0. It is valid for an overflow page only after locateParents.
func (s *shadowTrees) getParent(child uint32) uint32 {
	if parent := s.parents.get(child); parent != 0 || !s.original.members.Test(uint(child)) {
		return parent
	}
	return s.original.parents.get(child)
}

// preservePage makes the present content of a page independent of the base.
func (s *shadowTrees) preservePage(number uint32) error {
	w := s.workspace
	if w.changed.Contains(number) {
		return nil
	}
	if err := w.base.ReadPage(number, s.page[:]); err != nil {
		return err
	}
	return w.WritePage(number, s.page[:])
}

// rebase makes version the base of the workspace, which takes over its pin. written holds the pages that differ from
// the present base. The copies keep their content, and all other b-trees get that of version.
func (s *shadowTrees) rebase(version *pagestore.Version, written *bitset.BitSet) error {
	w := s.workspace
	file, err := w.job.manager.database.OpenFile(version)
	if err == nil {
		err = s.separateFromOriginal(file, written)
	}
	if err != nil {
		version.Release()
		return err
	}
	w.replaceBase(version, file)
	for number := range s.original.oldPages.EachSet() {
		if !s.original.newPages.Test(number) {
			s.replaced.Clear(number)
		}
	}
	for number := range s.original.newPages.EachSet() {
		if !s.original.oldPages.Test(number) {
			s.replaced.Set(number)
		}
	}
	return w.resetFreelist()
}

func (s *shadowTrees) separateFromOriginal(file *fileformat.File, written *bitset.BitSet) error {
	w := s.workspace
	if err := s.discardFreePages(); err != nil {
		return err
	}
	if err := s.original.advance(w.base, file, written); err != nil {
		return err
	}
	for number := range s.original.oldPages.EachSet() {
		if (written.Test(number) || !s.original.newPages.Test(number)) && !s.replaced.Test(number) {
			if err := s.preservePage(uint32(number)); err != nil {
				return err
			}
		}
	}
	for number := range s.overwritten.Difference(&s.original.members).EachSet() { // Another b-tree may own it by now.
		s.setOverwritten(uint32(number), false)
		w.recentWrites.Set(number)
	}
	changedNumbers := listPages(&w.recentWrites)
	if err := s.locateParents(changedNumbers); err != nil {
		return err
	}
	if err := s.selectMovedPages(changedNumbers, file); err != nil {
		return err
	}
	return s.movePages()
}

func (s *shadowTrees) setOverwritten(number uint32, isOverwritten bool) {
	switch wasOverwritten := s.overwritten.Test(uint(number)); {
	case isOverwritten && !wasOverwritten:
		s.overwrittenCount++
	case wasOverwritten && !isOverwritten:
		s.overwrittenCount--
	}
	s.overwritten.SetTo(uint(number), isOverwritten)
}

// discardFreePages empties the freelist of the workspace. SQLite must not reuse a page that the newest version owns.
func (s *shadowTrees) discardFreePages() error {
	w := s.workspace
	file, err := fileformat.Open(w)
	if err != nil {
		return err
	}
	free, err := file.CollectFreePages(w.unlisted[0])
	if err != nil {
		return err
	}
	var reserved []uint32
	for number := range free.EachSet() {
		w.changed.Remove(uint32(number))
		w.recentWrites.Clear(number)
		s.unparsedLeaves.Clear(number)
		if w.usable.Test(number) {
			w.unstored.Clear(number)
			reserved = append(reserved, uint32(number))
		} else {
			s.replaced.Set(number)
			s.setOverwritten(uint32(number), false)
		}
	}
	w.recentWrites.Clear(0)
	w.unlisted = append(reserved, w.unlisted...)
	return nil
}

// readPointers reads a page of the workspace into s.page, and passes its pointers to visit.
func (s *shadowTrees) readPointers(number uint32, visit func(offset int, target uint32)) error {
	w := s.workspace
	if err := w.ReadPage(number, s.page[:]); err != nil {
		return err
	}
	return w.base.VisitPointers(fileformat.Reference{Number: number, IsOverflow: s.page.IsOverflow()}, &s.page,
		func(offset int, target fileformat.Reference) { visit(offset, target.Number) })
}

// locateParents updates s.parents for the children of changedNumbers. SQLite can overwrite an overflow page without
// changing the page that points to it, but only after it has read that page.
func (s *shadowTrees) locateParents(changedNumbers []uint32) error {
	w, hasOverflow := s.workspace, false
	s.hasPointers.ClearAll()
	recordPointers := func(number uint32) error {
		return s.readPointers(number, func(_ int, target uint32) {
			s.parents.set(target, number)
			s.hasPointers.Set(uint(number))
		})
	}
	for _, number := range changedNumbers {
		if err := w.ReadPage(number, s.page[:]); err != nil {
			return err
		}
		if s.unparsedLeaves.SetTo(uint(number), s.page.IsLeaf()); s.page.IsLeaf() {
			continue
		}
		if err := recordPointers(number); err != nil {
			return err
		}
		hasOverflow = hasOverflow || s.page.IsOverflow() && !w.usable.Test(uint(number))
	}
	if !hasOverflow {
		return nil
	}
	for _, number := range listPages(&s.unparsedLeaves) {
		if s.unparsedLeaves.Clear(uint(number)); w.changed.Contains(number) {
			if err := recordPointers(number); err != nil {
				return err
			}
		}
	}
	for _, number := range listPages(&w.recentReads) {
		if number != 0 && !w.changed.Contains(number) && !s.replaced.Test(uint(number)) {
			if err := recordPointers(number); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectMovedPages sets s.moved to the changed pages that are not reserved and cannot be overwritten, and to those of their
// ancestors. A page that equals its original in file stays shared instead, which is usual where only concurrent writes have changed it.
func (s *shadowTrees) selectMovedPages(changedNumbers []uint32, file *fileformat.File) error {
	w := s.workspace
	isMovable := func(number uint32) bool {
		return !w.usable.Test(uint(number)) && !s.overwritten.Test(uint(number)) && !slices.Contains(s.original.roots, number)
	}
	s.moved.ClearAll()
	for _, number := range changedNumbers {
		if !isMovable(number) {
			continue
		}
		if s.original.onPath.Test(uint(number)) && s.original.members.Test(uint(number)) {
			if err := errors.Join(w.ReadPage(number, s.page[:]), file.ReadPage(number, s.otherPage[:])); err != nil {
				return err
			}
			if s.page == s.otherPage {
				continue
			}
		}
		for ; isMovable(number) && !s.moved.Test(uint(number)); number = s.getParent(number) {
			if s.overwrittenCount < w.job.manager.getMaxDirectPageCount() && s.original.members.Test(uint(number)) {
				s.setOverwritten(number, true)
				break
			}
			if s.getParent(number) == 0 {
				return fmt.Errorf("%w: the changed page %d has no known parent", errUnsupported, number)
			}
			s.moved.Set(uint(number))
		}
	}
	for _, number := range changedNumbers {
		if isMovable(number) && !s.moved.Test(uint(number)) {
			w.changed.Remove(number)
			s.unparsedLeaves.Clear(uint(number))
		}
	}
	return nil
}

// movePages gives each of s.moved a reserved number.
func (s *shadowTrees) movePages() error {
	w, oldNumbers := s.workspace, listPages(&s.moved)
	newNumbers, err := w.takeUnlistedPages(len(oldNumbers))
	if err != nil {
		return err
	}
	getNewNumber := func(number uint32) uint32 {
		if !s.moved.Test(uint(number)) {
			return number
		}
		index, _ := slices.BinarySearch(oldNumbers, number)
		return newNumbers[index]
	}
	var edited bitset.BitSet
	for _, number := range oldNumbers {
		if edited.Set(uint(s.getParent(number))); s.hasPointers.Test(uint(number)) {
			edited.Set(uint(number)) // Its children get another parent.
		}
	}
	pointerCount := 0
	for _, number := range listPages(&edited) {
		newParent := getNewNumber(number)
		err := s.readPointers(number, func(offset int, target uint32) {
			newTarget := getNewNumber(target)
			if s.parents.set(newTarget, newParent); newTarget != target {
				s.page.SetPointer(offset, newTarget)
				pointerCount++
			}
		})
		if err == nil {
			err = w.WritePage(number, s.page[:])
		}
		if err != nil {
			return err
		}
	}
	if pointerCount != len(oldNumbers) {
		return fmt.Errorf("%w: %d pointers refer to %d moved pages", errUnsupported, pointerCount, len(oldNumbers))
	}
	for index, number := range oldNumbers {
		w.changed.Renumber(number, newNumbers[index])
		w.unstored.Set(uint(newNumbers[index]))
		s.replaced.Set(uint(number))
		s.unparsedLeaves.SetTo(uint(newNumbers[index]), s.unparsedLeaves.Test(uint(number))).Clear(uint(number))
	}
	return nil
}

func (s *shadowTrees) listOverwrittenPages() []uint32 {
	return append(listPages(&s.overwritten), s.original.roots...)
}

// loadOverwrittenPages returns the argument of publish, which is valid until the workspace changes.
func (s *shadowTrees) loadOverwrittenPages() (pages []*fileformat.Page, _ error) {
	for _, number := range s.listOverwrittenPages() {
		page, err := s.workspace.changed.GetPage(number)
		if err != nil {
			return nil, err
		}
		pages = append(pages, (*fileformat.Page)(page))
	}
	return pages, nil
}

// publish replaces the b-trees of head, which must be the base, by the copies. The reserved pages must have been stored.
func (s *shadowTrees) publish(head *writer.Head, pages []*fileformat.Page) error {
	w := s.workspace
	for index, number := range s.listOverwrittenPages() {
		if err := head.WritePage(number, pages[index]); err != nil {
			return err
		}
	}
	w.stored.InPlaceUnion(&s.replaced) // These pages still hold deleted data.
	return w.takeUsedPages(head, slices.Concat(w.unlisted, listPages(&w.unusable), listPages(&s.replaced)))
}
