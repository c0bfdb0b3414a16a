package btree

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"quorate/internal/sql/fileformat"
)

// Cursor searches an unchanging tree for keys in ascending order. It reads a page only once for consecutive searches.
type Cursor struct {
	tree Tree
	// path has the page of the last search at each depth, and starts the index below which no later search ends.
	path   [maxHeight + 1]*storedPage
	starts [maxHeight + 1]int
	// leafDepth is that of the last row that was found.
	leafDepth int
}

// NewCursor returns a cursor before the first key of t.
func NewCursor(t Tree) *Cursor {
	t.buffers = &pageBuffers{}
	return &Cursor{tree: t}
}

func (c *Cursor) loadPage(number uint32, depth int) (page *storedPage, err error) {
	if page = c.path[depth]; page == nil || page.number != number {
		c.tree.buffers.usedCount, c.starts[depth] = depth, 0
		page, err = c.tree.readPage(number, depth)
		c.path[depth] = page
	}
	return page, err
}

// searchPage returns the index of the first cell for which isBefore is false.
func (c *Cursor) searchPage(depth int, isBefore func(page *storedPage, index int) bool) int {
	page, start := c.path[depth], c.starts[depth]
	end, step := page.cellCount, 0
	if start == 0 {
		step = end
	}
	for start < end { // Near the previous result it gallops, and otherwise it bisects.
		if middle := min(start+step, (start+end)/2); isBefore(page, middle) {
			start, step = middle+1, 2*step+1
		} else {
			end = middle
		}
	}
	c.starts[depth] = start
	return start
}

// getCellStart returns the cell at index and the rest of the page. It skips the child pointer of an interior page.
func (p *storedPage) getCellStart(index int) []byte {
	offset := int(binary.BigEndian.Uint16(p.content[p.headerOffset+p.kind.getHeaderBytes()+cellOffsetBytes*index:]))
	if !p.kind.isLeaf() {
		offset += pointerBytes
	}
	return p.content[min(offset, p.usableBytes):p.usableBytes]
}

// getRowid is the part of getCell that a search in a table needs.
func (p *storedPage) getRowid(index int) int64 {
	data, offset := p.getCellStart(index), 0
	if p.kind.isLeaf() {
		_, offset = readVarint(data, 0)
	}
	rowid, _ := readVarint(data, offset)
	return int64(rowid)
}

// readEntry returns the record of the cell at index in a page of an index.
func (t Tree) readEntry(p *storedPage, index int) ([]byte, error) {
	const maxAlwaysLocalBytes = 100
	if data := p.getCellStart(index); len(data) > 0 && data[0] <= maxAlwaysLocalBytes && int(data[0]) < len(data) {
		return data[1:][:data[0]], nil
	}
	entry, err := p.getCell(index)
	if err != nil {
		return nil, err
	}
	return t.readRecord(entry)
}

func (c *Cursor) findRow(rowid int64) (_ cell, isFound bool, _ error) {
	if leaf, next := c.path[c.leafDepth], c.starts[c.leafDepth]+1; leaf != nil && leaf.kind.isLeaf() && next < leaf.cellCount && leaf.getRowid(next) == rowid {
		c.starts[c.leafDepth] = next
		found, err := leaf.getCell(next)
		return found, err == nil, err
	}
	isBefore := func(page *storedPage, index int) bool { return page.getRowid(index) < rowid }
	for number, depth := c.tree.Root, 0; ; depth++ {
		page, err := c.loadPage(number, depth)
		if err != nil {
			return cell{}, false, err
		}
		switch index := c.searchPage(depth, isBefore); {
		case !page.kind.isLeaf():
			if number, err = page.getChild(index); err != nil {
				return cell{}, false, err
			}
		case index == page.cellCount:
			return cell{}, false, nil
		default:
			c.leafDepth = depth
			found, err := page.getCell(index)
			return found, err == nil && found.rowid == rowid, err
		}
	}
}

// ScanEntries passes the entries of an index to visit, from the first one for which isBefore is false, until visit returns
// false. Neither may retain record.
func (c *Cursor) ScanEntries(isBefore func(record []byte) bool, visit func(record []byte) bool) error {
	var searchError error
	_, err := c.scanEntries(c.tree.Root, 0, func(page *storedPage, index int) bool {
		record, err := c.tree.readEntry(page, index)
		if err != nil {
			searchError = err
		}
		return err == nil && isBefore(record)
	}, visit)
	return cmp.Or(searchError, err)
}

// scanEntries starts at the first entry if isBefore is nil.
func (c *Cursor) scanEntries(number uint32, depth int, isBefore func(*storedPage, int) bool, visit func([]byte) bool) (continues bool, _ error) {
	page, err := c.loadPage(number, depth)
	index := 0
	if err == nil && isBefore != nil {
		index = c.searchPage(depth, isBefore)
	}
	for ; err == nil; index, isBefore = index+1, nil {
		if !page.kind.isLeaf() {
			if number, err = page.getChild(index); err != nil {
				break
			}
			if continues, err = c.scanEntries(number, depth+1, isBefore, visit); !continues {
				break
			}
		}
		if index == page.cellCount {
			return true, nil
		}
		var record []byte
		if record, err = c.tree.readEntry(page, index); err == nil && !visit(record) {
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

var idleBuffers = sync.Pool{New: func() any { return new(pageBuffers) }}

// Descend returns the first level from level down that has at least minPageCount pages, or else the leaves. It omits the
// pages that cannot have rows in rowids.
func (t Tree) Descend(level Level, rowids RowidRange, minPageCount int) (Level, error) {
	t.buffers = idleBuffers.Get().(*pageBuffers)
	defer idleBuffers.Put(t.buffers)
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
	children = slices.Grow(children, max(last-first+1, 0))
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
