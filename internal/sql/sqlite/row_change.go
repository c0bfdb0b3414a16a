package sqlite

import "quorate/internal/query"

// RowChange describes a row that is about to be inserted, updated or deleted. It and the values that
// it returns are valid only during the call of the observer.
type RowChange struct {
	// Operation is ActionInsert, ActionUpdate or ActionDelete.
	Operation Action
	Table     string
	// Both rowids are 0 in a WITHOUT ROWID table.
	OldRowid, NewRowid int64

	conn *Conn
	// isInterpreted says that oldRow and newRow hold the values, instead of SQLite.
	isInterpreted  bool
	oldRow, newRow []query.Value
}

// rowObservers is the state of SQLite's pre-update and update hooks.
type rowObservers struct {
	observeRow    func(*RowChange)
	change        RowChange
	observeAction func(action Action, first, second string)

	observeExplicitRowid func(table string, rowid int64)
	// generatedRowid is the last result of Config.ChooseRowid, until it is inserted into generatedTable.
	generatedRowid int64
	generatedTable []byte
}

// SetRowObserver calls observe before each change of a row, except in SQLite's own tables. It must
// precede the compilation of the statements: only then does DELETE without WHERE visit each row.
func (c *Conn) SetRowObserver(observe func(*RowChange)) {
	c.observers.observeRow = observe
	c.module.Xsqlite3_preupdate_hook_go(c.handle, 1)
}

// SetActionObserver passes the arguments of each call of Host.Authorize to observe, which must not retain them.
func (c *Conn) SetActionObserver(observe func(action Action, first, second string)) {
	c.observers.observeAction = observe
}

func (i *imports) Xgo_preupdate_hook(_, _, operation, _, table int32, oldRowid, newRowid int64) {
	i.revocation.suspend()
	change := &i.observers.change
	*change = RowChange{Operation: Action(operation), Table: i.memory.aliasString(table), OldRowid: oldRowid, NewRowid: newRowid, conn: i.Conn}
	var keyError error
	if oldRowid == 0 && newRowid == 0 {
		_, keyError = i.findKeyColumns(change.Table)
	}
	if keyError == nil { // Otherwise the row would appear to have a rowid. The statement fails with the same error.
		i.observers.observeRow(change)
	}
	if change.Operation == ActionUpdate && newRowid != oldRowid && i.observers.observeExplicitRowid != nil {
		i.observers.observeExplicitRowid(change.Table, newRowid)
	}
	i.revocation.resume()
}

// GetDepth returns 0 for a direct change, and otherwise the nesting depth of the trigger or foreign key action.
func (r *RowChange) GetDepth() int {
	if r.isInterpreted {
		return 0
	}
	return int(r.conn.module.Xsqlite3_preupdate_depth(r.conn.handle))
}

// GetOldValue returns a column of an updated or deleted row, or NULL if SQLite cannot supply it.
func (r *RowChange) GetOldValue(columnIndex int) query.Value {
	if r.isInterpreted {
		return getElement(r.oldRow, columnIndex)
	}
	return r.readColumn(r.conn.module.Xsqlite3_preupdate_old(r.conn.handle, int32(columnIndex), r.conn.scratch))
}

// GetNewValue is like GetOldValue for the new content of an inserted or updated row.
func (r *RowChange) GetNewValue(columnIndex int) query.Value {
	if r.isInterpreted {
		return getElement(r.newRow, columnIndex)
	}
	return r.readColumn(r.conn.module.Xsqlite3_preupdate_new(r.conn.handle, int32(columnIndex), r.conn.scratch))
}

func getElement(row []query.Value, columnIndex int) query.Value {
	if uint(columnIndex) >= uint(len(row)) {
		return query.Value{}
	}
	return row[columnIndex]
}

func (r *RowChange) readColumn(code int32) query.Value {
	if code != codeOK {
		return query.Value{}
	}
	return r.conn.readValue(r.conn.memory.readInt32(r.conn.scratch))
}
