package transaction

import (
	"cmp"
	"context"
	"errors"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// maxReadOnlyLogBytes limits the log of a read-only transaction, which needs it only to resume.
const maxReadOnlyLogBytes = 1 << 20

var (
	errSuspended = query.NewError(query.ClassUnavailable, "not executed: the transaction has lost its leader")
	errRowidLost = query.NewError(query.ClassConflict, "could not serialize access: another write may have received a key that the transaction generated")
)

// GetIdleTimeout returns Options.IdleTimeout. A transaction that has been idle for longer must not resume.
func (m *Manager) GetIdleTimeout() time.Duration { return m.options.IdleTimeout }

// GetResumptionTimeout is how long the rowids of a transaction stay reserved without it.
func (m *Manager) GetResumptionTimeout() time.Duration { return m.options.IdleTimeout * 5 / 4 }

// ExportLog implements service.ResumableTransaction.
func (t *Transaction) ExportLog() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.options.IsResumable {
		return ""
	}
	return codec.AliasString(encodeLog(&t.log, logOrigin{t.claims.epoch.leadershipID, t.claims.firstDefinitionVersion, t.options.Isolation}))
}

// AppendObservation implements service.LoggedTransaction.
func (t *Transaction) AppendObservation(buffer []byte) (_ []byte, isResumable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.options.IsResumable && t.hasLoggedLastRun {
		buffer = appendObservation(buffer, &t.log.Observations[len(t.log.Observations)-1], t.options.Isolation)
	}
	t.hasLoggedLastRun = false // The next call may be refused before it reaches t.
	return buffer, t.options.IsResumable
}

// GetLockContext implements service.ResumableTransaction.
func (t *Transaction) GetLockContext() context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.options.IsResumable || !t.claims.hasExclusiveLocks {
		return nil
	}
	return t.claims.epoch.Context
}

// Suspend implements service.ResumableTransaction. It may be called concurrently with another method.
func (t *Transaction) Suspend() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endReason == nil {
		_ = t.endLocked(errSuspended)
	}
}

// importedLog is the argument of resumeLocked.
type importedLog struct {
	origin       logOrigin
	encodedBytes int
	// areLocksKept says that the transaction has the locks of its earlier instance on this leader.
	areLocksKept bool
}

// importLog precedes the registration of a resumed transaction.
func (t *Transaction) importLog(encoded string) (imported importedLog, err error) {
	if imported.origin, err = decodeLog([]byte(encoded), &t.log); err != nil {
		return imported, err
	}
	if imported.origin.isolation != t.options.Isolation {
		return imported, query.NewError(query.ClassInvalid, "the log of a transaction has isolation level %d, expected %d", imported.origin.isolation, t.options.Isolation)
	}
	t.claims.firstDefinitionVersion = imported.origin.definitionVersion
	t.importEntries()
	reserved, err := t.manager.takeOver(t.claims.ctx, t.log.Environment.Seed, t.claims.epoch)
	if err != nil {
		return imported, err
	}
	if t.claims.restoresRowids = reserved == nil; reserved != nil {
		t.claims.rowids = reserved
	}
	imported.encodedBytes, imported.areLocksKept = len(encoded), t.takeKeptLocks()
	for index := range t.log.Request.Statements {
		t.claims.setSessionID(&t.log.Request.Statements[index])
	}
	if !t.options.ReadOnly {
		t.claims.owner.IsRelocking = true
		t.deferredQueries = findQueriesWithoutLocks(&t.log)
	}
	return imported, nil
}

// findQueriesWithoutLocks returns the indexes of the statements that change nothing and take no exclusive lock.
func findQueriesWithoutLocks(log *writer.Command) map[int]bool {
	indexes, statements := map[int]bool{}, log.Request.Statements
	for index := range statements {
		analysis := syntax.GetAnalysis(&statements[index])
		isQuery := analysis.Verb == query.VerbSelect && !analysis.HasManyStatements && !analysis.MayWrite
		if isQuery && log.Observations[index].Repetition == writer.RepeatStatement && !syntax.SQLite.Summarize(statements[index].SQL).LocksRows {
			indexes[index] = true
		}
	}
	return indexes
}

// waitingLocker is the session.RowLocker of a replay, which waits inside its statement.
type waitingLocker struct{ *claims }

// LockRows implements session.RowLocker.
func (l waitingLocker) LockRows(request session.LockRequest) error {
	if err := l.claims.LockRows(request); !errors.Is(err, errMustWait) {
		return err
	}
	return l.completeRequest()
}

// earlyLocker is the session.RowLocker of the first run of an imported log, which must not wait because it reserves
// the rowids. It takes the exclusive locks up to the first unavailable one, and leaves all errors to the next run.
type earlyLocker struct {
	claims    *claims
	hasFailed bool
}

// newEarlyLocker returns nil unless t is resuming and may have had locks.
func (t *Transaction) newEarlyLocker() session.RowLocker {
	if !t.claims.owner.IsRelocking {
		return nil
	}
	return &earlyLocker{claims: &t.claims}
}

// TracksQuery implements session.RowLocker.
func (*earlyLocker) TracksQuery(uint64) bool { return false }

// LockRows implements session.RowLocker.
func (l *earlyLocker) LockRows(request session.LockRequest) error {
	if !l.hasFailed && request.Mode != rowlock.ModeAdvisory {
		err := waitingLocker{l.claims}.LockRows(session.LockRequest{Keys: request.Keys, Mode: rowlock.ModeNoWait})
		l.hasFailed = err != nil && !errors.Is(err, errOutdated)
	}
	return nil
}

// resumeLocked first runs the imported log to reserve its rowids. It runs the log again to lock its other rows,
// and only then with t.deferredQueries, because a new leader keeps the rows for a limited time.
func (t *Transaction) resumeLocked(imported importedLog) error {
	if err := t.checkRestoreOfImportedLogLocked(imported.origin); err != nil {
		return err
	}
	if err := t.restoreLocksLocked(imported.origin, imported.areLocksKept); err != nil {
		return err
	}
	if err := t.attachLatestLocked(t.newEarlyLocker()); err != nil {
		return err
	}
	t.encodedBytes = int64(imported.encodedBytes)
	if err := t.reserveLogBytes(int64(imported.encodedBytes + len(t.log.Observations)*loggedStatementBytes)); err != nil {
		return err
	}
	if t.claims.restoresRowids = false; t.claims.hasLostRowid {
		return errRowidLost
	}
	defer func() { t.claims.owner.IsRelocking = false }()
	if t.options.ReadOnly || t.readCommitted.isActive {
		return nil
	}
	if err := t.relockRowsLocked(); err != nil || len(t.deferredQueries) == 0 {
		return err
	}
	t.deferredQueries = nil
	return t.relockRowsLocked()
}

func (t *Transaction) relockRowsLocked() error {
	err := errOutdated
	for errors.Is(err, errOutdated) { // Each repetition has locked a further row.
		err = t.attachLatestLocked(waitingLocker{&t.claims})
	}
	return err
}

// FindCommit reports whether the transaction with the exported log has committed under the idempotency key of
// request. If it has not and isFinal is set, no commit that was sent before the call will take effect.
func (m *Manager) FindCommit(log []byte, request query.Request) (hasCommitted, isFinal bool, err error) {
	current, command := m.epoch.Load(), writer.Command{Request: request}
	if current.hasEnded() {
		return false, false, writer.ErrStopped
	}
	command.Request.Atomic = true
	origin, err := decodeLog(log, &command)
	if err != nil {
		return false, false, err
	}
	answer := writer.NewAnswer(&command)
	_, runError, commitError := current.RunStep(func(head *writer.Head) (err error) {
		_, hasCommitted, err = answer.Find(head)
		return err
	})
	return hasCommitted, !isSameTerm(origin.leadershipID, current.leadershipID), cmp.Or(commitError, runError)
}

// FindKeyRecord returns what has committed under idempotencyKey, or nil.
func (m *Manager) FindKeyRecord(idempotencyKey string) (record *idempotency.Record, err error) {
	current := m.epoch.Load()
	if current.hasEnded() {
		return nil, writer.ErrStopped
	}
	_, runError, commitError := current.RunStep(func(head *writer.Head) (err error) {
		record, err = head.FindKeyRecord(idempotencyKey)
		return err
	})
	return record, cmp.Or(commitError, runError)
}
