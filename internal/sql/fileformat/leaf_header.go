package fileformat

import "encoding/binary"

// LeafHeader is the start of any page but page 0.
type LeafHeader [8]byte

// IsLeafWithFreeSpace reports whether the page is a b-tree leaf that a small change is unlikely to overflow.
// That is the growth of a row by a few bytes in a table, and another entry of the mean size in an index.
func (h *LeafHeader) IsLeafWithFreeSpace() bool {
	const cellPointerBytes, marginBytes = 2, 4
	hasFreeBlock := binary.BigEndian.Uint16(h[1:]) != 0
	cellCount, contentOffset := int(binary.BigEndian.Uint16(h[3:])), int(binary.BigEndian.Uint16(h[5:]))
	freeBytes := contentOffset - len(h) - cellPointerBytes*cellCount
	switch h[0] {
	case tableLeaf:
		return hasFreeBlock || freeBytes >= marginBytes
	case indexLeaf:
		return freeBytes >= (len(Page{})-contentOffset)/max(cellCount, 1)+cellPointerBytes+marginBytes
	}
	return false
}
