package btree

import "slices"

// Index is a Tree whose entries are in Order.
type Index struct {
	Tree
	Order Order
}

// NewIndex returns an Index that reuses its buffers, and so is not safe for concurrent use.
func NewIndex(tree Tree, order Order) Index {
	tree.buffers = new(pageBuffers)
	return Index{Tree: tree, Order: order}
}

func (x Index) compareWith(order Order, record []byte) func(cell) (int, error) {
	return func(candidate cell) (int, error) {
		stored, err := x.readRecord(candidate)
		return order.Compare(stored, record), err
	}
}

// Find returns an entry whose first fieldCount fields equal those of record, or nil.
func (x Index) Find(record []byte, fieldCount int) ([]byte, error) {
	defer x.buffers.releaseAll()
	page, err := x.readPage(x.Root, 0)
	for depth := 0; err == nil; depth++ {
		index, isEqual, searchError := page.searchCells(x.compareWith(x.Order[:fieldCount], record))
		if isEqual {
			found, _ := page.getCell(index) // searchCells has parsed it.
			record, err := x.readRecord(found)
			return slices.Clone(record), err
		}
		if searchError != nil || page.kind.isLeaf() {
			return nil, searchError
		}
		page, err = x.readChild(page, index, depth)
	}
	return nil, err
}

// Insert adds record, unless an equal entry exists.
func (x Index) Insert(record []byte) error {
	return x.editTree(record, func(target *node, index int, isEqual bool) error {
		if isEqual {
			return nil
		}
		key, err := x.appendLeafCell(nil, indexLeaf, 0, record)
		if err == nil && target.insertInPlace(index, key) {
			return x.Store.WritePage(target.number, &target.content)
		}
		if err == nil {
			err = target.decodeCells()
		}
		if err == nil {
			target.keys = slices.Insert(target.keys, index, key)
		}
		return err
	})
}

// Delete removes the entry that equals record, if there is one.
func (x Index) Delete(record []byte) error {
	return x.editTree(record, func(target *node, index int, isEqual bool) error {
		if !isEqual {
			return nil
		}
		removed, _ := target.getCell(index) // searchCells has parsed it.
		if err := x.visitOverflow(removed, func(number uint32, _ []byte) error { return x.Store.FreePage(number) }); err != nil {
			return err
		}
		if target.kind.isLeaf() && target.deleteInPlace(index, len(removed.encoded)) {
			return x.Store.WritePage(target.number, &target.content)
		}
		if err := target.decodeCells(); err != nil {
			return err
		}
		if target.kind.isLeaf() {
			target.keys = slices.Delete(target.keys, index, index+1)
			return nil
		}
		return x.editChild(target, index, func(child *node) (err error) {
			target.keys[index], err = x.removeLastKey(child)
			return err
		})
	})
}

// node is a page during an edit.
type node struct {
	*storedPage
	depth int
	// isChanged says that keys and children replace the stored cells. They may be too few or too many for a page.
	isChanged bool
	// keys holds cells without their child pointers. An interior page has one more child than keys.
	keys     [][]byte
	children []uint32
}

// decodeCells must precede a change.
func (n *node) decodeCells() error {
	if n.isChanged {
		return nil
	}
	n.isChanged, n.keys = true, make([][]byte, n.cellCount, n.cellCount+1)
	for index := range n.keys {
		parsed, err := n.getCell(index)
		if err != nil {
			return err
		}
		if n.keys[index] = parsed.encoded; !n.kind.isLeaf() {
			n.keys[index], n.children = parsed.encoded[pointerBytes:], append(n.children, getPointer(parsed.encoded))
		}
	}
	if !n.kind.isLeaf() {
		n.children = append(n.children, n.content.GetPointer(rightChildOffset))
	}
	return nil
}

// measureKey returns the space that key takes in the page.
func (n *node) measureKey(key []byte) int {
	return cellOffsetBytes + max(n.kind.getHeaderBytes()-rightChildOffset+len(key), minCellBytes)
}

func (n *node) measurePage() int {
	sizeBytes := n.kind.getHeaderBytes()
	for _, key := range n.keys {
		sizeBytes += n.measureKey(key)
	}
	return sizeBytes
}

// editTree calls edit for the page that holds record, or else for the leaf in which it belongs.
func (x Index) editTree(record []byte, edit func(target *node, index int, isEqual bool) error) error {
	defer x.buffers.releaseAll()
	page, err := x.readPage(x.Root, 0)
	if err != nil {
		return err
	}
	var descend func(current *node) error
	descend = func(current *node) error {
		index, isEqual, err := current.searchCells(x.compareWith(x.Order, record))
		if err != nil {
			return err
		}
		if isEqual || current.kind.isLeaf() {
			return edit(current, index, isEqual)
		}
		return x.editChild(current, index, descend)
	}
	root := &node{storedPage: page}
	if err := descend(root); err != nil || !root.isChanged {
		return err
	}
	return x.storeRoot(root)
}

// editChild stores the child at index after edit, which may change the keys of parent.
func (x Index) editChild(parent *node, index int, edit func(child *node) error) error {
	page, err := x.readChild(parent.storedPage, index, parent.depth)
	if err != nil {
		return err
	}
	child := &node{storedPage: page, depth: parent.depth + 1}
	if err := edit(child); err != nil || !child.isChanged {
		return err
	}
	if len(child.keys) == 0 {
		if child, index, err = x.mergeWithSibling(parent, index, child); err != nil {
			return err
		}
	}
	return x.storeChild(parent, index, child)
}

func (x Index) removeLastKey(subtree *node) (key []byte, err error) {
	if !subtree.kind.isLeaf() {
		err = x.editChild(subtree, subtree.cellCount, func(child *node) (err error) {
			key, err = x.removeLastKey(child)
			return err
		})
		return key, err
	}
	if err := subtree.decodeCells(); err != nil {
		return nil, err
	}
	key, subtree.keys = subtree.keys[len(subtree.keys)-1], subtree.keys[:len(subtree.keys)-1]
	return key, nil
}

// mergeWithSibling joins child, a neighbor and the key between them, and returns the result with its index in parent.
func (x Index) mergeWithSibling(parent *node, index int, child *node) (merged *node, mergedIndex int, _ error) {
	if err := parent.decodeCells(); err != nil {
		return nil, 0, err
	}
	siblingIndex := index - 1
	if index == 0 {
		siblingIndex = 1
	}
	page, err := x.readPage(parent.children[siblingIndex], child.depth)
	if err != nil {
		return nil, 0, err
	}
	left, right := &node{storedPage: page, depth: child.depth}, child
	if err := left.decodeCells(); err != nil {
		return nil, 0, err
	}
	if mergedIndex = min(index, siblingIndex); index == 0 {
		left, right = right, left
	}
	left.keys, left.children = slices.Concat(left.keys, parent.keys[mergedIndex:][:1], right.keys), slices.Concat(left.children, right.children)
	parent.keys, parent.children = slices.Delete(parent.keys, mergedIndex, mergedIndex+1), slices.Delete(parent.children, mergedIndex+1, mergedIndex+2)
	return left, mergedIndex, x.Store.FreePage(right.number)
}

// storeChild splits child if it does not fit in one page.
func (x Index) storeChild(parent *node, index int, child *node) error {
	sizeBytes := child.measurePage()
	if sizeBytes <= child.usableBytes {
		return x.writeKeys(child.number, child, 0, len(child.keys))
	}
	middle := 1 // A page holds at least four keys, so both halves get one.
	for leftBytes := child.measureKey(child.keys[0]); middle < len(child.keys)-2 && leftBytes+child.measureKey(child.keys[middle]) < sizeBytes/2; middle++ {
		leftBytes += child.measureKey(child.keys[middle])
	}
	rightNumber, err := x.Store.AllocatePage()
	if err == nil {
		err = parent.decodeCells()
	}
	if err == nil {
		err = x.writeKeys(child.number, child, 0, middle)
	}
	if err != nil {
		return err
	}
	parent.keys, parent.children = slices.Insert(parent.keys, index, child.keys[middle]), slices.Insert(parent.children, index+1, rightNumber)
	return x.writeKeys(rightNumber, child, middle+1, len(child.keys))
}

// storeRoot adds or removes a level where necessary.
func (x Index) storeRoot(root *node) (err error) {
	switch {
	case len(root.keys) == 0 && !root.kind.isLeaf():
		child, err := x.readPage(root.children[0], 1)
		if err == nil {
			err = x.Store.WritePage(x.Root, &child.content)
		}
		if err != nil {
			return err
		}
		return x.Store.FreePage(child.number)
	case root.measurePage() > root.usableBytes:
		child := root
		if child.number, err = x.Store.AllocatePage(); err != nil {
			return err
		}
		root = &node{storedPage: &storedPage{kind: indexInterior, usableBytes: child.usableBytes}, isChanged: true, children: []uint32{child.number}}
		if err := x.storeChild(root, 0, child); err != nil {
			return err
		}
	}
	return x.writeKeys(x.Root, root, 0, len(root.keys))
}

// writeKeys writes a page with source.keys[start:end] and the children around them.
func (x Index) writeKeys(number uint32, source *node, start, end int) error {
	builder := new(pageBuilder)
	builder.reset(source.kind, source.usableBytes)
	if source.kind.isLeaf() {
		for _, key := range source.keys[start:end] {
			builder.addCell(key)
		}
		return x.Store.WritePage(number, builder.completePage(0))
	}
	var buffer []byte
	for index := start; index < end; index++ {
		buffer = append(appendPointer(buffer[:0], source.children[index]), source.keys[index]...)
		builder.addCell(buffer)
	}
	return x.Store.WritePage(number, builder.completePage(source.children[end]))
}
