package readset

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/sqlite"
)

// maxTreeHeight is SQLite's limit. It ends the descent in a damaged tree that has a cycle.
const maxTreeHeight = 20

// keyRange is the rows from minRowid to maxRowid of one table, in the columns that a query reads.
type keyRange struct {
	sqlite.TableRead
	minRowid, maxRowid int64
	// leaves holds the pages of those rows in the base, in the order of the rowids, and ancestors the pages above them.
	leaves, ancestors []uint32
}

// treeWalk visits the selected leaves of one b-tree in the order of their rowids.
type treeWalk struct {
	validator *Validator
	file      *fileformat.File
	selects   func(number uint32, minRowid, maxRowid int64) bool
	// visitLeaf must not retain ancestors.
	visitLeaf func(number uint32, minRowid, maxRowid int64, ancestors []uint32)
	// leafDepth is 0 until a leaf below the root has been read. The other leaves then need not be read.
	leafDepth int
}

func (w *treeWalk) visitPage(number uint32, minRowid, maxRowid int64, ancestors []uint32) error {
	v, depth := w.validator, len(ancestors)
	if depth > 0 && depth == w.leafDepth {
		w.visitLeaf(number, minRowid, maxRowid, ancestors)
		return nil
	}
	if depth == maxTreeHeight || number == 0 {
		return fmt.Errorf("%w: page %d is at depth %d of a b-tree", fileformat.ErrMalformed, number, depth)
	}
	page, err := readTablePage(w.file, number, v.getBuffer(depth))
	if err != nil {
		return err
	}
	if page.IsLeaf {
		w.leafDepth = depth
		w.visitLeaf(number, minRowid, maxRowid, ancestors)
		return nil
	}
	ancestors = append(ancestors, number)
	for index := 0; index <= page.CellCount; index++ {
		child, childMaxRowid, err := page.GetChild(index, maxRowid)
		if err == nil && w.selects(child, minRowid, childMaxRowid) {
			err = w.visitPage(child, minRowid, childMaxRowid, ancestors)
		}
		if err != nil {
			return err
		}
		minRowid = min(childMaxRowid, math.MaxInt64-1) + 1
	}
	return nil
}

func (v *Validator) getBuffer(index int) *fileformat.Page {
	for len(v.buffers) <= index {
		v.buffers = append(v.buffers, new(fileformat.Page))
	}
	return v.buffers[index]
}

func readTablePage(file *fileformat.File, number uint32, buffer *fileformat.Page) (fileformat.TablePage, error) {
	if err := file.ReadPage(number, buffer[:]); err != nil {
		return fileformat.TablePage{}, err
	}
	return file.ParseTablePage(buffer)
}

func (r *keyRange) addLeaf(number uint32, ancestors []uint32) {
	r.leaves = append(r.leaves, number)
	if len(ancestors) > 0 && (len(r.ancestors) == 0 || r.ancestors[len(r.ancestors)-1] != ancestors[len(ancestors)-1]) {
		r.ancestors = append(r.ancestors, ancestors...)
	}
}

// convertToRanges replaces the pages of input that belong to its tables. A cursor reaches a leaf only through
// its ancestors, and the bounds in those also cover the rowids that the query has not found.
func (v *Validator) convertToRanges(input *Input) error {
	if len(input.detail.tables) == 0 {
		return nil
	}
	file, err := fileformat.Open(v.Base.Pages)
	if err != nil {
		return err
	}
	detail, isConverted := input.detail, make([]bool, len(input.pages))
	wasFetched := func(number uint32, _, _ int64) bool {
		_, found := slices.BinarySearch(input.pages, number)
		return found
	}
	for _, table := range detail.tables {
		firstIndex := len(detail.ranges)
		walk := treeWalk{validator: v, file: file, selects: wasFetched, visitLeaf: func(number uint32, minRowid, maxRowid int64, ancestors []uint32) {
			if last := len(detail.ranges) - 1; last < firstIndex || detail.ranges[last].maxRowid != minRowid-1 {
				detail.ranges = append(detail.ranges, keyRange{TableRead: table, minRowid: minRowid})
			}
			extended := &detail.ranges[len(detail.ranges)-1]
			extended.maxRowid = maxRowid
			extended.addLeaf(number, ancestors)
		}}
		if wasFetched(table.Root, 0, 0) {
			if err := walk.visitPage(table.Root, math.MinInt64, math.MaxInt64, make([]uint32, 0, maxTreeHeight)); err != nil {
				return err
			}
		}
	}
	for _, converted := range detail.ranges {
		for _, number := range slices.Concat(converted.leaves, converted.ancestors) {
			index, _ := slices.BinarySearch(input.pages, number)
			isConverted[index] = true
		}
	}
	remaining := input.pages[:0]
	for index, number := range input.pages {
		if !isConverted[index] {
			remaining = append(remaining, number)
		}
	}
	input.pages, detail.tables = remaining, nil
	return nil
}

// compareRange reports whether the rows of old are equal in the base and the target, and returns the range with
// the pages of the target.
func (v *Validator) compareRange(old *keyRange) (current keyRange, isEqual bool, err error) {
	if v.Base.Pages == nil {
		return current, false, nil
	}
	targetFile, err := fileformat.Open(v.Target)
	if err != nil {
		return current, false, err
	}
	current = keyRange{TableRead: old.TableRead, minRowid: old.minRowid, maxRowid: old.maxRowid, leaves: make([]uint32, 0, len(old.leaves)+2)}
	walk := treeWalk{
		validator: v, file: targetFile,
		selects: func(_ uint32, minRowid, maxRowid int64) bool {
			return minRowid <= old.maxRowid && maxRowid >= old.minRowid
		},
		visitLeaf: func(number uint32, _, _ int64, ancestors []uint32) { current.addLeaf(number, ancestors) },
	}
	if err := walk.visitPage(old.Root, math.MinInt64, math.MaxInt64, make([]uint32, 0, maxTreeHeight)); err != nil {
		return current, false, err
	}
	baseFile := &fileformat.File{Reader: v.Base.Pages, Header: targetFile.Header} // Both have the same usable page size.
	isEqual, err = v.compareRows(
		&rowCursor{file: baseFile, leaves: old.leaves, bounds: old, buffer: v.getBuffer(0)},
		&rowCursor{file: targetFile, leaves: current.leaves, bounds: old, buffer: v.getBuffer(1)})
	return current, isEqual, err
}

// rowCursor iterates over the rows of leaves that are within bounds.
type rowCursor struct {
	file   *fileformat.File
	leaves []uint32 // Those after page.
	bounds *keyRange
	buffer *fileformat.Page
	page   fileformat.TablePage
	index  int
}

func (c *rowCursor) isBetweenPages() bool { return c.index == c.page.CellCount }

func (c *rowCursor) readRow() (row fileformat.Row, found bool, err error) {
	for !c.isBetweenPages() || len(c.leaves) > 0 {
		if c.isBetweenPages() {
			if c.page, err = readTablePage(c.file, c.leaves[0], c.buffer); err == nil && !c.page.IsLeaf {
				err = fmt.Errorf("%w: page %d is not a leaf", fileformat.ErrMalformed, c.leaves[0])
			}
			c.leaves, c.index = c.leaves[1:], 0
		} else if row, err = c.page.GetRow(c.index); err == nil {
			if c.index++; row.Rowid >= c.bounds.minRowid && row.Rowid <= c.bounds.maxRowid {
				return row, true, nil
			}
		}
		if err != nil {
			return row, false, err
		}
	}
	return row, false, nil
}

// compareRows skips each unchanged page at which both cursors arrive together.
func (v *Validator) compareRows(old, current *rowCursor) (isEqual bool, _ error) {
	for {
		for old.isBetweenPages() && current.isBetweenPages() && len(old.leaves) > 0 && len(current.leaves) > 0 &&
			old.leaves[0] == current.leaves[0] && !v.mayHaveChanged(old.leaves[0]) {
			old.leaves, current.leaves = old.leaves[1:], current.leaves[1:]
		}
		oldRow, hasOldRow, err := old.readRow()
		if err != nil {
			return false, err
		}
		currentRow, hasCurrentRow, err := current.readRow()
		if err != nil || !hasOldRow || !hasCurrentRow {
			return hasOldRow == hasCurrentRow, err
		}
		if !haveEqualColumns(oldRow, currentRow, old.bounds.Columns) {
			return false, nil
		}
	}
}

// haveEqualColumns relies on the check of the overflow pages that the query has read.
func haveEqualColumns(left, right fileformat.Row, columns sqlite.ColumnMask) bool {
	if left.Rowid != right.Rowid {
		return false
	}
	if bytes.Equal(left.Record, right.Record) {
		return true
	}
	leftFields, rightFields := left.ReadFields(), right.ReadFields()
	for index := 0; columns>>min(index, 63) != 0; index++ {
		if !leftFields.HasField() || !rightFields.HasField() { // A column that was added later has its default value.
			return leftFields.HasField() == rightFields.HasField()
		}
		leftType, leftContent, isLeftComplete := leftFields.ReadField()
		rightType, rightContent, isRightComplete := rightFields.ReadField()
		if !isLeftComplete || !isRightComplete || columns.Contains(index) && (leftType != rightType || !bytes.Equal(leftContent, rightContent)) {
			return false
		}
	}
	return true
}
