package rowvm

import (
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/sqlite"
)

const (
	// maxTreeHeight is SQLite's limit. It ends the descent in a damaged tree that has a cycle.
	maxTreeHeight = 20
	// maxPayloadBytes bounds the records that are read whole. SQLite reads only the needed fields of a larger one.
	maxPayloadBytes = 32 << 10
)

// direction is the order of an iteration.
type direction int

const (
	forward  direction = 1
	backward direction = -1
)

// level is one page on the path from the root. In an interior page, index is that of the next page or of the current cell.
type level struct {
	fileformat.TreePage
	buffer *pageBuffer
	index  int
}

// pageCursor iterates over the entries of one b-tree of a version. Every failure is sqlite.ErrRefused, because SQLite
// knows how to report a damaged page or a failed disk.
type pageCursor struct {
	pages   *pageSource
	root    uint32
	isIndex bool
	// levels[:depth] is the path. The later elements keep their pages for the next descent.
	levels []level
	depth  int
	// current is valid if hasEntry is set. Its record aliases a page, unless that has an overflow.
	current  entry
	hasEntry bool
}

func (c *pageCursor) releasePages() {
	for index := range c.levels {
		c.pages.releasePage(c.levels[index].buffer)
	}
	c.levels, c.depth, c.hasEntry = c.levels[:0], 0, false
}

// pushPage extends the path, and returns the new level.
func (c *pageCursor) pushPage(number uint32) (*level, error) {
	if number == 0 || c.depth == maxTreeHeight {
		return nil, sqlite.ErrRefused
	}
	if c.depth == len(c.levels) {
		c.levels = append(c.levels, level{})
	}
	added := &c.levels[c.depth]
	if added.buffer == nil || added.buffer.number != number {
		c.pages.releasePage(added.buffer)
		var err error
		if added.buffer, added.TreePage, err = c.pages.acquirePage(number); err != nil || added.IsIndex != c.isIndex {
			return nil, sqlite.ErrRefused
		}
	}
	c.depth++
	return added, nil
}

// descendToKey ends the path in a leaf, before the first cell that isBefore does not place before key.
func (c *pageCursor) descendToKey(key *searchKey, includesEqual bool) (*level, error) {
	c.depth, c.hasEntry = 0, false
	for number := c.root; ; {
		page, err := c.pushPage(number)
		if err != nil {
			return nil, err
		}
		low, high := 0, page.CellCount
		for low < high {
			middle, candidate := (low+high)/2, entry{}
			if !c.isIndex {
				candidate.rowid = page.GetRowid(middle)
			} else if candidate.record, err = c.readRecord(page, middle); err != nil {
				return nil, err
			}
			if isBefore(key.compareEntry(&candidate), includesEqual) {
				low = middle + 1
			} else {
				high = middle
			}
		}
		if page.index = low; page.IsLeaf {
			return page, nil
		}
		number = page.GetChild(low)
	}
}

// descendToEdge ends the path in the subtree at number, where an iteration in order starts.
func (c *pageCursor) descendToEdge(number uint32, order direction) error {
	for {
		page, err := c.pushPage(number)
		if err != nil {
			return err
		}
		if page.index = 0; order == backward {
			page.index = page.CellCount
		}
		if page.IsLeaf {
			return nil
		}
		number = page.GetChild(page.index)
	}
}

func (c *pageCursor) readRecord(page *level, index int) ([]byte, error) {
	cell, err := page.GetCell(index)
	if err == nil && cell.OverflowPage != 0 && cell.PayloadBytes <= maxPayloadBytes {
		cell.Local, err = c.pages.file.ReadPayload(cell)
	}
	if err != nil || len(cell.Local) != cell.PayloadBytes {
		return nil, sqlite.ErrRefused
	}
	return cell.Local, nil
}

func (c *pageCursor) loadEntry(page *level) (err error) {
	if c.current.rowid = 0; !c.isIndex {
		c.current.rowid = page.GetRowid(page.index)
	}
	c.current.record, err = c.readRecord(page, page.index)
	c.hasEntry = err == nil
	return err
}

// settle moves from a position between two cells of a leaf to the next entry in order, if there is one.
func (c *pageCursor) settle(order direction) error {
	for c.hasEntry = false; c.depth > 0; {
		page := &c.levels[c.depth-1]
		if order == forward && page.index == page.CellCount || order == backward && page.index == 0 {
			c.depth--
			continue
		}
		if order == backward {
			page.index--
		}
		if page.IsLeaf || c.isIndex { // The interior cells of an index are entries too.
			return c.loadEntry(page)
		}
		if err := c.leaveCell(page, order); err != nil {
			return err
		}
	}
	return nil
}

// leaveCell moves from the cell at page.index to the position in a leaf that follows it in order.
func (c *pageCursor) leaveCell(page *level, order direction) error {
	if order == forward {
		page.index++
	}
	if page.IsLeaf {
		return nil
	}
	return c.descendToEdge(page.GetChild(page.index), order)
}

// seek moves to the first entry in order that is beyond key, or that equals it unless isStrict is set. A nil key
// precedes all entries.
func (c *pageCursor) seek(key *searchKey, order direction, isStrict bool) (err error) {
	if c.depth = 0; key == nil {
		err = c.descendToEdge(c.root, order)
	} else {
		_, err = c.descendToKey(key, isStrict == (order == forward))
	}
	if err != nil {
		return err
	}
	return c.settle(order)
}

// findRow sets hasEntry if the table has the row of key. It reads no other leaf than that of key.
func (c *pageCursor) findRow(key *searchKey) error {
	leaf, err := c.descendToKey(key, false)
	if err != nil || leaf.index == leaf.CellCount || leaf.GetRowid(leaf.index) != key.rowid {
		return err
	}
	return c.loadEntry(leaf)
}

// advance requires hasEntry.
func (c *pageCursor) advance(order direction) error {
	if err := c.leaveCell(&c.levels[c.depth-1], order); err != nil {
		return err
	}
	return c.settle(order)
}
