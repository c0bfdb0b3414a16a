package job

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"quorate/internal/platform/codec"
)

const (
	// maxRowidBlockBytes is the greatest encoded size of a rowidBlock.
	maxRowidBlockBytes = 18
	// maxRowidBlockCount limits a rowidSet to 262,144 consecutive rowids, which take 36 KiB.
	maxRowidBlockCount = 4096
)

// rowidSet is a sparse bitmap. Its blocks are sorted by firstRowid, and none is empty.
type rowidSet []rowidBlock

// rowidBlock has one bit for each of the 64 rowids from firstRowid, which is a multiple of 64.
type rowidBlock struct {
	firstRowid int64
	mask       uint64
}

func (s *rowidSet) findBlock(rowid int64) (index int, found bool) {
	return slices.BinarySearchFunc(*s, rowid&^63, func(block rowidBlock, firstRowid int64) int { return cmp.Compare(block.firstRowid, firstRowid) })
}

// addRowid subtracts the growth of s from freeBytes. It returns false if that or maxRowidBlockCount does not suffice.
func (s *rowidSet) addRowid(rowid int64, freeBytes *int) bool {
	index, found := s.findBlock(rowid)
	if !found {
		if len(*s) >= maxRowidBlockCount || *freeBytes < maxRowidBlockBytes {
			return false
		}
		*s, *freeBytes = slices.Insert(*s, index, rowidBlock{firstRowid: rowid &^ 63}), *freeBytes-maxRowidBlockBytes
	}
	(*s)[index].mask |= 1 << (rowid & 63)
	return true
}

// removeRowid reports whether s contained rowid.
func (s *rowidSet) removeRowid(rowid int64) bool {
	index, found := s.findBlock(rowid)
	if !found || (*s)[index].mask&(1<<(rowid&63)) == 0 {
		return false
	}
	if (*s)[index].mask &^= 1 << (rowid & 63); (*s)[index].mask == 0 {
		*s = slices.Delete(*s, index, index+1)
	}
	return true
}

// removeLowest removes and returns at most maxCount rowids.
func (s *rowidSet) removeLowest(maxCount int) (rowids []int64) {
	for len(*s) > 0 && len(rowids) < maxCount {
		rowid := (*s)[0].firstRowid + int64(bits.TrailingZeros64((*s)[0].mask))
		s.removeRowid(rowid)
		rowids = append(rowids, rowid)
	}
	return rowids
}

func (s *rowidSet) appendTo(encoded []byte) []byte {
	encoded = codec.AppendUint(encoded, uint64(len(*s)))
	var previousRowid int64
	for _, block := range *s {
		encoded = binary.LittleEndian.AppendUint64(codec.AppendUint(encoded, uint64(block.firstRowid-previousRowid)), block.mask)
		previousRowid = block.firstRowid
	}
	return encoded
}

func readRowidSet(reader *codec.Reader) rowidSet {
	set := make(rowidSet, reader.ReadCount())
	var firstRowid int64
	for index := range set {
		firstRowid += int64(reader.ReadUint())
		var mask [8]byte
		copy(mask[:], reader.ReadFixed(len(mask)))
		set[index] = rowidBlock{firstRowid, binary.LittleEndian.Uint64(mask[:])}
	}
	return set
}
