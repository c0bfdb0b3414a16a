package fileformat

import (
	"encoding/binary"
	"fmt"
)

// IsLeaf reports whether p, which is not page 0, is a leaf of a table or of an index.
func (p *Page) IsLeaf() bool { return p[0] == tableLeaf || p[0] == indexLeaf }

// TablePage gives random access to the cells of one page of a table's b-tree, other than page 0.
type TablePage struct {
	file *File
	page *Page
	// CellCount does not include the right-most pointer of an interior page.
	CellCount int
	IsLeaf    bool
}

// ParseTablePage returns ErrMalformed unless page belongs to the b-tree of a table with a rowid.
func (f *File) ParseTablePage(page *Page) (TablePage, error) {
	const cellCountOffset, maxHeaderBytes = 3, 12
	parsed := TablePage{file: f, page: page, CellCount: int(binary.BigEndian.Uint16(page[cellCountOffset:])), IsLeaf: page[0] == tableLeaf}
	if !parsed.IsLeaf && page[0] != tableInterior || maxHeaderBytes+2*parsed.CellCount > len(page) {
		return TablePage{}, fmt.Errorf("%w: a table's page has type %d and %d cells", ErrMalformed, page[0], parsed.CellCount)
	}
	return parsed, nil
}

// GetChild returns the child at index of an interior page, and the greatest rowid that it can hold. The child at
// CellCount has no such bound, so the result is then parentMaxRowid.
func (p TablePage) GetChild(index int, parentMaxRowid int64) (number uint32, maxRowid int64, _ error) {
	const rightPointerOffset, headerBytes, pointerBytes = 8, 12, 4
	if index == p.CellCount {
		return p.page.GetPointer(rightPointerOffset), parentMaxRowid, nil
	}
	offset := int(binary.BigEndian.Uint16(p.page[headerBytes+2*index:]))
	rowid, end := readVarint(p.page[:], offset+pointerBytes)
	if end > len(p.page) {
		return 0, 0, fmt.Errorf("%w: cell %d ends after its page", ErrMalformed, index)
	}
	return p.page.GetPointer(offset), int64(rowid), nil
}

// Row is a cell of a leaf page. It aliases the page.
type Row struct {
	Rowid int64
	// Record is the local part of the record. If HasOverflow is set, the number of the first overflow page follows it.
	Record      []byte
	HasOverflow bool
}

// GetRow returns the cell at index of a leaf page.
func (p TablePage) GetRow(index int) (Row, error) {
	const headerBytes, pointerBytes = 8, 4
	offset := int(binary.BigEndian.Uint16(p.page[headerBytes+2*index:]))
	parsed := p.file.parseCell(p.page, tableLeaf, offset)
	if parsed.overflowOffset != 0 {
		parsed.payloadEnd += pointerBytes
	}
	if parsed.payloadEnd > len(p.page) {
		return Row{}, fmt.Errorf("%w: cell %d ends after its page", ErrMalformed, index)
	}
	_, offset = readVarint(p.page[:], offset)
	rowid, _ := readVarint(p.page[:], offset)
	return Row{Rowid: int64(rowid), Record: p.page[parsed.payloadOffset:parsed.payloadEnd], HasOverflow: parsed.overflowOffset != 0}, nil
}

// FieldReader iterates over the fields of a record.
type FieldReader struct {
	record                             []byte
	typeOffset, headerEnd, valueOffset int
}

// ReadFields returns a reader of the fields in the local part of the record.
func (r Row) ReadFields() FieldReader {
	const pointerBytes = 4
	record := r.Record
	if r.HasOverflow {
		record = record[:len(record)-pointerBytes]
	}
	headerBytes, offset := readVarint(record, 0)
	headerEnd := int(min(headerBytes, uint64(len(record))+1))
	return FieldReader{record: record, typeOffset: offset, headerEnd: headerEnd, valueOffset: headerEnd}
}

// HasField reports whether a field remains.
func (r *FieldReader) HasField() bool { return r.typeOffset < r.headerEnd }

// ReadField returns the serial type and the content of the next field. isComplete is false if the record ends
// before the field does.
func (r *FieldReader) ReadField() (serialType uint64, content []byte, isComplete bool) {
	const firstVariableType = 12
	serialType, r.typeOffset = readVarint(r.record, r.typeOffset)
	length := (serialType - firstVariableType) / 2
	if serialType < firstVariableType {
		length = uint64([firstVariableType]byte{0, 1, 2, 3, 4, 6, 8, 8}[serialType])
	}
	if r.valueOffset > len(r.record) || length > uint64(len(r.record)-r.valueOffset) {
		r.valueOffset = len(r.record) + 1
		return serialType, nil, false
	}
	content = r.record[r.valueOffset:][:length]
	r.valueOffset += len(content)
	return serialType, content, true
}
