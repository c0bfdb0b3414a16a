package fileformat

import (
	"encoding/binary"
	"fmt"
)

// Cell is a row of a table with or without a rowid, or an entry of an index. It aliases its page.
type Cell struct {
	// Rowid is 0 in an index and in a table without one.
	Rowid        int64
	PayloadBytes int
	Local        []byte
	// OverflowPage is 0 if Local is the whole payload.
	OverflowPage uint32
}

// AppendCells appends the cells with a payload in the b-tree page number, in their order.
func (f *File) AppendCells(cells []Cell, number uint32, page *Page) ([]Cell, error) {
	start := 0
	if number == 0 {
		start = fileHeaderBytes
	}
	pageType, cellCount, arrayOffset := page[start], int(binary.BigEndian.Uint16(page[start+3:])), start+8
	if pageType == indexInterior {
		arrayOffset += 4
	}
	if pageType == tableInterior {
		return cells, nil
	} else if pageType != tableLeaf && pageType != indexLeaf && pageType != indexInterior || arrayOffset+2*cellCount > len(page) {
		return nil, fmt.Errorf("%w: page %d has type %d and %d cells", ErrMalformed, number, pageType, cellCount)
	}
	for index := range cellCount {
		offset := int(binary.BigEndian.Uint16(page[arrayOffset+2*index:]))
		parsed := f.parseCell(page, pageType, offset)
		if max(parsed.payloadEnd, parsed.overflowOffset+4) > len(page) {
			return nil, fmt.Errorf("%w: cell %d ends after page %d", ErrMalformed, index, number)
		}
		if pageType == indexInterior {
			offset += 4
		}
		payloadBytes, offset := readVarint(page[:], offset)
		added := Cell{PayloadBytes: int(min(payloadBytes, 1<<31)), Local: page[parsed.payloadOffset:parsed.payloadEnd]}
		if pageType == tableLeaf {
			rowid, _ := readVarint(page[:], offset)
			added.Rowid = int64(rowid)
		}
		if parsed.overflowOffset != 0 {
			added.OverflowPage = page.GetPointer(parsed.overflowOffset)
		}
		cells = append(cells, added)
	}
	return cells, nil
}

// ReadPayload returns the record of source. It is source.Local unless the cell has overflow pages.
func (f *File) ReadPayload(source Cell) ([]byte, error) {
	const pointerBytes = 4
	payload := source.Local[:len(source.Local):len(source.Local)]
	if len(payload) == source.PayloadBytes {
		return payload, nil
	}
	page, capacity := new(Page), f.Header.CountUsableBytes()-pointerBytes
	for number := source.OverflowPage; len(payload) < source.PayloadBytes; number = page.GetPointer(0) {
		if number == 0 {
			return nil, fmt.Errorf("%w: an overflow chain ends after %d of %d bytes", ErrMalformed, len(payload), source.PayloadBytes)
		}
		if err := f.ReadPage(number, page[:]); err != nil {
			return nil, err
		}
		payload = append(payload, page[pointerBytes:][:min(source.PayloadBytes-len(payload), capacity)]...)
	}
	return payload, nil
}

// VisitRows passes the record of each row of the b-tree at root to visit, which must not retain it. A table with a rowid is
// visited in the order of that.
func (f *File) VisitRows(root uint32, visit func(rowid int64, record []byte) error) error {
	return f.visitRowsBelow(root, maxTreeHeight, visit)
}

func (f *File) visitRowsBelow(number uint32, levelCount int, visit func(rowid int64, record []byte) error) error {
	if levelCount == 0 {
		return fmt.Errorf("%w: page %d is below %d levels", ErrMalformed, number, maxTreeHeight)
	}
	page := new(Page)
	subtrees, err := f.listSubtrees(number, page)
	if err != nil {
		return err
	}
	cells, err := f.AppendCells(nil, number, page)
	for index := 0; index < len(cells) && err == nil; index++ {
		var record []byte
		if record, err = f.ReadPayload(cells[index]); err == nil {
			err = visit(cells[index].Rowid, record)
		}
	}
	for index := 0; index < len(subtrees) && err == nil; index++ {
		err = f.visitRowsBelow(subtrees[index].Number, levelCount-1, visit)
	}
	return err
}

// HasPayloads reports whether the cells of the b-tree page p, which is not page 0, hold rows or index entries.
func (p *Page) HasPayloads() bool { return p[0] != tableInterior }

// GetFirstRowid returns the lowest rowid in p, a leaf of a table other than page 0. It has no meaning for an empty leaf.
func (p *Page) GetFirstRowid() int64 {
	const headerBytes = 8
	_, offset := readVarint(p[:], int(binary.BigEndian.Uint16(p[headerBytes:])))
	rowid, _ := readVarint(p[:], offset)
	return int64(rowid)
}
