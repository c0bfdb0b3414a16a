// Package rowdiff derives the net changes of a table's rows from two versions of a SQLite file and the pages that differ.
//
// A b-tree changes in place, so an unchanged page can have changed descendants, and a page does not name its table. A Tracker
// therefore keeps the parent of each page of some trees. One step from a version to the next is:
//
//  1. Begin marks each changed page and its ancestors as dirty.
//  2. Compare walks the new tree from its root, and stops at each clean page of the old tree, whose subtree is shared. It then walks
//     the old tree down to the shared pages. The rows of the visited pages hold every difference.
//  3. Finish updates the parents.
//
// An UPDATE that keeps the size of a large row can change only an overflow page. Finding the parents of those takes a read of every
// leaf, so it waits for the first step that might have such a change.
package rowdiff

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
)

const (
	// noParent is the parent of a root. That of a page outside the tracked trees is 0, because page 0 is a root of none.
	noParent = math.MaxUint32
	// maxExaminedTrunkCount is the number of pages at the head of the freelist that are told from overflow pages.
	maxExaminedTrunkCount = 4
)

// Tracker follows some b-trees from version to version. The zero value follows none. It is not safe for concurrent use.
type Tracker struct {
	// parents describes the old version of the current step. It has overflow pages only with tracksOverflow.
	parents        []uint32
	roots          []uint32 // Sorted.
	tracksOverflow bool

	before, after pageSource
	// dirty has changed and the ancestors of its tracked pages. dirtyEdges has parent<<32 | child for each of those that has a parent.
	changed, dirty pageSet
	dirtyEdges     []uint64
	dirtyRoots     []uint32
	// The next three fields are the changes that Finish applies.
	removedPages []uint32
	addedEdges   []uint64
	movedRoots   map[uint32]uint32
	walk         treeWalk
}

// pageSet is a set that empties in time proportional to its size.
type pageSet struct {
	bits    bitset.BitSet
	members []uint32
}

func (s *pageSet) contains(number uint32) bool { return s.bits.Test(uint(number)) }

// add reports whether number is new.
func (s *pageSet) add(number uint32) bool {
	if s.contains(number) {
		return false
	}
	s.bits.Set(uint(number))
	s.members = append(s.members, number)
	return true
}

func (s *pageSet) clear() {
	for _, number := range s.members {
		s.bits.Clear(uint(number))
	}
	s.members = truncateBuffer(s.members)
}

// truncateBuffer empties buffer, and frees the memory of an unusually large step.
func truncateBuffer[T any](buffer []T) []T {
	if cap(buffer) > 1<<16 {
		return nil
	}
	return buffer[:0]
}

// Reset makes t follow no tree. It must follow an error.
func (t *Tracker) Reset() { *t = Tracker{} }

// Begin starts a step. before must be the file that was after in the previous step, and changedPages must include each of its
// pages that differs in after. The step can compare the trees of before that have the sorted roots. It reads the interior pages
// of each tree that it has not followed so far. It may be called again for the same step, with other roots.
func (t *Tracker) Begin(before, after *fileformat.File, roots, changedPages []uint32) error {
	t.before.reset(before)
	t.after.reset(after)
	t.changed.clear()
	for _, number := range changedPages {
		t.changed.add(number)
	}
	if !t.tracksOverflow && len(roots) > 0 {
		needsOverflow, err := t.mayOverwriteOverflow()
		if err != nil {
			return err
		} else if needsOverflow {
			t.parents, t.roots, t.tracksOverflow = nil, nil, true
		}
	}
	if err := t.setRoots(roots); err != nil {
		return err
	}
	t.markDirtyPages()
	return nil
}

func (t *Tracker) setRoots(roots []uint32) (err error) {
	if slices.Equal(roots, t.roots) {
		return nil
	}
	for _, root := range t.roots {
		if _, isKept := slices.BinarySearch(roots, root); !isKept && err == nil {
			err = t.visitEdges(root, func(_, child uint32) { t.parents[child] = 0 })
		}
	}
	for _, root := range roots {
		if _, isKnown := slices.BinarySearch(t.roots, root); !isKnown && err == nil {
			err = t.visitEdges(root, func(parent, child uint32) { t.setParent(child, parent) })
		}
	}
	t.roots = slices.Clone(roots)
	return err
}

// mayOverwriteOverflow reports whether a changed page may be an overflow page in both versions. If a cell is the same in both and
// its record is not, the first page of its chain that differs is such a page.
func (t *Tracker) mayOverwriteOverflow() (bool, error) {
	pageCount := t.before.Header.GetPageCount(math.MaxUint32)
	if pageCount > fileformat.MaxSelfDescribingPageCount && pageCount != math.MaxUint32 {
		return true, nil
	}
	for _, number := range t.changed.members {
		if number >= pageCount {
			continue
		}
		newPage, err := t.after.readPage(number)
		if err != nil {
			return false, err
		} else if !newPage.IsOverflow() {
			continue
		}
		oldPage, err := t.before.readPage(number)
		if err != nil {
			return false, err
		}
		if oldPage.IsOverflow() && *oldPage != *newPage && !t.before.isLeadingTrunk(number) && !t.after.isLeadingTrunk(number) {
			return true, nil
		}
	}
	return false, nil
}

func (t *Tracker) getParent(number uint32) uint32 {
	if int(number) >= len(t.parents) {
		return 0
	}
	return t.parents[number]
}

func (t *Tracker) setParent(number, parent uint32) {
	if missingCount := int(number) + 1 - len(t.parents); missingCount > 0 {
		t.parents = append(t.parents, make([]uint32, missingCount)...)
	}
	t.parents[number] = parent
}

// findRoot returns 0 for a page outside the tracked trees.
func (t *Tracker) findRoot(number uint32) uint32 {
	for number != 0 && t.getParent(number) != noParent {
		number = t.getParent(number)
	}
	return number
}

// visitEdges visits the tree at root of the old version, level by level. Without overflow pages, it reads only one leaf.
func (t *Tracker) visitEdges(root uint32, visit func(parent, child uint32)) (err error) {
	var visited bitset.BitSet
	visit(noParent, root)
	page := new(fileformat.Page)
	var children []fileformat.Reference
	for level := []fileformat.Reference{{Number: root}}; len(level) > 0; {
		var nextLevel []fileformat.Reference
		for _, parent := range level {
			if children, err = t.before.AppendChildren(children[:0], parent, page); err != nil {
				return err
			}
			if !t.tracksOverflow && page.IsLeaf() { // All leaves have one depth.
				return nil
			}
			for _, child := range children {
				if child.IsOverflow && !t.tracksOverflow {
					continue
				}
				if child.Number == 0 || child.Number == root || visited.Test(uint(child.Number)) {
					return fmt.Errorf("%w: page %d has the child %d, which is null or has another parent", fileformat.ErrMalformed, parent.Number, child.Number)
				}
				visited.Set(uint(child.Number))
				visit(parent.Number, child.Number)
				nextLevel = append(nextLevel, child)
			}
		}
		level = nextLevel
	}
	return nil
}

func (t *Tracker) markDirtyPages() {
	t.dirty.clear()
	t.dirtyEdges, t.dirtyRoots = truncateBuffer(t.dirtyEdges), t.dirtyRoots[:0]
	for _, number := range t.changed.members {
		for parent := t.getParent(number); t.dirty.add(number) && parent != 0; number, parent = parent, t.getParent(parent) {
			if parent == noParent {
				t.dirtyRoots = append(t.dirtyRoots, number)
				break
			}
			t.dirtyEdges = append(t.dirtyEdges, packEdge(parent, number))
		}
	}
	slices.Sort(t.dirtyEdges)
	slices.Sort(t.dirtyRoots)
}

func packEdge(parent, child uint32) uint64 { return uint64(parent)<<32 | uint64(child) }

// listDirtyEdges returns the edges from parent to its dirty children.
func (t *Tracker) listDirtyEdges(parent uint32) []uint64 {
	start, _ := slices.BinarySearch(t.dirtyEdges, packEdge(parent, 0))
	end, _ := slices.BinarySearch(t.dirtyEdges[start:], packEdge(parent+1, 0))
	return t.dirtyEdges[start : start+end]
}

// ListDirtyRoots returns the sorted roots of the tracked trees that have a changed page.
func (t *Tracker) ListDirtyRoots() []uint32 { return t.dirtyRoots }

// Finish ends a step in which Compare has received each of ListDirtyRoots, and each tree whose root has moved. Otherwise
// the step must end with Reset.
func (t *Tracker) Finish() {
	for _, number := range t.removedPages {
		t.parents[number] = 0
	}
	for _, edge := range t.addedEdges {
		t.setParent(uint32(edge), uint32(edge>>32))
	}
	if len(t.movedRoots) > 0 {
		for index, root := range t.roots {
			t.roots[index] = cmp.Or(t.movedRoots[root], root)
		}
		slices.Sort(t.roots)
	}
	t.removedPages, t.addedEdges, t.movedRoots = truncateBuffer(t.removedPages), truncateBuffer(t.addedEdges), nil
}
