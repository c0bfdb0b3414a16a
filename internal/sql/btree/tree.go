package btree

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"quorate/internal/sql/fileformat"
)

// Store changes the pages of a file.
type Store interface {
	// WritePage does not retain source.
	WritePage(number uint32, source *fileformat.Page) error
	AllocatePage() (uint32, error)
	FreePage(number uint32) error
}

// Tree is the b-tree at Root.
type Tree struct {
	File *fileformat.File
	// Store may be nil for reading. File must return what it has written.
	Store Store
	Root  uint32

	// buffers may be nil.
	buffers *pageBuffers
}

// pageBuffers holds the pages of one operation.
type pageBuffers struct {
	pages     []*storedPage
	usedCount int
}

func (b *pageBuffers) acquirePage() *storedPage {
	if b == nil {
		return new(storedPage)
	}
	if b.usedCount++; b.usedCount > len(b.pages) {
		b.pages = append(b.pages, new(storedPage))
	}
	return b.pages[b.usedCount-1]
}

func (b *pageBuffers) releaseAll() {
	if b != nil {
		b.usedCount = 0
	}
}

func (t Tree) getUsableBytes() int { return t.File.Header.CountUsableBytes() }

// readPage takes the number of the page's ancestors as depth, to end a cycle.
func (t Tree) readPage(number uint32, depth int) (*storedPage, error) {
	page := t.buffers.acquirePage()
	page.number, page.usableBytes, page.headerOffset = number, t.getUsableBytes(), 0
	if err := t.File.ReadPage(number, page.content[:]); err != nil {
		return nil, err
	}
	if number == 0 {
		page.headerOffset = fileHeaderBytes
	}
	page.kind, page.cellCount = pageKind(page.content[page.headerOffset]), int(binary.BigEndian.Uint16(page.content[page.headerOffset+cellCountOffset:]))
	if kind := page.kind.getInteriorKind(); kind != indexInterior && kind != tableInterior || depth >= maxHeight || depth > 0 && page.cellCount == 0 ||
		page.headerOffset+page.kind.getHeaderBytes()+cellOffsetBytes*page.cellCount > page.usableBytes {
		return nil, fmt.Errorf("%w: page %d at depth %d has type %d and %d cells", fileformat.ErrMalformed, number, depth, page.kind, page.cellCount)
	}
	return page, nil
}

func (t Tree) readChild(parent *storedPage, index, parentDepth int) (*storedPage, error) {
	number, err := parent.getChild(index)
	if err != nil {
		return nil, err
	}
	return t.readPage(number, parentDepth+1)
}

// visitOverflow passes each overflow page of source to visit, with its part of the payload.
func (t Tree) visitOverflow(source cell, visit func(number uint32, part []byte) error) error {
	page, capacity := new(fileformat.Page), t.getUsableBytes()-pointerBytes
	for number, remainingBytes := source.overflow, source.payloadBytes-len(source.payload); remainingBytes > 0; remainingBytes -= capacity {
		if number == 0 {
			return fmt.Errorf("%w: an overflow chain ends %d bytes early", fileformat.ErrMalformed, remainingBytes)
		}
		if err := t.File.ReadPage(number, page[:]); err != nil {
			return err
		}
		if err := visit(number, page[pointerBytes:][:min(remainingBytes, capacity)]); err != nil {
			return err
		}
		number = page.GetPointer(0)
	}
	return nil
}

// readRecord returns the whole payload of source, which it may alias.
func (t Tree) readRecord(source cell) ([]byte, error) {
	if source.payloadBytes == len(source.payload) {
		return source.payload, nil
	}
	record := append([]byte(nil), source.payload...)
	err := t.visitOverflow(source, func(_ uint32, part []byte) error {
		record = append(record, part...)
		return nil
	})
	return record, err
}

// appendLeafCell writes the overflow pages that the cell needs. An index ignores rowid.
func (t Tree) appendLeafCell(buffer []byte, kind pageKind, rowid int64, record []byte) ([]byte, error) {
	if buffer = appendVarint(buffer, uint64(len(record))); kind == tableLeaf {
		buffer = appendVarint(buffer, uint64(rowid))
	}
	usableBytes := t.getUsableBytes()
	localBytes := countLocalBytes(kind, len(record), usableBytes)
	if buffer = append(buffer, record[:localBytes]...); localBytes == len(record) {
		return buffer, nil
	}
	number, err := t.Store.AllocatePage()
	buffer = appendPointer(buffer, number)
	page := new(fileformat.Page)
	for rest := record[localBytes:]; len(rest) > 0 && err == nil; {
		clear(page[:])
		next := uint32(0)
		if rest = rest[copy(page[pointerBytes:usableBytes], rest):]; len(rest) > 0 {
			if next, err = t.Store.AllocatePage(); err != nil {
				break
			}
		}
		page.SetPointer(0, next)
		err, number = t.Store.WritePage(number, page), next
	}
	return buffer, err
}

// readRightEdge returns the last page of each level, from the root down.
func (t Tree) readRightEdge() (pages []*storedPage, _ error) {
	page, err := t.readPage(t.Root, 0)
	for ; err == nil; page, err = t.readChild(page, page.cellCount, len(pages)-1) {
		if pages = append(pages, page); page.kind.isLeaf() {
			return pages, nil
		}
	}
	return nil, err
}

// ReadLast returns the last row or entry. record is nil if the tree is empty.
func (t Tree) ReadLast() (rowid int64, record []byte, _ error) {
	pages, err := t.readRightEdge()
	if err != nil || pages[len(pages)-1].cellCount == 0 {
		return 0, nil, err
	}
	leaf := pages[len(pages)-1]
	last, err := leaf.getCell(leaf.cellCount - 1)
	if err == nil {
		record, err = t.readRecord(last)
	}
	return last.rowid, record, err
}

func compareWithRowid(rowid int64) func(cell) (int, error) {
	return func(candidate cell) (int, error) { return cmp.Compare(candidate.rowid, rowid), nil }
}

// ScanRows passes the rows of a table from firstRowid on to visit, until that returns false. visit may retain record.
func (t Tree) ScanRows(firstRowid int64, visit func(rowid int64, record []byte) bool) error {
	root, err := t.readPage(t.Root, 0)
	if err == nil {
		_, err = t.scanSubtree(root, 0, firstRowid, visit)
	}
	return err
}

func (t Tree) scanSubtree(page *storedPage, depth int, firstRowid int64, visit func(int64, []byte) bool) (continues bool, _ error) {
	index, _, err := page.searchCells(compareWithRowid(firstRowid))
	for continues = true; continues && err == nil; index++ {
		switch {
		case index > page.cellCount, index == page.cellCount && page.kind.isLeaf():
			return true, nil
		case page.kind.isLeaf():
			continues, err = t.visitRow(page, index, visit)
		default:
			var child *storedPage
			if child, err = t.readChild(page, index, depth); err == nil {
				continues, err = t.scanSubtree(child, depth+1, firstRowid, visit)
			}
		}
	}
	return false, err
}

func (t Tree) visitRow(leaf *storedPage, index int, visit func(int64, []byte) bool) (continues bool, _ error) {
	row, err := leaf.getCell(index)
	if err != nil {
		return false, err
	}
	record, err := t.readRecord(row)
	return err == nil && visit(row.rowid, record), err
}

// FindRangeEnd returns an upper bound of the rowids in up to leafCount leaves of a table, from the one for firstRowid on.
// It reads only that leaf and its ancestors, and returns math.MaxInt64 if the range includes the last leaf.
func (t Tree) FindRangeEnd(firstRowid int64, leafCount int) (lastRowid int64, _ error) {
	pageEnd, rangeEnd := int64(math.MaxInt64), int64(math.MaxInt64)
	page, err := t.readPage(t.Root, 0)
	for depth := 0; err == nil && !page.kind.isLeaf(); depth++ {
		index, _, searchError := page.searchCells(compareWithRowid(firstRowid))
		getBound := func(index int) int64 {
			if index >= page.cellCount {
				return pageEnd
			}
			bound, err := page.getCell(index)
			searchError = cmp.Or(searchError, err)
			return bound.rowid
		}
		if rangeEnd, pageEnd = getBound(index+leafCount-1), getBound(index); searchError != nil {
			return 0, searchError
		}
		page, err = t.readChild(page, index, depth)
	}
	return rangeEnd, err
}
