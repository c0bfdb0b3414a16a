package session

import (
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// maxAdvisoryKeyCount is the number of rows above which a query without FOR UPDATE locks none.
const maxAdvisoryKeyCount = 16

// LockRequest names the rows that a statement is about to reveal.
type LockRequest struct {
	// Keys is valid only during the call.
	Keys []rowlock.Key
	Mode rowlock.Mode
	// Fingerprint is 0 unless the request follows RowLocker.TracksQuery.
	Fingerprint uint64
	// IsTable marks LOCK TABLE. FailsIfLocked is its NOWAIT.
	IsTable, FailsIfLocked bool
}

// RowLocker locks rows for the transaction of a Session.
type RowLocker interface {
	// TracksQuery reports whether to call LockRows for a query that has no locking clause. Queries that
	// differ only in their literals have the same fingerprint.
	TracksQuery(fingerprint uint64) bool
	// LockRows precedes the first result of a statement. Session.Run returns its error.
	LockRows(request LockRequest) error
}

// resetKeys empties keys, and frees the memory that a large statement has used.
func resetKeys[Key any](keys []Key) []Key {
	const maxRetainedKeyCount = 16384
	if cap(keys) > maxRetainedKeyCount {
		return nil
	}
	return keys[:0]
}

// ClearChangedRows empties ChangedRows.
func (s *Session) ClearChangedRows() {
	s.ChangedRows = rowlock.ChangeSet{Keys: resetKeys(s.ChangedRows.Keys), Others: resetKeys(s.ChangedRows.Others)}
	s.locks = lockCollection{firstRowValues: s.locks.firstRowValues[:0], freedValues: resetKeys(s.locks.freedValues), parentValues: resetKeys(s.locks.parentValues)}
}

func hashTableName(table string) rowlock.Key { return rowlock.Key(xxh3.HashString(table)) }

// lockKeyRecorder fills Session.ChangedRows and Session.statementRows. A rollback to a savepoint removes no key.
type lockKeyRecorder struct{ session *Session }

// RecordChange implements rowchange.Consumer. An inserted row needs no lock of its own, because no other
// transaction can have seen it. Neither do the internal rows that unrelated writes share.
func (l lockKeyRecorder) RecordChange(change *rowchange.Change) {
	s := l.session
	if shadow, isShadow := s.shadowTables[change.Table.Name]; isShadow {
		if s.transaction.hasChangedVirtualTable = true; s.changeLog != nil {
			s.changeLog.MarkIncomplete()
		}
		s.recordChangedVirtualRow(shadow, change)
		return
	}
	if change.Table.Name == rowid.SequenceTable {
		return
	}
	if s.RecordsValueKeys {
		s.recordValueKeys(change)
	}
	if change.Operation == sqlite.ActionInsert || s.isPrivateTable(change.Table.Name) {
		return
	}
	key := change.GetRowLockKey()
	s.ChangedRows.AddKey(key)
	if s.Locker == nil {
		return
	}
	depth := change.GetDepth()
	if len(s.statementRows) == 0 || depth < s.statementRowDepth {
		s.statementRows, s.statementRowDepth = s.statementRows[:0], depth
	}
	if depth == s.statementRowDepth && len(s.statementRows) <= rowlock.MaxOwnerLockCount {
		s.statementRows = append(s.statementRows, key)
	}
}

// lockReturnedRows follows the first step of statement, in which a write with RETURNING makes all its changes.
// It locks the rows that statement itself has changed. For the UPDATE or DELETE of a view, those are the rows
// of its INSTEAD OF trigger.
func (r *scriptRun) lockReturnedRows(statement *preparedStatement) error {
	s := r.session
	if len(s.statementRows) == 0 || statement.traits&TraitWrites == 0 {
		return nil
	}
	// SQLite authorizes the target of a statement before those of its triggers.
	if s.statementRowDepth > 0 && (len(statement.writes) == 0 || statement.writes[0].action == sqlite.ActionInsert) {
		return nil
	}
	return s.Locker.LockRows(LockRequest{Keys: s.statementRows, Mode: rowlock.ModeExclusive})
}

// lockSelectedRows precedes the binding of statement, whose text is sql.
func (r *scriptRun) lockSelectedRows(statement *preparedStatement, sql string) error {
	s, locking := r.session, &statement.locking
	s.statementRows, s.lastRtreeDeletion = resetKeys(s.statementRows), rtreeDeletion{}
	if s.ForgetGeneratedRowid(); s.isLoggingChanges() && slices.ContainsFunc(statement.writes, func(write tableWrite) bool { return write.table == rowid.SequenceTable }) {
		s.changeLog.MarkIncomplete()
	}
	s.addWritableTables(statement)
	if s.collectsLocks(statement) {
		r.lockingBinder = r.binder
		return r.analyzeLocking(locking, sql)
	}
	if s.Locker == nil || statement.traits != 0 {
		return nil
	}
	request, maxKeyCount := LockRequest{Mode: locking.clause.getSerializableMode()}, rowlock.MaxOwnerLockCount
	if !locking.clause.isPresent {
		if locking.fingerprint == 0 {
			locking.fingerprint = xxh3.Hash(syntax.AppendNormalized(nil, sql))
		}
		if !s.Locker.TracksQuery(locking.fingerprint) {
			return nil
		}
		request.Fingerprint, maxKeyCount = locking.fingerprint, maxAdvisoryKeyCount
	}
	// The statement itself repeats an ordinary failure of its key query, in a way that the commit can validate.
	if err := r.selectKeys(locking, sql, maxKeyCount); err != nil && s.WasInterrupted() {
		return err
	}
	request.Keys, s.statementRows = s.statementRows, resetKeys(s.statementRows)
	if len(request.Keys) > 0 && (locking.clause.isPresent || len(request.Keys) <= maxKeyCount) {
		r.deliveryError = s.Locker.LockRows(request)
	}
	return nil
}
