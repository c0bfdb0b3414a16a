package rowdiff

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/sql/fileformat"
)

// pagesPerPartition bounds the old rows that VisitByKey holds at once.
const pagesPerPartition = 16384

// Change is the net change of one row. Old is nil for an insertion, and New for a deletion. Both are records, and stay valid
// until the next step.
type Change struct {
	Rowid    int64
	Old, New []byte
}

// Difference holds the pages in which two trees differ. It can be visited repeatedly, with the same order of changes.
type Difference struct{ tracker *Tracker }

// compareCells takes nil for a missing cell, and calls visit unless the records are equal.
func (d Difference) compareCells(oldCell, newCell *fileformat.Cell, visit func(Change) error) (err error) {
	t := d.tracker
	if oldCell != nil && newCell != nil && oldCell.PayloadBytes == newCell.PayloadBytes && oldCell.OverflowPage == newCell.OverflowPage &&
		(oldCell.OverflowPage == 0 || !t.dirty.contains(oldCell.OverflowPage)) && bytes.Equal(oldCell.Local, newCell.Local) {
		return nil
	}
	change := Change{Rowid: cmp.Or(oldCell, newCell).Rowid}
	if oldCell != nil {
		change.Old, err = t.before.ReadPayload(*oldCell)
	}
	if newCell != nil && err == nil {
		change.New, err = t.after.ReadPayload(*newCell)
	}
	if err != nil || bytes.Equal(change.Old, change.New) {
		return err
	}
	return visit(change)
}

// leafCursor returns the rows of some leaves of a table with a rowid, in order.
type leafCursor struct {
	source *pageSource
	leaves []uint32
	// remaining is the end of cells.
	cells, remaining []fileformat.Cell
	err              error
}

func (c *leafCursor) start(source *pageSource, leaves []uint32) {
	c.source, c.leaves, c.remaining, c.err = source, leaves, nil, nil
	if len(leaves) < 2 {
		return
	}
	type sortedLeaf struct {
		firstRowid int64
		number     uint32
	}
	sorted := make([]sortedLeaf, len(leaves))
	for index, number := range leaves {
		page, err := source.readPage(number)
		sorted[index], c.err = sortedLeaf{page.GetFirstRowid(), number}, cmp.Or(c.err, err)
	}
	slices.SortFunc(sorted, func(left, right sortedLeaf) int { return cmp.Compare(left.firstRowid, right.firstRowid) })
	for index, leaf := range sorted {
		leaves[index] = leaf.number
	}
}

// peekCell returns nil at the end and after an error.
func (c *leafCursor) peekCell() *fileformat.Cell {
	for len(c.remaining) == 0 && len(c.leaves) > 0 && c.err == nil {
		c.cells, c.err = c.source.appendCells(c.cells[:0], c.leaves[0])
		c.remaining, c.leaves = c.cells, c.leaves[1:]
	}
	if len(c.remaining) == 0 || c.err != nil {
		return nil
	}
	return &c.remaining[0]
}

// VisitByRowid visits the changes of a table with a rowid, in the order of that.
func (d Difference) VisitByRowid(visit func(Change) error) error {
	t := d.tracker
	oldRows, newRows := &t.walk.oldRows, &t.walk.newRows
	oldRows.start(&t.before, t.walk.oldPages)
	newRows.start(&t.after, t.walk.newPages)
	for {
		oldCell, newCell := oldRows.peekCell(), newRows.peekCell()
		if err := cmp.Or(oldRows.err, newRows.err); err != nil || oldCell == nil && newCell == nil {
			return err
		}
		if oldCell != nil && newCell != nil && oldCell.Rowid < newCell.Rowid {
			newCell = nil
		} else if oldCell != nil && newCell != nil && oldCell.Rowid > newCell.Rowid {
			oldCell = nil
		}
		if oldCell != nil {
			oldRows.remaining = oldRows.remaining[1:]
		}
		if newCell != nil {
			newRows.remaining = newRows.remaining[1:]
		}
		if err := d.compareCells(oldCell, newCell, visit); err != nil {
			return err
		}
	}
}

// VisitByKey visits the changes of a table without a rowid. appendKey appends what identifies the row of a record. Matching
// keys by equality needs none of the table's collations.
func (d Difference) VisitByKey(appendKey func(key, record []byte) []byte, visit func(Change) error) error {
	t := d.tracker
	partitionCount := uint64(len(t.walk.oldPages)/pagesPerPartition + 1)
	for partition := range partitionCount {
		visitCells := func(source *pageSource, pages []uint32, visitCell func(key []byte, cell *fileformat.Cell) error) error {
			var key []byte
			var cells []fileformat.Cell
			for _, number := range pages {
				var err error
				cells, err = source.appendCells(cells[:0], number)
				for index := 0; index < len(cells) && err == nil; index++ {
					var record []byte
					if record, err = source.ReadPayload(cells[index]); err != nil {
						break
					}
					if key = appendKey(key[:0], record); xxh3.Hash(key)%partitionCount == partition {
						err = visitCell(key, &cells[index])
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		}
		if err := d.visitPartition(visitCells, visit); err != nil {
			return err
		}
	}
	return nil
}

type cellVisitor func(source *pageSource, pages []uint32, visitCell func(key []byte, cell *fileformat.Cell) error) error

func (d Difference) visitPartition(visitCells cellVisitor, visit func(Change) error) error {
	t := d.tracker
	var oldCells []fileformat.Cell
	indexByKey := map[string]int{}
	err := visitCells(&t.before, t.walk.oldPages, func(key []byte, cell *fileformat.Cell) error {
		indexByKey[string(key)], oldCells = len(oldCells), append(oldCells, *cell)
		oldCells[len(oldCells)-1].Local = bytes.Clone(cell.Local) // The page would keep the rows of other partitions in memory.
		return nil
	})
	if err != nil {
		return err
	}
	isMatched := make([]bool, len(oldCells))
	err = visitCells(&t.after, t.walk.newPages, func(key []byte, cell *fileformat.Cell) error {
		index, found := indexByKey[string(key)]
		if !found {
			return d.compareCells(nil, cell, visit)
		}
		isMatched[index] = true
		return d.compareCells(&oldCells[index], cell, visit)
	})
	for index := 0; index < len(oldCells) && err == nil; index++ {
		if !isMatched[index] {
			err = d.compareCells(&oldCells[index], nil, visit)
		}
	}
	return err
}
