package job

import (
	"fmt"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
)

// maxTreeHeight is SQLite's limit. It ends the descent in a damaged b-tree that has a cycle.
const maxTreeHeight = 20

const parentGroupCount = 4096

// parentMap holds the page that points to each page, or 0.
type parentMap []*[parentGroupCount]uint32

func (m parentMap) get(child uint32) uint32 {
	if group := int(child / parentGroupCount); group < len(m) && m[group] != nil {
		return m[group][child%parentGroupCount]
	}
	return 0
}

func (m *parentMap) set(child, parent uint32) {
	group := int(child / parentGroupCount)
	if group >= len(*m) {
		*m = append(*m, make(parentMap, group+1-len(*m))...)
	}
	if (*m)[group] == nil {
		(*m)[group] = new([parentGroupCount]uint32)
	}
	(*m)[group][child%parentGroupCount] = parent
}

// treePages follows, from version to version, which pages belong to some b-trees. It reads their interior pages once,
// and afterwards only the paths to written pages.
type treePages struct {
	roots []uint32
	// members and parents omit the overflow pages.
	members bitset.BitSet
	parents parentMap

	// oldPages and newPages hold the pages that the last call of advance has found in each version. A page that has
	// joined or left the b-trees is in exactly one of them.
	oldPages, newPages bitset.BitSet
	// onPath holds the written members and their ancestors.
	onPath  bitset.BitSet
	buffers [maxTreeHeight + 1]*fileformat.Page
}

// visitPointers passes to visit the targets of the b-tree page number, whose depth selects a buffer.
func (t *treePages) visitPointers(file *fileformat.File, number uint32, depth int, visit func(fileformat.Reference) error) (isLeaf bool, err error) {
	if depth == maxTreeHeight || number == 0 {
		return false, fmt.Errorf("%w: page %d is at depth %d of a b-tree", fileformat.ErrMalformed, number, depth)
	}
	page := t.getBuffer(depth)
	if err := file.ReadPage(number, page[:]); err != nil {
		return false, err
	}
	formatError := file.VisitPointers(fileformat.Reference{Number: number}, page, func(_ int, target fileformat.Reference) {
		if err == nil {
			err = visit(target)
		}
	})
	if err != nil {
		return false, err
	}
	return page.IsLeaf(), formatError
}

func (t *treePages) getBuffer(depth int) *fileformat.Page {
	if t.buffers[depth] == nil {
		t.buffers[depth] = new(fileformat.Page)
	}
	return t.buffers[depth]
}

func (t *treePages) addTree(file *fileformat.File, root uint32) error {
	t.roots = append(t.roots, root)
	t.members.Set(uint(root))
	leafDepth := -1
	var addChildren func(number uint32, depth int) error
	addChildren = func(number uint32, depth int) error {
		isLeaf, err := t.visitPointers(file, number, depth, func(child fileformat.Reference) error {
			if child.IsOverflow {
				return nil
			}
			t.members.Set(uint(child.Number))
			if t.parents.set(child.Number, number); depth+1 == leafDepth {
				return nil
			}
			return addChildren(child.Number, depth+1)
		})
		if isLeaf {
			leafDepth = depth
		}
		return err
	}
	return addChildren(root, 0)
}

// advance moves from oldFile to newFile, which differ at most in written.
func (t *treePages) advance(oldFile, newFile *fileformat.File, written *bitset.BitSet) error {
	t.oldPages.ClearAll()
	t.newPages.ClearAll()
	t.onPath.ClearAll()
	for number := range written.EachSet() {
		for t.members.Test(number) && !t.onPath.Test(number) {
			t.onPath.Set(number)
			number = uint(t.parents.get(uint32(number)))
		}
	}
	var joined []uint32
	for _, root := range t.roots {
		if err := t.walkNewPages(newFile, root, 0, &joined); err != nil {
			return err
		}
	}
	for _, root := range t.roots {
		if err := t.walkOldPages(oldFile, root, 0); err != nil {
			return err
		}
	}
	for _, number := range joined {
		t.members.Set(uint(number))
	}
	return nil
}

// walkNewPages appends to joined each b-tree page that it reads.
func (t *treePages) walkNewPages(file *fileformat.File, number uint32, depth int, joined *[]uint32) error {
	if t.newPages.Set(uint(number)); t.members.Test(uint(number)) && !t.onPath.Test(uint(number)) {
		return nil
	}
	*joined = append(*joined, number)
	_, err := t.visitPointers(file, number, depth, func(child fileformat.Reference) error {
		if child.IsOverflow {
			return t.addOverflowChain(file, child.Number, &t.newPages)
		}
		t.parents.set(child.Number, number)
		return t.walkNewPages(file, child.Number, depth+1, joined)
	})
	return err
}

// walkOldPages follows walkNewPages. It removes the pages that it reads from members.
func (t *treePages) walkOldPages(file *fileformat.File, number uint32, depth int) error {
	if t.oldPages.Set(uint(number)); t.newPages.Test(uint(number)) && !t.onPath.Test(uint(number)) {
		return nil
	}
	t.members.Clear(uint(number))
	_, err := t.visitPointers(file, number, depth, func(child fileformat.Reference) error {
		if child.IsOverflow {
			return t.addOverflowChain(file, child.Number, &t.oldPages)
		}
		return t.walkOldPages(file, child.Number, depth+1)
	})
	return err
}

func (t *treePages) addOverflowChain(file *fileformat.File, number uint32, pages *bitset.BitSet) error {
	for page := t.getBuffer(maxTreeHeight); number != 0; number = page.GetPointer(0) {
		if pages.Test(uint(number)) {
			return fmt.Errorf("%w: two pointers refer to overflow page %d", fileformat.ErrMalformed, number)
		}
		pages.Set(uint(number))
		if err := file.ReadPage(number, page[:]); err != nil {
			return err
		}
	}
	return nil
}
