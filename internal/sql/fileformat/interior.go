package fileformat

import (
	"fmt"
	"slices"
)

// maxTreeHeight is SQLite's limit on the levels of a b-tree.
const maxTreeHeight = 20

func (f *File) listSubtrees(number uint32, buffer *Page) ([]Reference, error) {
	children, err := f.AppendChildren(nil, Reference{Number: number}, buffer)
	return slices.DeleteFunc(children, func(child Reference) bool { return child.IsOverflow }), err
}

// ReadInteriorPages reads every interior page of the b-tree at root, and only its first leaf.
func (f *File) ReadInteriorPages(root uint32) error {
	buffer, levelCount := new(Page), 0
	for number := root; levelCount < maxTreeHeight; levelCount++ {
		subtrees, err := f.listSubtrees(number, buffer)
		if err != nil {
			return err
		}
		if len(subtrees) == 0 {
			return f.readLevels(root, levelCount, buffer)
		}
		number = subtrees[0].Number
	}
	return fmt.Errorf("%w: the b-tree at page %d has over %d levels", ErrMalformed, root, maxTreeHeight)
}

// readLevels reads the highest levelCount levels of the subtree at number.
func (f *File) readLevels(number uint32, levelCount int, buffer *Page) error {
	if levelCount <= 1 {
		return f.ReadPage(number, buffer[:])
	}
	subtrees, err := f.listSubtrees(number, buffer)
	for index := 0; index < len(subtrees) && err == nil; index++ {
		err = f.readLevels(subtrees[index].Number, levelCount-1, buffer)
	}
	return err
}
