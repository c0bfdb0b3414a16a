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

// rowObserver passes the changes of the executor's session to the captures, and checks them against the locks.
type rowObserver struct {
	captures []*rowchange.Capture
	locks    []*TableLock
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
	for _, lock := range o.locks {
		if lock.tables[change.Table.Name] {
			o.violatedLock = lock
		}
	}
}
