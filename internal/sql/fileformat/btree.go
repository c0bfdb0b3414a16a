package fileformat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// The types of b-tree pages.
const (
	indexInterior = 2
	tableInterior = 5
	indexLeaf     = 10
	tableLeaf     = 13
)

// MaxSelfDescribingPageCount is the largest file in which Page.IsOverflow works.
const MaxSelfDescribingPageCount = indexInterior<<24 - 1

// IsOverflow tells an overflow page from a b-tree page. The former starts with the highest byte of a
// page number, which is less than every page type.
func (p *Page) IsOverflow() bool { return p[0] < indexInterior }

// Reference identifies a page of a b-tree, or of one of its overflow chains.
type Reference struct {
	Number     uint32
	IsOverflow bool
}

// cell locates the parts of a b-tree cell in its page. The offset of an absent part is 0.
type cell struct{ childOffset, payloadOffset, payloadEnd, overflowOffset int }

// readVarint returns the integer at offset and the offset after it, which exceeds len(data) if it is truncated.
func readVarint(data []byte, offset int) (value uint64, endOffset int) {
	for length := 1; offset < len(data); length, offset = length+1, offset+1 {
		if length == 9 {
			return value<<8 | uint64(data[offset]), offset + 1
		}
		value = value<<7 | uint64(data[offset]&0x7f)
		if data[offset] < 0x80 {
			break
		}
	}
	return value, offset + 1
}

func (f *File) parseCell(page *Page, pageType byte, offset int) (parsed cell) {
	if pageType < indexLeaf {
		parsed.childOffset = offset
		offset += 4
	}
	if pageType == tableInterior {
		return parsed
	}
	payloadBytes, offset := readVarint(page[:], offset)
	usableBytes := uint64(f.Header.CountUsableBytes())
	minLocalBytes, maxLocalBytes := (usableBytes-12)*32/255-23, (usableBytes-12)*64/255-23
	if pageType == tableLeaf {
		_, offset = readVarint(page[:], offset)
		maxLocalBytes = usableBytes - 35
	}
	localBytes := payloadBytes
	if payloadBytes > maxLocalBytes {
		localBytes = minLocalBytes + (payloadBytes-minLocalBytes)%(usableBytes-4)
		if localBytes > maxLocalBytes {
			localBytes = minLocalBytes
		}
		parsed.overflowOffset = offset + int(localBytes)
	}
	parsed.payloadOffset, parsed.payloadEnd = offset, offset+int(localBytes)
	return parsed
}

// visitCells also visits the right-most pointer of an interior page, as a cell that has only a child.
// It continues after a malformed cell.
func (f *File) visitCells(number uint32, page *Page, visit func(cell)) (err error) {
	const cellCountOffset, leafHeaderBytes, interiorHeaderBytes = 3, 8, 12
	start := 0
	if number == 0 {
		start = fileHeaderBytes
	}
	pageType, cellCount := page[start], int(binary.BigEndian.Uint16(page[start+cellCountOffset:]))
	isInterior, arrayOffset := pageType == indexInterior || pageType == tableInterior, start+leafHeaderBytes
	if isInterior {
		arrayOffset = start + interiorHeaderBytes
	}
	if !isInterior && pageType != indexLeaf && pageType != tableLeaf || arrayOffset+2*cellCount > len(page) {
		return fmt.Errorf("%w: page %d has type %d and %d cells", ErrMalformed, number, pageType, cellCount)
	}
	for index := range cellCount {
		parsed := f.parseCell(page, pageType, int(binary.BigEndian.Uint16(page[arrayOffset+2*index:])))
		if max(parsed.childOffset+4, parsed.payloadEnd, parsed.overflowOffset+4) > len(page) {
			err = fmt.Errorf("%w: cell %d ends after page %d", ErrMalformed, index, number)
			continue
		}
		visit(parsed)
	}
	if isInterior {
		visit(cell{childOffset: start + leafHeaderBytes})
	}
	return err
}

// VisitPointers passes to visit each pointer in page, the content of source, with its offset.
func (f *File) VisitPointers(source Reference, page *Page, visit func(offset int, target Reference)) error {
	if source.IsOverflow {
		if next := page.GetPointer(0); next != 0 {
			visit(0, Reference{Number: next, IsOverflow: true})
		}
		return nil
	}
	return f.visitCells(source.Number, page, func(parsed cell) {
		if parsed.childOffset != 0 {
			visit(parsed.childOffset, Reference{Number: page.GetPointer(parsed.childOffset)})
		}
		if parsed.overflowOffset != 0 {
			visit(parsed.overflowOffset, Reference{Number: page.GetPointer(parsed.overflowOffset), IsOverflow: true})
		}
	})
}

// AppendChildren appends the pages to which parent points. buffer receives the content of parent.
func (f *File) AppendChildren(children []Reference, parent Reference, buffer *Page) ([]Reference, error) {
	if err := f.ReadPage(parent.Number, buffer[:]); err != nil {
		return nil, err
	}
	err := f.VisitPointers(parent, buffer, func(_ int, child Reference) { children = append(children, child) })
	return children, err
}

// WalkTrees visits up to maxPageCount pages of the trees at roots, depth first, and returns the roots of
// the subtrees that hold the other pages. It reuses the array of roots. In a damaged tree, it skips each page
// that is outside the file, is malformed or was visited before, because such a page may have another owner.
func (f *File) WalkTrees(roots []Reference, maxPageCount int, visit func(number uint32) (wasVisited bool)) (remaining []Reference, err error) {
	var children []Reference
	buffer := new(Page)
	for ; maxPageCount > 0 && len(roots) > 0; maxPageCount-- {
		parent := roots[len(roots)-1]
		if roots = roots[:len(roots)-1]; parent.Number >= f.Header.GetPageCount(math.MaxUint32) {
			continue
		}
		children, err = f.AppendChildren(children[:0], parent, buffer)
		if err != nil && !errors.Is(err, ErrMalformed) {
			return nil, err
		}
		if err == nil && !visit(parent.Number) {
			roots = append(roots, slices.DeleteFunc(children, func(child Reference) bool { return child.Number == 0 })...)
		}
	}
	return roots, nil
}

// AddTreesTo adds every page of the trees at roots to pages.
func (f *File) AddTreesTo(pages *bitset.BitSet, roots []Reference) error {
	_, err := f.WalkTrees(roots, math.MaxInt, func(number uint32) bool {
		wasVisited := pages.Test(uint(number))
		pages.Set(uint(number))
		return wasVisited
	})
	return err
}

// TreeSize is the size of a b-tree, without its interior and overflow pages.
type TreeSize struct{ LeafCount, RowCount int }

// EstimateTreeSize estimates the size of the b-tree at root from a few paths through it.
func (f *File) EstimateTreeSize(root uint32) (total TreeSize, err error) {
	const pathCount = 8
	buffer := new(Page)
	for path := range pathCount {
		for number, pageCount, level := root, 1, 0; level < maxTreeHeight; level++ {
			if err := f.ReadPage(number, buffer[:]); err != nil {
				return TreeSize{}, err
			}
			var cells []cell
			if err := f.visitCells(number, buffer, func(parsed cell) { cells = append(cells, parsed) }); err != nil {
				return TreeSize{}, err
			}
			if len(cells) == 0 || cells[0].childOffset == 0 {
				total.LeafCount += pageCount
				total.RowCount += pageCount * len(cells)
				break
			}
			pageCount *= len(cells)
			number = buffer.GetPointer(cells[len(cells)*(2*path+1)/(2*pathCount)].childOffset)
		}
	}
	return TreeSize{LeafCount: total.LeafCount / pathCount, RowCount: total.RowCount / pathCount}, nil
}

// RenumberRoots replaces the column rootpage in the rows that page number of sqlite_schema holds. The
// results of renumber may not exceed its arguments. It returns false if a value is in an overflow page.
func (f *File) RenumberRoots(number uint32, page *Page, renumber func(uint32) uint32) (isComplete bool, err error) {
	const precedingTextCount, firstTextType, maxIntegerType = 3, 13, 4
	isComplete = true
	err = f.visitCells(number, page, func(parsed cell) {
		if parsed.payloadOffset == 0 {
			return
		}
		record := page[parsed.payloadOffset:parsed.payloadEnd]
		valueOffset, typeOffset := readVarint(record, 0)
		serialType, typeOffset := readVarint(record, typeOffset)
		for range precedingTextCount {
			valueOffset += (serialType - firstTextType) / 2
			serialType, typeOffset = readVarint(record, typeOffset)
		}
		if serialType == 0 || serialType > maxIntegerType { // The row has no b-tree.
			return
		}
		if valueOffset > uint64(len(record)) || valueOffset+serialType > uint64(len(record)) {
			isComplete = false
			return
		}
		var encoded [4]byte
		field := record[valueOffset:][:serialType]
		copy(encoded[4-serialType:], field)
		if stored := binary.BigEndian.Uint32(encoded[:]); stored != 0 {
			binary.BigEndian.PutUint32(encoded[:], renumber(stored-1)+1)
			copy(field, encoded[4-serialType:])
		}
	})
	return isComplete, err
}
