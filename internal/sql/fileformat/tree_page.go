package fileformat

import (
	"encoding/binary"
	"fmt"
)

// TreePage gives random access to the cells of any page of a b-tree, other than page 0.
type TreePage struct {
	file        *File
	page        *Page
	arrayOffset int
	// CellCount does not include the right-most pointer of an interior page.
	CellCount       int
	IsLeaf, IsIndex bool
}

// ParseTreePage returns ErrMalformed unless page belongs to a b-tree.
func (f *File) ParseTreePage(page *Page) (TreePage, error) {
	const cellCountOffset, leafHeaderBytes, interiorHeaderBytes = 3, 8, 12
	parsed := TreePage{
		file: f, page: page, arrayOffset: interiorHeaderBytes, CellCount: int(binary.BigEndian.Uint16(page[cellCountOffset:])),
		IsLeaf: page.IsLeaf(), IsIndex: page[0] == indexLeaf || page[0] == indexInterior,
	}
	if parsed.IsLeaf {
		parsed.arrayOffset = leafHeaderBytes
	}
	if !parsed.IsLeaf && !parsed.IsIndex && page[0] != tableInterior || parsed.arrayOffset+2*parsed.CellCount > len(page) {
		return TreePage{}, fmt.Errorf("%w: a page of a b-tree has type %d and %d cells", ErrMalformed, page[0], parsed.CellCount)
	}
	return parsed, nil
}

func (p *TreePage) getCellOffset(index int) int {
	return int(binary.BigEndian.Uint16(p.page[p.arrayOffset+2*index:]))
}

// GetChild returns the child at index of an interior page, up to CellCount. It returns 0 for a cell outside the page.
func (p *TreePage) GetChild(index int) uint32 {
	const pointerBytes = 4
	offset := p.arrayOffset - pointerBytes
	if index < p.CellCount {
		offset = p.getCellOffset(index)
	}
	if offset+pointerBytes > len(p.page) {
		return 0
	}
	return p.page.GetPointer(offset)
}

// GetRowid returns the key of the cell at index in a page of a table.
func (p *TreePage) GetRowid(index int) int64 {
	const pointerBytes = 4
	offset := p.getCellOffset(index)
	if p.IsLeaf {
		_, offset = readVarint(p.page[:], offset)
	} else {
		offset += pointerBytes
	}
	rowid, _ := readVarint(p.page[:], offset)
	return int64(rowid)
}

// GetCell returns the cell at index, which aliases the page, without its rowid. The page must have payloads.
func (p *TreePage) GetCell(index int) (Cell, error) {
	const pointerBytes = 4
	offset := p.getCellOffset(index)
	parsed := p.file.parseCell(p.page, p.page[0], offset)
	if max(parsed.payloadEnd, parsed.overflowOffset+pointerBytes) > len(p.page) {
		return Cell{}, fmt.Errorf("%w: cell %d ends after its page", ErrMalformed, index)
	}
	found := Cell{PayloadBytes: parsed.payloadEnd - parsed.payloadOffset, Local: p.page[parsed.payloadOffset:parsed.payloadEnd]}
	if parsed.overflowOffset != 0 {
		if !p.IsLeaf {
			offset += pointerBytes
		}
		payloadBytes, _ := readVarint(p.page[:], offset)
		found.PayloadBytes, found.OverflowPage = int(min(payloadBytes, 1<<31)), p.page.GetPointer(parsed.overflowOffset)
	}
	return found, nil
}
