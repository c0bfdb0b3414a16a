package btree

import (
	"fmt"
	"slices"
)

// indexSlackBytes stay free in each leaf of an index, so that the first later inserts split no page.
const indexSlackBytes = 400

// Appender builds a tree bottom-up: it adds rows or entries after the last one, and writes each page once.
// The tree is valid only before the first Append and after Flush.
type Appender struct {
	tree Tree
	// levels holds the last page of each level, from the leaf up. The right-most child of each is the one before it.
	levels    []*level
	lastRowid int64
	cell      []byte
}

type level struct {
	pageBuilder
	number uint32
}

// NewAppender continues t.
func (t Tree) NewAppender() (*Appender, error) {
	pages, err := t.readRightEdge()
	if err != nil {
		return nil, err
	}
	a := &Appender{tree: t}
	for _, page := range pages {
		current := &level{number: page.number}
		current.reset(page.kind, page.usableBytes)
		for index := range page.cellCount {
			existing, err := page.getCell(index)
			if err != nil {
				return nil, err
			}
			current.addCell(existing.encoded)
			a.lastRowid = existing.rowid
		}
		a.levels = append(a.levels, current)
	}
	slices.Reverse(a.levels)
	return a, nil
}

// LastRowid returns the highest rowid of a table, or 0 if it is empty.
func (a *Appender) LastRowid() int64 { return a.lastRowid }

// Append adds a row to a table, or to an index an entry that sorts after all others. An index ignores rowid.
func (a *Appender) Append(rowid int64, record []byte) (err error) {
	leaf := a.levels[0]
	if leaf.kind == tableLeaf && leaf.cellCount > 0 && rowid <= a.lastRowid {
		return fmt.Errorf("append to the b-tree at page %d: rowid %d does not exceed the last one, %d", a.tree.Root, rowid, a.lastRowid)
	}
	if a.cell, err = a.tree.appendLeafCell(a.cell[:0], leaf.kind, rowid, record); err != nil {
		return err
	}
	neededBytes := max(len(a.cell), minCellBytes)
	if leaf.kind == indexLeaf {
		neededBytes += indexSlackBytes
	}
	if neededBytes > leaf.countFreeBytes() {
		if err := a.startPage(0); err != nil {
			return err
		}
	}
	leaf.addCell(a.cell)
	a.lastRowid = rowid
	return nil
}

// startPage writes the full page of a level, and replaces it by an empty one that the caller must give a cell.
// Except in a table's leaf, the last cell of the full page moves to the parent.
func (a *Appender) startPage(height int) (err error) {
	full := a.levels[height]
	if height == len(a.levels)-1 {
		if err := a.addRootLevel(); err != nil {
			return err
		}
	}
	parentCell, rightChild := appendPointer(nil, full.number), uint32(0)
	switch full.kind {
	case tableLeaf:
		parentCell = appendVarint(parentCell, uint64(a.lastRowid))
	case indexLeaf:
		parentCell = full.removeLastCell(parentCell)
	default:
		last := full.removeLastCell(nil)
		parentCell, rightChild = append(parentCell, last[pointerBytes:]...), getPointer(last)
	}
	if err := a.tree.Store.WritePage(full.number, full.completePage(rightChild)); err != nil {
		return err
	}
	full.reset(full.kind, full.usableBytes)
	if full.number, err = a.tree.Store.AllocatePage(); err != nil {
		return err
	}
	return a.addInteriorCell(height+1, parentCell)
}

// addRootLevel moves the highest level to a new page. The caller must give the root a cell.
func (a *Appender) addRootLevel() (err error) {
	former := a.levels[len(a.levels)-1]
	root := &level{number: former.number}
	root.reset(former.kind.getInteriorKind(), former.usableBytes)
	a.levels = append(a.levels, root)
	former.number, err = a.tree.Store.AllocatePage()
	return err
}

func (a *Appender) addInteriorCell(height int, cell []byte) error {
	if len(cell) > a.levels[height].countFreeBytes() {
		if err := a.startPage(height); err != nil {
			return err
		}
	}
	a.levels[height].addCell(cell)
	return nil
}

// Flush writes the last page of each level.
func (a *Appender) Flush() error {
	child := uint32(0)
	for _, current := range a.levels {
		if err := a.tree.Store.WritePage(current.number, current.completePage(child)); err != nil {
			return err
		}
		child = current.number
	}
	return nil
}
