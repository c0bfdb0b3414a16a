package rowvm

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sqlite"
)

func runOpen(e *execution, i *instruction) error {
	c, root := &e.cursors[i.p1], uint32(i.p2)-1
	if c.changes != e.changes || c.root != root { // A loop opens the parent of a foreign key for each row.
		c.close()
		c.changes, c.root, c.order, c.isTransient = e.changes, root, i.order, false
		c.stored.pages, c.stored.root, c.stored.isIndex = &e.pages, root, i.order != nil
	}
	c.clearPosition()
	return nil
}

// runOpenEphemeral empties the b-tree if it has run before.
func runOpenEphemeral(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	c.close()
	c.changes, c.root, c.order, c.isTransient, c.sequenceCount = &e.transient, uint32(i.p1), i.order, true, 0
	e.emptyTransientTree(c)
	return nil
}

// emptyTransientTree bypasses the list of changes, because nothing undoes those of a transient b-tree.
func (e *execution) emptyTransientTree(c *cursor) {
	if tree := e.transient.findTree(c.root); tree != nil {
		tree.entries = slices.Delete(tree.entries, 0, len(tree.entries))
	}
	c.clearPosition()
}

func runSequence(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	e.registers[i.p2] = query.NewInteger(c.sequenceCount)
	c.sequenceCount++
	return nil
}

func newRewind(order direction) handler {
	return func(e *execution, i *instruction) error {
		c := &e.cursors[i.p1]
		if err := c.seek(nil, order, false); err != nil {
			return err
		}
		return e.jumpIf(!c.hasRow && i.p2 != 0, i)
	}
}

func newAdvance(order direction) handler {
	return func(e *execution, i *instruction) error {
		c := &e.cursors[i.p1]
		if err := c.advance(order); err != nil {
			return err
		}
		return e.jumpIf(c.hasRow, i)
	}
}

// buildKey returns a key of the index of c from fieldCount registers. It is valid until the next call.
func (e *execution) buildKey(c *cursor, firstRegister int32, fieldCount int) searchKey {
	e.keyRecord = btree.AppendRecord(e.keyRecord[:0], e.registers[firstRegister:][:fieldCount])
	return searchKey{record: e.keyRecord, order: c.order[:fieldCount]}
}

func newSeek(order direction, isStrict bool) handler {
	return func(e *execution, i *instruction) error {
		c, key := &e.cursors[i.p1], searchKey{rowid: e.registers[i.p3].Integer()}
		if c.order != nil {
			key = e.buildKey(c, i.p3, int(i.count))
		} else if e.isNull(i.p3) {
			c.clearPosition()
			return e.jumpIf(true, i)
		} else if e.registers[i.p3].Kind() != query.KindInteger {
			return sqlite.ErrRefused
		}
		if err := c.seek(&key, order, isStrict); err != nil {
			return err
		}
		return e.jumpIf(!c.hasRow, i)
	}
}

// newIndexTest returns an instruction that jumps if the current entry is beyond a key in order, or equals it unless isStrict is set.
func newIndexTest(order direction, isStrict bool) handler {
	return func(e *execution, i *instruction) error {
		c := &e.cursors[i.p1]
		if !c.hasRow {
			return sqlite.ErrRefused
		}
		key := e.buildKey(c, i.p3, int(i.count))
		return e.jumpIf(!isBefore(key.compareEntry(&c.current)*int(order), isStrict), i)
	}
}

func runSeekRowid(e *execution, i *instruction) error {
	c, rowid := &e.cursors[i.p1], e.registers[i.p3]
	if rowid.Kind() == query.KindNull {
		return e.jumpIf(true, i)
	}
	if rowid.Kind() != query.KindInteger || c.findRow(rowid.Integer()) != nil || !c.hasRow && i.p2 == 0 {
		return sqlite.ErrRefused
	}
	return e.jumpIf(!c.hasRow, i)
}

// searchIndex jumps if the presence of a key is as expected. Without a count in P4, register P3 holds a record.
func (e *execution) searchIndex(i *instruction, expected bool) error {
	c := &e.cursors[i.p1]
	var key searchKey
	if i.count > 0 {
		key = e.buildKey(c, i.p3, int(i.count))
	} else {
		record := e.registers[i.p3].Bytes()
		e.arguments = btree.AppendValues(e.arguments[:0], record)
		key = searchKey{record: record, order: c.order[:len(e.arguments)]}
	}
	isFound, err := c.findPrefix(&key)
	if err != nil {
		return err
	}
	return e.jumpIf(isFound == expected, i)
}

func runFound(e *execution, i *instruction) error    { return e.searchIndex(i, true) }
func runNotFound(e *execution, i *instruction) error { return e.searchIndex(i, false) }

func runNoConflict(e *execution, i *instruction) error {
	for offset := range int32(i.count) {
		if e.isNull(i.p3 + offset) {
			return e.jumpIf(true, i)
		}
	}
	if i.count == 0 {
		return sqlite.ErrRefused
	}
	return e.searchIndex(i, false)
}

// readRowid returns NULL for a null row. The rowid is the last field of an index.
func (c *cursor) readRowid() (query.Value, error) {
	if c.isNullRow {
		return query.Value{}, nil
	}
	if c.order == nil {
		return query.NewInteger(c.current.rowid), refuseIf(!c.hasRow)
	}
	fields, err := c.getFields()
	if err != nil || len(fields) == 0 || fields[len(fields)-1].Kind() != query.KindInteger {
		return query.Value{}, sqlite.ErrRefused
	}
	return fields[len(fields)-1], nil
}

func runRowid(e *execution, i *instruction) (err error) {
	e.registers[i.p2], err = e.cursors[i.p1].readRowid()
	return err
}

func runDeferredSeek(e *execution, i *instruction) error {
	rowid, err := e.cursors[i.p1].readRowid()
	if rowid.Kind() == query.KindInteger {
		e.cursors[i.p3].deferSearch(rowid.Integer())
	}
	return err
}

func runColumn(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	fields, err := c.getFields()
	switch {
	case int(i.p2) < len(fields):
		e.setRegister(i.p3, fields[i.p2])
	case c.isNullRow:
		e.registers[i.p3] = query.Value{}
	default: // The column was added after the row.
		e.registers[i.p3] = i.value
	}
	return err
}

func runNullRow(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	c.clearPosition()
	c.isNullRow = true
	return nil
}

func runIfNullRow(e *execution, i *instruction) error {
	isNullRow := e.cursors[i.p1].isNullRow
	if isNullRow {
		e.registers[i.p3] = query.Value{}
	}
	return e.jumpIf(isNullRow, i)
}

// getRowSetRoot returns the root of the transient b-tree that stands for the set of rowids in a register. That register
// is NULL while the set is empty.
func (e *execution) getRowSetRoot(register int32) uint32 {
	return uint32(len(e.cursors)) + uint32(register)
}

func runRowSetAdd(e *execution, i *instruction) error {
	root := e.getRowSetRoot(i.p1)
	if err := refuseIf(e.isNull(i.p1) && e.transient.findTree(root) != nil); err != nil {
		return err
	}
	e.registers[i.p1] = query.NewInteger(0)
	_, err := e.transient.putEntry(root, nil, entry{rowid: e.registers[i.p2].Integer()})
	return err
}

func runRowSetRead(e *execution, i *instruction) error {
	tree := e.transient.findTree(e.getRowSetRoot(i.p1))
	if tree == nil || e.isNull(i.p1) {
		e.registers[i.p1] = query.Value{}
		return e.jumpIf(true, i)
	}
	e.registers[i.p3], tree.entries = query.NewInteger(tree.entries[0].rowid), slices.Delete(tree.entries, 0, 1)
	return nil
}
