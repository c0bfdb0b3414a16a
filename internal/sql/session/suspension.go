package session

import (
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
)

// SuspendedTransaction is what a transaction needs, besides its pages, to continue in any session of its schema.
// The zero value is a transaction without statements.
type SuspendedTransaction struct {
	state       transactionState
	counters    sqlite.Counters
	changedRows rowlock.ChangeSet
}

// CanSuspend reports whether the pages and a SuspendedTransaction would hold the whole state of the transaction.
// They lack a changed schema, settings, savepoints, deferred violations and the buffers of virtual tables.
func (s *Session) CanSuspend() bool {
	t := &s.transaction
	return s.InTransaction() && !s.WasInterrupted() && t.traits&TraitStateful == 0 && !s.Changes.HasSavepoints() &&
		(t.traits&TraitWrites == 0 || !t.hasChangedVirtualTable && !s.HasDeferredViolations())
}

// Suspend writes the changes so far to Config.Pages, and leaves no transaction open. It requires CanSuspend.
func (s *Session) Suspend() (SuspendedTransaction, error) {
	suspended := SuspendedTransaction{state: s.transaction, counters: s.Counters(), changedRows: s.ChangedRows}
	s.ChangedRows = rowlock.ChangeSet{}
	return suspended, s.executeControl(s.commit)
}

// Resume follows Begin on the pages that Suspend has written.
func (s *Session) Resume(suspended *SuspendedTransaction) {
	s.transaction, s.ChangedRows = suspended.state, suspended.changedRows
	s.SetCounters(suspended.counters)
}

// Counters returns the counters with which the transaction continues.
func (t *SuspendedTransaction) Counters() sqlite.Counters { return t.counters }

// SetCounters replaces the counters with which the transaction continues.
func (t *SuspendedTransaction) SetCounters(counters sqlite.Counters) { t.counters = counters }

// ChangedRows returns the rows that the transaction has updated or deleted.
func (t *SuspendedTransaction) ChangedRows() []rowlock.Key { return t.changedRows.Keys }
