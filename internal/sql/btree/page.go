package btree

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/sql/fileformat"
)

// pageKind is the first byte of a b-tree page.
type pageKind byte

const (
	indexInterior pageKind = 2
	tableInterior pageKind = 5
	indexLeaf     pageKind = 10
	tableLeaf     pageKind = 13
)

// Offsets in the header of a b-tree page, and sizes.
const (
	cellCountOffset    = 3
	contentStartOffset = 5
	rightChildOffset   = 8
	fileHeaderBytes    = 100
	pointerBytes       = 4
	cellOffsetBytes    = 2
	minCellBytes       = 4
	maxHeight          = 20
)

func (k pageKind) isLeaf() bool { return k >= indexLeaf }

func (k pageKind) getInteriorKind() pageKind { return k &^ 8 }

func (k pageKind) getHeaderBytes() int {
	if k.isLeaf() {
		return rightChildOffset
	}
	return rightChildOffset + pointerBytes
}

// getPointer returns the page number at the start of data, or 0 for a null pointer.
func getPointer(data []byte) uint32 { return max(binary.BigEndian.Uint32(data), 1) - 1 }

func appendPointer(buffer []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, number+1)
}

// pageBuilder fills a page with cells in order.
type pageBuilder struct {
	page                                  fileformat.Page
	kind                                  pageKind
	cellCount, contentOffset, usableBytes int
	lastCellBytes                         int
}

func (b *pageBuilder) reset(kind pageKind, usableBytes int) {
	*b = pageBuilder{kind: kind, contentOffset: usableBytes, usableBytes: usableBytes}
}

// countFreeBytes returns the size of the largest cell that fits.
func (b *pageBuilder) countFreeBytes() int {
	return b.contentOffset - b.kind.getHeaderBytes() - cellOffsetBytes*(b.cellCount+1)
}

func (b *pageBuilder) addCell(cell []byte) {
	b.contentOffset -= max(len(cell), minCellBytes)
	b.lastCellBytes = copy(b.page[b.contentOffset:], cell)
	binary.BigEndian.PutUint16(b.page[b.kind.getHeaderBytes()+cellOffsetBytes*b.cellCount:], uint16(b.contentOffset))
	b.cellCount++
}

// removeLastCell appends the cell to buffer. It must follow addCell.
func (b *pageBuilder) removeLastCell(buffer []byte) []byte {
	cell := b.page[b.contentOffset:][:b.lastCellBytes]
	buffer = append(buffer, cell...)
	clear(cell)
	b.contentOffset += max(len(cell), minCellBytes)
	b.cellCount--
	clear(b.page[b.kind.getHeaderBytes()+cellOffsetBytes*b.cellCount:][:cellOffsetBytes])
	return buffer
}

// completePage writes the header. A leaf ignores rightChild.
func (b *pageBuilder) completePage(rightChild uint32) *fileformat.Page {
	b.page[0] = byte(b.kind)
	binary.BigEndian.PutUint16(b.page[cellCountOffset:], uint16(b.cellCount))
	binary.BigEndian.PutUint16(b.page[contentStartOffset:], uint16(b.contentOffset))
	if !b.kind.isLeaf() {
		b.page.SetPointer(rightChildOffset, rightChild)
	}
	return &b.page
}

// cell is the content of a cell of a page, which it aliases.
type cell struct {
	// encoded starts with the child pointer in an interior page.
	encoded []byte
	rowid   int64
	// payload is the local part of payloadBytes. overflow is the page with the next part, or 0.
	payload      []byte
	payloadBytes int
	overflow     uint32
}

// countLocalBytes returns the part of a payload that is stored in its cell.
func countLocalBytes(kind pageKind, payloadBytes, usableBytes int) int {
	maxLocalBytes := usableBytes - 35
	if kind != tableLeaf {
		maxLocalBytes = (usableBytes-12)*64/255 - 23
	}
	if payloadBytes <= maxLocalBytes {
		return payloadBytes
	}
	minLocalBytes := (usableBytes-12)*32/255 - 23
	if localBytes := minLocalBytes + (payloadBytes-minLocalBytes)%(usableBytes-pointerBytes); localBytes <= maxLocalBytes {
		return localBytes
	}
	return minLocalBytes
}

// parseCell returns false if the cell at the start of data is longer than data.
func parseCell(kind pageKind, data []byte, usableBytes int) (parsed cell, isValid bool) {
	var offset int
	var payloadBytes, rowid uint64
	if !kind.isLeaf() {
		offset = pointerBytes
	}
	if kind != tableInterior {
		payloadBytes, offset = readVarint(data, offset)
	}
	if kind.getInteriorKind() == tableInterior {
		rowid, offset = readVarint(data, offset)
	}
	parsed.rowid, parsed.payloadBytes = int64(rowid), int(uint32(payloadBytes))
	payloadEnd := offset + countLocalBytes(kind, parsed.payloadBytes, usableBytes)
	end := payloadEnd
	if payloadEnd-offset < parsed.payloadBytes {
		end += pointerBytes
	}
	if end > len(data) {
		return cell{}, false
	}
	if parsed.encoded, parsed.payload = data[:end:end], data[offset:payloadEnd]; end > payloadEnd {
		parsed.overflow = getPointer(data[payloadEnd:])
	}
	return parsed, true
}

// storedPage is a b-tree page as it was read.
type storedPage struct {
	content                   fileformat.Page
	number                    uint32
	kind                      pageKind
	cellCount                 int
	headerOffset, usableBytes int
}

func (p *storedPage) getCell(index int) (cell, error) {
	offset := int(binary.BigEndian.Uint16(p.content[p.headerOffset+p.kind.getHeaderBytes()+cellOffsetBytes*index:]))
	parsed, isValid := parseCell(p.kind, p.content[min(offset, p.usableBytes):p.usableBytes], p.usableBytes)
	if !isValid {
		return cell{}, fmt.Errorf("%w: cell %d ends after page %d", fileformat.ErrMalformed, index, p.number)
	}
	return parsed, nil
}

// getChild returns the right-most child for the index cellCount.
func (p *storedPage) getChild(index int) (uint32, error) {
	if index == p.cellCount {
		return p.content.GetPointer(p.headerOffset + rightChildOffset), nil
	}
	parsed, err := p.getCell(index)
	if err != nil {
		return 0, err
	}
	return getPointer(parsed.encoded), nil
}

// searchCells returns the index of the first cell for which compare is not negative, and whether it is 0 there.
func (p *storedPage) searchCells(compare func(cell) (int, error)) (index int, isEqual bool, _ error) {
	for end := p.cellCount; index < end; {
		middle := (index + end) / 2
		candidate, err := p.getCell(middle)
		if err != nil {
			return 0, false, err
		}
		switch order, err := compare(candidate); {
		case err != nil:
			return 0, false, err
		case order == 0:
			return middle, true, nil
		case order < 0:
			index = middle + 1
		default:
			end = middle
		}
	}
	return index, false, nil
}
