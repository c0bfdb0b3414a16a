package writer

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// maxCapturedBytes limits the memory of the keys in one RowCapture. It holds about 13 million rowids.
const maxCapturedBytes = 64 << 20

// RowCapture collects the keys of the rows of one table that may have changed.
type RowCapture struct {
	Table string
	// KeyColumns holds the indexes of the primary key's columns in a table WITHOUT ROWID, and is otherwise empty.
	KeyColumns []int

	// Keys holds the values of each key in the encoding of query.AppendValue. A key can be repeated.
	Keys     []byte
	keyCount int
	// IsIncomplete says that Keys lacks a change, or that the definition of the table may have changed.
	IsIncomplete bool
}

// TakeKeys returns Keys and their number, and starts again without keys.
func (c *RowCapture) TakeKeys() (keys []byte, keyCount int) {
	keys, keyCount = c.Keys, c.keyCount
	c.Keys, c.keyCount = nil, 0
	return keys, keyCount
}

// AddKeys adds the changes that other has captured.
func (c *RowCapture) AddKeys(other *RowCapture) {
	c.Keys = append(c.Keys, other.Keys...)
	c.keyCount += other.keyCount
	c.IsIncomplete = c.IsIncomplete || other.IsIncomplete || len(c.Keys) > maxCapturedBytes
}

func (c *RowCapture) observeAction(action sqlite.Action, first, second string) {
	if action == sqlite.ActionDropTable && strings.EqualFold(first, c.Table) ||
		action == sqlite.ActionAlterTable && strings.EqualFold(second, c.Table) {
		c.IsIncomplete = true
	}
}

// ObserveRow is an argument for sqlite.Conn.AddRowObserver.
func (c *RowCapture) ObserveRow(change *sqlite.RowChange) {
	if change.Table != c.Table || c.IsIncomplete {
		return
	}
	if change.Operation != sqlite.ActionInsert {
		c.appendKey(change, change.OldRowid, false)
	}
	keepsRowid := change.Operation == sqlite.ActionUpdate && len(c.KeyColumns) == 0 && change.OldRowid == change.NewRowid
	if change.Operation != sqlite.ActionDelete && !keepsRowid {
		c.appendKey(change, change.NewRowid, true)
	}
	c.IsIncomplete = c.IsIncomplete || len(c.Keys) > maxCapturedBytes
}

func (c *RowCapture) appendKey(change *sqlite.RowChange, rowid int64, isNew bool) {
	c.keyCount++
	if len(c.KeyColumns) == 0 {
		c.Keys = query.AppendValue(c.Keys, query.NewInteger(rowid))
	}
	for _, column := range c.KeyColumns {
		getValue := change.GetOldValue
		if isNew {
			getValue = change.GetNewValue
		}
		value := getValue(column) // No such key is NULL, so NULL means that SQLite could not supply it.
		c.Keys, c.IsIncomplete = query.AppendValue(c.Keys, value), c.IsIncomplete || value.Kind() == query.KindNull
	}
}

// AddRowCapture reports the later changes to capture, which only steps may then access.
func (h *Head) AddRowCapture(capture *RowCapture) {
	h.executor.changeObserver(func(o *rowObserver) { o.captures = append(o.captures, capture) })
}

// RemoveRowCapture undoes AddRowCapture.
func (h *Head) RemoveRowCapture(capture *RowCapture) {
	h.executor.changeObserver(func(o *rowObserver) { o.captures = removeElement(o.captures, capture) })
}

// RowCaptures returns the captures to which a step must report the rows that it changes through WritePage.
func (h *Head) RowCaptures() []*RowCapture { return h.executor.observer.captures }

// rowObserver observes the executor's session while it has a capture or a lock.
type rowObserver struct {
	captures []*RowCapture
	locks    []*TableLock
	// violatedLock is a lock on a table that the running statements have written.
	violatedLock *TableLock
}

func (o *rowObserver) isActive() bool { return len(o.captures)+len(o.locks) > 0 }

func (o *rowObserver) observeAction(action sqlite.Action, first, second string) {
	for _, capture := range o.captures {
		capture.observeAction(action, first, second)
	}
}

func (o *rowObserver) observeRow(change *sqlite.RowChange) {
	for _, capture := range o.captures {
		capture.ObserveRow(change)
	}
	for _, lock := range o.locks {
		if lock.tables[change.Table] {
			o.violatedLock = lock
		}
	}
}

func (e *executor) changeObserver(change func(*rowObserver)) {
	wasActive := e.observer.isActive()
	change(&e.observer)
	if wasActive != e.observer.isActive() {
		e.closeSession() // SQLite compiles statements differently for an observer.
	}
}
