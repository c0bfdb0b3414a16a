package btree

import (
	"cmp"
	"fmt"
	"math"

	"quorate/internal/sql/fileformat"
)

// Cursor searches an unchanging tree for keys in ascending order. It reads a page only once for consecutive searches.
type Cursor struct {
	tree Tree
	// path has the page of the last search at each depth, and starts the index below which no later search ends.
	path   [maxHeight + 1]*storedPage
	starts [maxHeight + 1]int
}

// NewCursor returns a cursor before the first key of t.
func NewCursor(t Tree) *Cursor {
	t.buffers = &pageBuffers{}
	return &Cursor{tree: t}
}

// Rewind permits a search for any key.
func (c *Cursor) Rewind() { clear(c.starts[:]) }

func (c *Cursor) loadPage(number uint32, depth int) (page *storedPage, err error) {
	if page = c.path[depth]; page == nil || page.number != number {
		c.tree.buffers.usedCount, c.starts[depth] = depth, 0
		page, err = c.tree.readPage(number, depth)
		c.path[depth] = page
	}
	return page, err
}

// searchPage returns the index of the first cell for which compare is not negative.
func (c *Cursor) searchPage(depth int, compare func(cell) (int, error)) (int, error) {
	page, start := c.path[depth], c.starts[depth]
	end, step := page.cellCount, 0
	if start == 0 {
		step = end
	}
	for start < end { // Near the previous result it gallops, and otherwise it bisects.
		middle := min(start+step, (start+end)/2)
		candidate, err := page.getCell(middle)
		order := 0
		if err == nil {
			order, err = compare(candidate)
		}
		switch {
		case err != nil:
			return 0, err
		case order < 0:
			start, step = middle+1, 2*step+1
		default:
			end = middle
		}
	}
	c.starts[depth] = start
	return start, nil
}

func (c *Cursor) findRow(rowid int64) (_ cell, isFound bool, _ error) {
	compare := func(candidate cell) (int, error) { return cmp.Compare(candidate.rowid, rowid), nil }
	for number, depth := c.tree.Root, 0; ; depth++ {
		page, err := c.loadPage(number, depth)
		index := 0
		if err == nil {
			index, err = c.searchPage(depth, compare)
		}
		switch {
		case err != nil || page.kind.isLeaf() && index == page.cellCount:
			return cell{}, false, err
		case page.kind.isLeaf():
			found, err := page.getCell(index)
			return found, err == nil && found.rowid == rowid, err
		}
		if number, err = page.getChild(index); err != nil {
			return cell{}, false, err
		}
	}
}

// ScanEntries passes the entries of an index to visit, from the first one for which isBefore is false, until visit returns
// false. Neither may retain record.
func (c *Cursor) ScanEntries(isBefore func(record []byte) bool, visit func(record []byte) bool) error {
	_, err := c.scanEntries(c.tree.Root, 0, func(candidate cell) (int, error) {
		record, err := c.tree.readRecord(candidate)
		if err == nil && isBefore(record) {
			return -1, nil
		}
		return 0, err
	}, visit)
	return err
}

// scanEntries starts at the first entry if compare is nil.
func (c *Cursor) scanEntries(number uint32, depth int, compare func(cell) (int, error), visit func([]byte) bool) (continues bool, _ error) {
	page, err := c.loadPage(number, depth)
	index := 0
	if err == nil && compare != nil {
		index, err = c.searchPage(depth, compare)
	}
	for ; err == nil; index, compare = index+1, nil {
		if !page.kind.isLeaf() {
			if number, err = page.getChild(index); err != nil {
				break
			}
			if continues, err = c.scanEntries(number, depth+1, compare, visit); !continues {
				break
			}
		}
		if index == page.cellCount {
			return true, nil
		}
		var entry cell
		var record []byte
		if entry, err = page.getCell(index); err == nil {
			record, err = c.tree.readRecord(entry)
		}
		if err == nil && !visit(record) {
			break
		}
	}
	return false, err
}

// RowidRange holds the rowids from First to Last, inclusive.
type RowidRange struct{ First, Last int64 }

// AllRowids holds every rowid.
var AllRowids = RowidRange{math.MinInt64, math.MaxInt64}

// Level is a sequence of pages of a table, in the order of their rows.
type Level struct {
	Pages []uint32
	// Height is 0 for leaves.
	Height int
}

// ReadRootLevel returns the level that has only the root of a table.
func (t Tree) ReadRootLevel() (Level, error) {
	edge, err := t.readRightEdge()
	if err == nil && edge[0].kind.getInteriorKind() != tableInterior {
		err = fmt.Errorf("%w: page %d is not the root of a table", fileformat.ErrMalformed, t.Root)
	}
	return Level{[]uint32{t.Root}, len(edge) - 1}, err
}

// Descend returns the first level from level down that has at least minPageCount pages, or else the leaves. It omits the
// pages that cannot have rows in rowids.
func (t Tree) Descend(level Level, rowids RowidRange, minPageCount int) (Level, error) {
	t.buffers = &pageBuffers{}
	for level.Height > 0 && len(level.Pages) < minPageCount {
		var children []uint32
		for _, number := range level.Pages {
			t.buffers.releaseAll()
			page, err := t.readPage(number, 0)
			if err == nil {
				children, err = page.appendChildren(children, rowids)
			}
			if err != nil {
				return Level{}, err
			}
		}
		level = Level{children, level.Height - 1}
	}
	return level, nil
}

func (p *storedPage) appendChildren(children []uint32, rowids RowidRange) ([]uint32, error) {
	if p.kind != tableInterior {
		return nil, fmt.Errorf("%w: page %d has type %d, expected %d", fileformat.ErrMalformed, p.number, p.kind, tableInterior)
	}
	first, _, firstError := p.searchCells(compareWithRowid(rowids.First))
	last, _, err := p.searchCells(compareWithRowid(rowids.Last))
	for err = cmp.Or(firstError, err); first <= last && err == nil; first++ {
		var child uint32
		child, err = p.getChild(first)
		children = append(children, child)
	}
	return children, err
}

// SampleLeaves returns up to count leaves that are spread evenly over a table, and an estimate of the number of all.
func (t Tree) SampleLeaves(count int) (leaves []uint32, leafCount float64, _ error) {
	level, err := t.ReadRootLevel()
	if err == nil {
		level, err = t.Descend(level, AllRowids, count)
	}
	count, t.buffers = min(count, len(level.Pages)), &pageBuffers{}
	for index := 0; index < count && err == nil; index++ {
		number, weight := level.Pages[(2*index+1)*len(level.Pages)/(2*count)], float64(len(level.Pages))/float64(count)
		for height := level.Height; height > 0 && err == nil; height-- {
			var page *storedPage
			t.buffers.releaseAll()
			if page, err = t.readPage(number, 0); err == nil {
				const primeStride = 7919
				weight *= float64(page.cellCount + 1)
				number, err = page.getChild((index + height) * primeStride % (page.cellCount + 1))
			}
		}
		leaves, leafCount = append(leaves, number), leafCount+weight
	}
	return leaves, leafCount, err
}
