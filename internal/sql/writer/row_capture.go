package writer

import (
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/sqlite"
)

// AddRowCapture reports the later changes to capture, which only steps may then access.
func (h *Head) AddRowCapture(capture *rowchange.Capture) {
	o := &h.executor.observer
	o.captures = append(o.captures, capture)
}

// RemoveRowCapture undoes AddRowCapture.
func (h *Head) RemoveRowCapture(capture *rowchange.Capture) {
	o := &h.executor.observer
	o.captures = removeElement(o.captures, capture)
}

// RowCaptures returns the captures to which a step must report the rows that it changes through WritePage.
func (h *Head) RowCaptures() []*rowchange.Capture { return h.executor.observer.captures }

// AddKeyWatch reports the later changes in all tables to watch, which only steps may then access.
func (h *Head) AddKeyWatch(watch *rowchange.KeyWatch) {
	o := &h.executor.observer
	o.keyWatches = append(o.keyWatches, watch)
}

// RemoveKeyWatch undoes AddKeyWatch.
func (h *Head) RemoveKeyWatch(watch *rowchange.KeyWatch) {
	o := &h.executor.observer
	o.keyWatches = removeElement(o.keyWatches, watch)
}

// KeyWatches is like RowCaptures. A step that moves pages of b-trees must invalidate them.
func (h *Head) KeyWatches() []*rowchange.KeyWatch { return h.executor.observer.keyWatches }

// rowObserver passes the changes of the executor's session to the captures, and checks them against the locks.
type rowObserver struct {
	captures   []*rowchange.Capture
	keyWatches []*rowchange.KeyWatch
	locks      []*TableLock
	// violatedLock is a lock on a table that the running statements have written.
	violatedLock *TableLock
}

func (o *rowObserver) observeAction(action sqlite.Action, first, second string) {
	for _, capture := range o.captures {
		capture.RecordAction(action, first, second)
	}
}

// RecordChange implements rowchange.Consumer.
func (o *rowObserver) RecordChange(change *rowchange.Change) {
	for _, capture := range o.captures {
		capture.RecordChange(change)
	}
	for _, watch := range o.keyWatches {
		watch.RecordChange(change)
	}
	for _, lock := range o.locks {
		if lock.tables[change.Table.Name] || lock.Rows != nil && lock.Rows.ConflictsWith(change) {
			o.violatedLock = lock
		}
	}
}
