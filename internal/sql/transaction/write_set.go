package transaction

import (
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// writeSetState belongs to a transaction at read committed. Its private copy starts as a rowvm.WriteSet, which can move
// to a later version without a replay. From the first statement that needs more, it consists of private pages.
type writeSetState struct {
	usesWriteSet bool
	// hasUnlockedRows says that the copy has increments whose rows other commits may have changed since its version.
	hasUnlockedRows bool
	// writeSetBytes is the part of Transaction.logBytes that stands for the write set.
	writeSetBytes int64
}

// canUseWriteSet excludes the statements that are known to be refused.
func canUseWriteSet(statement *query.Statement) bool {
	return statement.IsPostgres() && statement.Load.Action == query.LoadNone && !syntax.GetAnalysis(statement).ChangesSchema
}

// switchToPagesLocked discards the write set, if t uses one. The next attachment replays the log on private pages.
func (t *Transaction) switchToPagesLocked() {
	if r := &t.readCommitted; r.usesWriteSet {
		r.usesWriteSet = false
		t.discardCopyLocked()
		if len(t.log.Observations) > 0 {
			t.manager.PageSwitchCount.Add(1)
		}
	}
}

// handleRefusalLocked follows a use of the attached copy. It reports whether that has had no effect and must be
// repeated on private pages.
func (t *Transaction) handleRefusalLocked() bool {
	s := t.connection.Session
	if s == nil || !s.HasInterpreter() || !s.HasRefused() && s.TransactionTraits()&session.TraitStateful == 0 {
		return false
	}
	t.switchToPagesLocked()
	return true
}

func (t *Transaction) canMoveWriteSet() bool {
	return t.suspended.HasWriteSet() && !t.readCommitted.hasUnlockedRows
}

// moveWriteSetLocked is moveToLatestLocked, but keeps the private copy unless the schema has changed. It requires canMoveWriteSet.
func (t *Transaction) moveWriteSetLocked() error {
	schemaVersion := t.base.schemaVersion
	if err := t.selectLatestVersionLocked(); err != nil {
		return t.endLocked(err)
	}
	if t.base.schemaVersion == schemaVersion {
		t.suspended.MoveWriteSet(t.base.version)
	} else {
		t.discardCopyLocked()
	}
	return nil
}

// reserveWriteSetBytes follows a change of the suspended copy.
func (t *Transaction) reserveWriteSetBytes() error {
	r := &t.readCommitted
	growth := t.suspended.EstimateWriteSetBytes() - r.writeSetBytes
	if growth <= 0 {
		return nil
	}
	r.writeSetBytes += growth
	return t.reserveLogBytes(growth)
}
