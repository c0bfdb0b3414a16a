package rowdiff

import (
	"fmt"

	"quorate/internal/sql/fileformat"
)

// treeWalk holds the state of one call of Compare.
type treeWalk struct {
	oldRoot uint32
	// shared has the clean pages of the old tree that the new tree reaches through a page that was read. kept has the other pages of the new
	// tree that the walk has visited.
	shared, kept pageSet
	pending      []fileformat.Reference
	// oldPages and newPages may hold rows that differ.
	oldPages, newPages []uint32
	oldRows, newRows   leafCursor
}

// Compare prepares the difference between a tree of each version. oldRoot is among the roots of Begin. The result is valid until the
// next call.
func (t *Tracker) Compare(oldRoot, newRoot uint32) (Difference, error) {
	w := &t.walk
	w.shared.clear()
	w.kept.clear()
	w.oldRoot, w.oldPages, w.newPages = oldRoot, truncateBuffer(w.oldPages), truncateBuffer(w.newPages)
	if newRoot != oldRoot {
		if t.movedRoots == nil {
			t.movedRoots = map[uint32]uint32{}
		}
		t.movedRoots[oldRoot], t.addedEdges = newRoot, append(t.addedEdges, packEdge(noParent, newRoot))
	}
	if err := t.walkTree(newRoot, t.visitNewPage); err != nil {
		return Difference{}, err
	}
	return Difference{t}, t.walkTree(oldRoot, t.visitOldPage)
}

// walkTree calls visit for root and for each page that visit appends to the pending ones.
func (t *Tracker) walkTree(root uint32, visit func(fileformat.Reference) error) error {
	w := &t.walk
	for w.pending = append(w.pending[:0], fileformat.Reference{Number: root}); len(w.pending) > 0; {
		next := w.pending[len(w.pending)-1]
		w.pending = w.pending[:len(w.pending)-1]
		if err := visit(next); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) visitNewPage(page fileformat.Reference) error {
	w := &t.walk
	isInOldTree := t.findRoot(page.Number) == w.oldRoot
	isUnchanged := isInOldTree && !t.changed.contains(page.Number)
	switch {
	case isUnchanged && !t.dirty.contains(page.Number):
		w.shared.add(page.Number)
		return nil
	case page.Number == 0 || !w.kept.add(page.Number):
		return fmt.Errorf("%w: page %d is null or has two parents", fileformat.ErrMalformed, page.Number)
	case isUnchanged:
		return t.followDirtyEdges(&t.after, page, &w.newPages)
	}
	start := len(w.pending)
	err := t.followPointers(&t.after, page, &w.newPages)
	for _, child := range w.pending[start:] {
		if t.getParent(child.Number) != page.Number || !isInOldTree {
			t.addedEdges = append(t.addedEdges, packEdge(page.Number, child.Number))
		}
	}
	return err
}

func (t *Tracker) visitOldPage(page fileformat.Reference) error {
	w := &t.walk
	switch isKept := w.kept.contains(page.Number); {
	case w.shared.contains(page.Number):
		return nil
	case isKept && !t.changed.contains(page.Number):
		return t.followDirtyEdges(&t.before, page, &w.oldPages)
	case !isKept:
		t.removedPages = append(t.removedPages, page.Number)
	}
	return t.followPointers(&t.before, page, &w.oldPages)
}

// followPointers adds all children of page to the pending ones.
func (t *Tracker) followPointers(source *pageSource, page fileformat.Reference, rowPages *[]uint32) error {
	content, err := source.readPage(page.Number)
	if err != nil {
		return err
	}
	if !page.IsOverflow && content.HasPayloads() {
		*rowPages = append(*rowPages, page.Number)
	}
	if !t.tracksOverflow && content.IsLeaf() {
		return nil
	}
	return source.VisitPointers(page, content, func(_ int, child fileformat.Reference) {
		if t.tracksOverflow || !child.IsOverflow {
			t.walk.pending = append(t.walk.pending, child)
		}
	})
}

// followDirtyEdges adds the dirty children of page, which is the same in both versions. It reads page only to tell overflow pages from others.
func (t *Tracker) followDirtyEdges(source *pageSource, page fileformat.Reference, rowPages *[]uint32) error {
	w := &t.walk
	var content *fileformat.Page
	if t.tracksOverflow {
		var err error
		if content, err = source.readPage(page.Number); err != nil {
			return err
		}
	}
	if content == nil || !page.IsOverflow && !content.HasPayloads() {
		for _, edge := range t.listDirtyEdges(page.Number) {
			w.pending = append(w.pending, fileformat.Reference{Number: uint32(edge)})
		}
		return nil
	}
	if !page.IsOverflow {
		*rowPages = append(*rowPages, page.Number)
	}
	return source.VisitPointers(page, content, func(_ int, child fileformat.Reference) {
		if t.dirty.contains(child.Number) {
			w.pending = append(w.pending, child)
		}
	})
}
