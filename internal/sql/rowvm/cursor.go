package rowvm

import (
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sqlite"
)

// cursor iterates over a b-tree of the version merged with its changes. A transient b-tree has only changes.
type cursor struct {
	changes *WriteSet
	root    uint32
	// order is nil for a table.
	order       keyOrder
	isTransient bool

	// Unless storedOrder is 0, stored is at the first of its entries in that order that does not precede current.
	stored      pageCursor
	storedOrder direction

	current entry
	// isPositioned says that current has a key, and hasRow that it also exists. isDeferred says that it has only a rowid.
	isPositioned, hasRow, isDeferred bool
	// isNullRow marks the missing side of an outer join.
	isNullRow bool
	// fields holds the decoded record of current, if hasFields is set.
	fields    []query.Value
	hasFields bool
	// sequenceCount is the next result of the instruction Sequence.
	sequenceCount int64
	// keyBuffer holds the record of current while stored moves.
	keyBuffer []byte
}

func (c *cursor) close() {
	c.stored.releasePages()
	c.changes, c.storedOrder = nil, 0
	c.clearPosition()
}

func (c *cursor) clearPosition() {
	c.current, c.isPositioned, c.hasRow, c.isDeferred, c.isNullRow, c.hasFields = entry{}, false, false, false, false, false
}

func (c *cursor) setPosition(found entry) {
	c.clearPosition()
	c.current, c.isPositioned, c.hasRow = found, true, !found.isDeleted
}

func (c *cursor) getKey(source *entry) searchKey {
	return searchKey{rowid: source.rowid, record: source.record, order: c.order}
}

// seek has the arguments of pageCursor.seek, and sets hasRow.
func (c *cursor) seek(key *searchKey, order direction, isStrict bool) error {
	if c.storedOrder = order; !c.isTransient {
		if err := c.stored.seek(key, order, isStrict); err != nil {
			return err
		}
	}
	tree, index := c.changes.findTree(c.root), 0
	switch {
	case tree == nil:
	case key != nil:
		index = tree.countEntriesBefore(key, isStrict == (order == forward))
	case order == backward:
		index = len(tree.entries)
	}
	return c.merge(tree, index, order)
}

// merge selects the next row in order from stored and tree, which may be nil. The position in tree is before entries[index].
func (c *cursor) merge(tree *changedTree, index int, order direction) error {
	if order == backward {
		index--
	}
	for ; tree != nil && index >= 0 && index < len(tree.entries); index += int(order) {
		changed, comparison := &tree.entries[index], 1
		if c.stored.hasEntry {
			key := c.getKey(changed)
			comparison = key.compareEntry(&c.stored.current) * int(order)
		}
		if comparison < 0 {
			break
		}
		if !changed.isDeleted {
			c.setPosition(*changed)
			return nil
		}
		if comparison == 0 {
			if err := c.stored.advance(order); err != nil {
				return err
			}
		}
	}
	if c.clearPosition(); c.stored.hasEntry {
		c.setPosition(c.stored.current)
	}
	return nil
}

// advance moves to the next row in order, and sets hasRow. The b-tree may have changed since the last move.
func (c *cursor) advance(order direction) error {
	if !c.isPositioned {
		c.clearPosition()
		return nil
	}
	key := c.getKey(&c.current)
	if c.order != nil {
		c.keyBuffer = append(c.keyBuffer[:0], key.record...)
		key.record = c.keyBuffer
	}
	if c.storedOrder != order {
		return c.seek(&key, order, true)
	}
	if c.stored.hasEntry && key.compareEntry(&c.stored.current) == 0 {
		if err := c.stored.advance(order); err != nil {
			return err
		}
	}
	tree, index := c.changes.findTree(c.root), 0
	if tree != nil {
		index = tree.countEntriesBefore(&key, order == forward)
	}
	return c.merge(tree, index, order)
}

// findRow moves to a row of a table, and sets hasRow.
func (c *cursor) findRow(rowid int64) error {
	key := searchKey{rowid: rowid}
	c.clearPosition()
	c.storedOrder = 0
	if tree := c.changes.findTree(c.root); tree != nil {
		if index := tree.countEntriesBefore(&key, false); index < len(tree.entries) && tree.entries[index].rowid == rowid {
			c.setPosition(tree.entries[index])
			return nil
		}
	}
	if c.isTransient {
		return nil
	}
	err := c.stored.findRow(&key)
	if c.stored.hasEntry {
		c.setPosition(c.stored.current)
		c.storedOrder = forward
	}
	return err
}

// findPrefix moves to the first entry of an index that equals key, and reports whether there is one.
func (c *cursor) findPrefix(key *searchKey) (bool, error) {
	err := c.seek(key, forward, false)
	return err == nil && c.hasRow && key.compareEntry(&c.current) == 0, err
}

// deferSearch is findRow for a row that must exist. The search happens when getFields needs it.
func (c *cursor) deferSearch(rowid int64) {
	c.setPosition(entry{rowid: rowid})
	c.isDeferred, c.storedOrder = true, 0
}

// getFields returns the values of the current row, which alias it. It returns none for a null row.
func (c *cursor) getFields() ([]query.Value, error) {
	if c.isDeferred {
		if err := c.findRow(c.current.rowid); err != nil {
			return nil, err
		}
	}
	switch {
	case c.isNullRow:
		return nil, nil
	case !c.hasRow:
		return nil, sqlite.ErrRefused
	case !c.hasFields:
		c.fields, c.hasFields = btree.AppendValues(c.fields[:0], c.current.record), true
	}
	return c.fields, nil
}

// putEntry changes the b-tree, and moves to the changed entry.
func (c *cursor) putEntry(changed entry) error {
	if key := c.getKey(&changed); !c.isPositioned || key.compareEntry(&c.current) != 0 {
		c.storedOrder = 0
	}
	stored, err := c.changes.putEntry(c.root, c.order, changed)
	c.setPosition(stored)
	return err
}

// deleteEntry removes the current entry. The next move starts from its key.
func (c *cursor) deleteEntry() error {
	deleted := entry{rowid: c.current.rowid, isDeleted: true}
	if c.order != nil {
		deleted.record = c.current.record
	}
	if !c.hasRow {
		return sqlite.ErrRefused
	}
	return c.putEntry(deleted)
}
