package database

import (
	"errors"
	"slices"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/rowvm"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// SuspendedTransaction is a transaction of session.ModeSpeculative that occupies no Connection: a pinned version
// and the pages that it has changed there, or its write set.
type SuspendedTransaction struct {
	session.SuspendedTransaction
	version *pagestore.Version // It is nil in the zero value, and after Release or Connection.Resume.
	// changed is nil if the transaction has changed no page.
	changed   *PrivatePages
	pageCount uint32
	writeSet  *rowvm.WriteSet
}

// IsEmpty reports whether t holds no transaction.
func (t *SuspendedTransaction) IsEmpty() bool { return t.version == nil }

// Release discards the transaction, if t holds one.
func (t *SuspendedTransaction) Release() {
	if t.version != nil {
		t.version.Release()
	}
	if t.changed != nil {
		t.changed.recycle()
	}
	if t.writeSet != nil {
		t.writeSet.Release()
	}
	*t = SuspendedTransaction{}
}

// Mark is an earlier state of a SuspendedTransaction. The zero value, and a mark of a released transaction, are invalid.
type Mark struct {
	// Either pages is set, or writeSet with its generation in number and its count of changes in depth.
	pages     *PrivatePages
	writeSet  *rowvm.WriteSet
	depth     int
	number    uint64
	pageCount uint32
	counters  sqlite.Counters
}

// SetMark returns the present state, or an invalid Mark if the transaction has neither a write set nor a changed page. Marks nest.
func (t *SuspendedTransaction) SetMark() Mark {
	if t.writeSet != nil {
		return Mark{writeSet: t.writeSet, depth: t.writeSet.CountChanges(), number: t.writeSet.Generation(), counters: t.Counters()}
	}
	if t.changed == nil {
		return Mark{}
	}
	depth, number := t.changed.setMark()
	return Mark{pages: t.changed, depth: depth, number: number, pageCount: t.pageCount, counters: t.Counters()}
}

func (t *SuspendedTransaction) hasMark(mark *Mark) bool {
	return mark.pages != nil && mark.pages == t.changed && mark.depth < len(t.changed.marks) && t.changed.marks[mark.depth].number == mark.number
}

// RollBackTo returns to mark and reports true, if that is valid. It removes the later marks.
func (t *SuspendedTransaction) RollBackTo(mark *Mark) bool {
	switch {
	case t.writeSet != nil && mark.writeSet == t.writeSet && mark.number == t.writeSet.Generation():
		t.writeSet.RollBackTo(mark.depth)
	case t.hasMark(mark):
		t.changed.rollBackToMark(mark.depth)
		t.pageCount = mark.pageCount
	default:
		return false
	}
	t.SetCounters(mark.counters)
	return true
}

// ReleaseMark removes mark and the later ones, if it is valid.
func (t *SuspendedTransaction) ReleaseMark(mark *Mark) {
	if t.hasMark(mark) {
		t.changed.releaseMarks(mark.depth)
	}
}

// Suspend is Detach, but moves the transaction to suspended, which must be empty. It requires
// session.Session.CanSuspend. After an error the transaction is lost.
func (c *Connection) Suspend(suspended *SuspendedTransaction) (err error) {
	if suspended.SuspendedTransaction, err = c.Session.Suspend(); err != nil {
		c.Close()
		c.Detach()
		return err
	}
	c.movePagesTo(suspended)
	return nil
}

// SuspendWithoutNewChanges is Suspend for the state of the transaction at the last Resume, when it had counters.
// It is Detach instead if the session cannot return to that state.
func (c *Connection) SuspendWithoutNewChanges(suspended *SuspendedTransaction, counters sqlite.Counters) {
	s := c.Session
	if s.IsBroken() || c.pages.hasNewWrites || s.TransactionTraits()&session.TraitStateful != 0 || s.Rollback() != nil {
		c.Detach()
		return
	}
	if suspended.SetCounters(counters); c.writeSet != nil {
		c.writeSet.RollBackTo(c.resumedChangeCount)
	}
	c.movePagesTo(suspended)
}

// maxComparedPageCount keeps the time of MayHaveChanged independent of the size of the transaction.
const maxComparedPageCount = 256

// MayHaveChanged reports whether a statement that has fetched pages from the transaction could have another result
// if the changes of the transaction were made on a later version. base is the file of its version.
func (t *SuspendedTransaction) MayHaveChanged(pages []uint32, base *LivePages, changes *readset.ChangeIndex) bool {
	sequence := base.version.Sequence()
	if t.IsEmpty() || changes.MayAnyHaveChanged(pages, sequence) {
		return true
	}
	if t.changed == nil || !slices.ContainsFunc(pages, func(number uint32) bool { return t.mayHaveMovedRows(number, base) }) {
		return false
	}
	if len(t.changed.slots) > maxComparedPageCount {
		return true
	}
	for number := range t.changed.Numbers() { // The statement may have read rows that were on any of these pages.
		if number != 0 && changes.MayHaveChanged(number, sequence) {
			return true
		}
	}
	return false
}

// mayHaveMovedRows is false for a page that is unchanged or has stayed a leaf. Rows move between leaves only together
// with a change of the page above them.
func (t *SuspendedTransaction) mayHaveMovedRows(number uint32, base *LivePages) bool {
	if !t.changed.Contains(number) {
		return false
	}
	page, stored := statePagePool.Get().(*[pagestore.PageSize]byte), base.locatePage(number)
	defer statePagePool.Put(page)
	return base.version.ReadPagePrefix(stored.Space, stored.Number, page[:], 1) != nil || !(*fileformat.Page)(page).IsLeaf() ||
		t.changed.ReadPage(number, page[:]) != nil || !(*fileformat.Page)(page).IsLeaf()
}

func (c *Connection) movePagesTo(suspended *SuspendedTransaction) {
	suspended.version, suspended.pageCount, c.pages.version = c.pages.version, c.pages.pageCount, nil
	if suspended.writeSet = c.takeWriteSet(); !c.pages.changed.IsEmpty() {
		suspended.changed, c.pages.changed = c.pages.changed, c.database.NewPrivatePages()
		c.sequence, c.pages.hasNewWrites = 0, false // The session's cache holds pages of that transaction.
	}
	if !c.isSmallEnoughToKeep() {
		c.Close()
	}
}

// Resume is Attach for the transaction in suspended, which it empties.
func (c *Connection) Resume(suspended *SuspendedTransaction) error {
	defer suspended.Release()
	version, writeSet := suspended.version, suspended.writeSet
	suspended.version, suspended.writeSet = nil, nil
	if suspended.changed != nil {
		c.sequence = 0
	}
	if err := c.attach(version, writeSet); err != nil {
		return err
	}
	if suspended.changed != nil {
		// Attach may have loaded the schema, and so cached pages that the transaction has changed.
		if c.hasLoadedSchema {
			if err := errors.Join(c.Session.ReportFileChange(), c.Session.Begin()); err != nil {
				return err
			}
		}
		c.pages.changed, suspended.changed = suspended.changed, c.pages.changed
		c.pages.pageCount = suspended.pageCount
	}
	c.Session.Resume(&suspended.SuspendedTransaction)
	return nil
}
