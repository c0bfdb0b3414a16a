package btree

import "encoding/binary"

// Most edits change one leaf. Leaving its other cells in place is faster than a rewrite, and keeps its patch in the log small.

const firstFreeBlockOffset = 1

func (p *storedPage) getField(offset int) int {
	return int(binary.BigEndian.Uint16(p.content[offset:]))
}

func (p *storedPage) setField(offset, value int) {
	binary.BigEndian.PutUint16(p.content[offset:], uint16(value))
}

// getCellOffsets returns the array of cell offsets from index on, with room for one more.
func (p *storedPage) getCellOffsets(index int) []byte {
	return p.content[rightChildOffset+cellOffsetBytes*index : rightChildOffset+cellOffsetBytes*(p.cellCount+1)]
}

// insertInPlace returns false unless the cell fits between the offsets and the content of the leaf.
func (p *storedPage) insertInPlace(index int, cell []byte) bool {
	offset := p.getField(contentStartOffset) - max(len(cell), minCellBytes)
	if offset < rightChildOffset+cellOffsetBytes*(p.cellCount+1) {
		return false
	}
	copy(p.content[offset:], cell)
	offsets := p.getCellOffsets(index)
	copy(offsets[cellOffsetBytes:], offsets)
	binary.BigEndian.PutUint16(offsets, uint16(offset))
	p.cellCount++
	p.setField(contentStartOffset, offset)
	p.setField(cellCountOffset, p.cellCount)
	return true
}

// deleteInPlace turns a cell of cellBytes into free space. It returns false if the leaf would be empty, or if that space
// would have to be joined with a free block.
func (p *storedPage) deleteInPlace(index, cellBytes int) bool {
	const minGapBytes = 4
	start, sizeBytes := p.getField(rightChildOffset+cellOffsetBytes*index), max(cellBytes, minCellBytes)
	link, previousEnd := firstFreeBlockOffset, 0
	for next := p.getField(link); next > link && next < start; next = p.getField(link) {
		link, previousEnd = next, next+p.getField(next+2)
	}
	next := p.getField(link)
	if p.cellCount == 1 || start < previousEnd+minGapBytes || next != 0 && next < start+sizeBytes+minGapBytes {
		return false
	}
	clear(p.content[start:][:sizeBytes])
	if start == p.getField(contentStartOffset) { // SQLite reports corruption when it joins a cell with a free block there.
		p.setField(contentStartOffset, start+sizeBytes)
	} else {
		p.setField(start, next)
		p.setField(start+2, sizeBytes)
		p.setField(link, start)
	}
	p.cellCount--
	offsets := p.getCellOffsets(index)
	clear(offsets[copy(offsets, offsets[cellOffsetBytes:]):])
	p.setField(cellCountOffset, p.cellCount)
	return true
}
