package database

import (
	"errors"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// SuspendedTransaction is a transaction of session.ModeSpeculative that occupies no Connection: a pinned version
// and the pages that it has changed there.
type SuspendedTransaction struct {
	session.SuspendedTransaction
	version *pagestore.Version // It is nil in the zero value, and after Release or Connection.Resume.
	// changed is nil if the transaction has changed no page.
	changed   *PrivatePages
	pageCount uint32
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
	*t = SuspendedTransaction{}
}

// Suspend is Detach, but moves the transaction to suspended, which must be empty. It requires
// session.Session.CanSuspend. After an error the transaction is lost.
func (c *Connection) Suspend(suspended *SuspendedTransaction) (err error) {
	if suspended.SuspendedTransaction, err = c.Session.Suspend(); err != nil {
		c.Close()
		c.Detach()
		return err
	}
	suspended.version, suspended.pageCount, c.pages.version = c.pages.version, c.pages.pageCount, nil
	if !c.pages.changed.IsEmpty() {
		suspended.changed, c.pages.changed = c.pages.changed, c.database.NewPrivatePages()
		c.sequence, c.pages.hasNewWrites = 0, false // The session's cache holds pages of that transaction.
	}
	if !c.isSmallEnoughToKeep() {
		c.Close()
	}
	return nil
}

// Resume is Attach for the transaction in suspended, which it empties.
func (c *Connection) Resume(suspended *SuspendedTransaction) error {
	defer suspended.Release()
	version := suspended.version
	suspended.version = nil
	if suspended.changed != nil {
		c.sequence = 0
	}
	if err := c.Attach(version); err != nil {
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
