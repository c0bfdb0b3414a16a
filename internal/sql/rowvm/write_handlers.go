package rowvm

import (
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sqlite"
)

// runNewRowid follows the instructions that package sqlite puts in its place.
func runNewRowid(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	if err := c.seek(nil, backward, false); err != nil || c.current.rowid == math.MaxInt64 {
		return sqlite.ErrRefused
	}
	candidate := c.current.rowid + 1
	for rowid := candidate; ; {
		if i.table != nil {
			rowid = e.conn.ChooseRowid(i.table.name, candidate)
		}
		if e.registers[i.p2] = query.NewInteger(rowid); rowid >= candidate {
			return nil
		}
		if err := c.findRow(rowid); err != nil || !c.hasRow {
			return err
		}
	}
}

// completeRow makes row, which holds the fields of a record, have a value for each column.
func (t *table) completeRow(row []query.Value, rowid int64) []query.Value {
	if row = append(row, t.defaults[min(len(row), len(t.defaults)):]...); t.rowidColumn >= 0 {
		row[t.rowidColumn] = query.NewInteger(rowid)
	}
	return row
}

// runInsert reports an insertion. The instruction Delete has already reported an update.
func runInsert(e *execution, i *instruction) error {
	c, added := &e.cursors[i.p1], entry{rowid: e.registers[i.p3].Integer(), record: e.registers[i.p2].Bytes()}
	if i.table != nil && i.p5&flagIsUpdate == 0 {
		e.newRow = i.table.completeRow(btree.AppendValues(e.newRow[:0], added.record), added.rowid)
		e.conn.ReportRowChange(sqlite.RowChange{Operation: sqlite.ActionInsert, Table: i.table.name, OldRowid: added.rowid, NewRowid: added.rowid}, nil, e.newRow)
	}
	if i.p5&flagCountsChange != 0 {
		if e.changeCount++; i.p5&flagSetsLastRowid != 0 {
			e.lastRowid = query.NewInteger(added.rowid)
		}
	}
	if i.table == nil && !c.isTransient {
		return sqlite.ErrRefused
	}
	return c.putEntry(added)
}

// runDelete has its flags in P2. In an update, the new rowid and the new columns are in the registers from P3 on.
func runDelete(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	fields, err := c.getFields()
	if err != nil || c.isNullRow || !c.isTransient && (i.table == nil) != (c.order != nil) {
		return sqlite.ErrRefused
	}
	if i.table != nil {
		change := sqlite.RowChange{Operation: sqlite.ActionDelete, Table: i.table.name, OldRowid: c.current.rowid, NewRowid: c.current.rowid}
		e.oldRow, e.newRow = i.table.completeRow(append(e.oldRow[:0], fields...), change.OldRowid), e.newRow[:0]
		if i.p2&flagIsUpdate != 0 {
			change.Operation, change.NewRowid = sqlite.ActionUpdate, e.registers[i.p3].Integer()
			e.newRow = i.table.completeRow(append(e.newRow, e.registers[i.p3+1:][:len(i.table.defaults)]...), change.NewRowid)
		}
		e.conn.ReportRowChange(change, e.oldRow, e.newRow)
	}
	if i.p2&flagIsNoOp != 0 {
		return nil
	}
	if i.p2&flagCountsChange != 0 {
		e.changeCount++
	}
	return c.deleteEntry()
}

func runIdxInsert(e *execution, i *instruction) error {
	if i.p5&flagCountsChange != 0 { // The index is a table WITHOUT ROWID.
		return sqlite.ErrRefused
	}
	return e.cursors[i.p1].putEntry(entry{record: e.registers[i.p2].Bytes()})
}

// runIdxDelete has the number of the key's fields in P5. It ignores P3, with which SQLite skips the update of an unchanged entry.
func runIdxDelete(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	key := e.buildKey(c, i.p2, int(i.p5))
	if isFound, _ := c.findPrefix(&key); !isFound {
		return sqlite.ErrRefused
	}
	return c.deleteEntry()
}
