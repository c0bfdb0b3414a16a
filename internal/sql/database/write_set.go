package database

import (
	"quorate/internal/sql/rowvm"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// writeSetUse is the state of a Connection whose transaction keeps its changes in a rowvm.WriteSet instead of private pages.
type writeSetUse struct {
	// interpreter belongs to the present session and schema, or is nil.
	interpreter *rowvm.Interpreter
	// writeSet is nil unless such a transaction is attached. It had resumedChangeCount changes at that time.
	writeSet           *rowvm.WriteSet
	resumedChangeCount int
}

// AttachWithWriteSet is Attach for session.ModeSpeculative, but any statement may be refused (sqlite.Conn.HasRefused).
// The caller must then call Detach.
func (c *Connection) AttachWithWriteSet(version *pagestore.Version) error {
	return c.attach(version, rowvm.NewWriteSet())
}

func (c *Connection) startInterpreter(writeSet *rowvm.WriteSet) {
	if c.interpreter == nil {
		c.interpreter = rowvm.NewInterpreter(c.Session.Conn, &c.pages)
	}
	c.writeSet, c.resumedChangeCount = writeSet, writeSet.CountChanges()
	c.interpreter.SetWriteSet(writeSet)
	c.Session.SetInterpreter(c.interpreter)
}

// takeWriteSet lets SQLite run the statements again. It returns nil if it did so before.
func (c *Connection) takeWriteSet() *rowvm.WriteSet {
	taken := c.writeSet
	if c.writeSet = nil; taken != nil && c.Session != nil {
		c.Session.SetInterpreter(nil)
	}
	return taken
}

// discardWriteSet precedes the rollback of the session.
func (c *Connection) discardWriteSet() {
	s := c.Session
	// A refused statement may have changed a setting that only the end of a transaction of SQLite resets.
	needsRollback := s != nil && s.HasRefused() && s.TransactionTraits()&session.TraitStateful == 0
	if discarded := c.takeWriteSet(); discarded != nil {
		discarded.Release()
	}
	if needsRollback && s.Begin() != nil {
		c.Close()
	}
}

// HasWriteSet reports whether t holds a transaction that began with Connection.AttachWithWriteSet.
func (t *SuspendedTransaction) HasWriteSet() bool { return t.writeSet != nil }

// EstimateWriteSetBytes returns the memory of those changes, which no budget includes.
func (t *SuspendedTransaction) EstimateWriteSetBytes() int64 {
	if t.writeSet == nil {
		return 0
	}
	return t.writeSet.EstimateBytes()
}

// MoveWriteSet pins version in place of the present one. It requires HasWriteSet, and that both versions have the same
// schema and the same content of the changed rows.
func (t *SuspendedTransaction) MoveWriteSet(version *pagestore.Version) {
	version.Retain()
	t.version.Release()
	t.version = version
}
