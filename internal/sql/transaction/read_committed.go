package transaction

import (
	"cmp"
	"context"
	"errors"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

var (
	// errRepeat asks for another attempt at the statement, after any wait.
	errRepeat = errors.New("the statement must run again")
	// errNeedsSerializable says that the rest of the transaction cannot run at read committed.
	errNeedsSerializable = errors.New("the statement must be repeated at the commit")
)

// readCommitted is the state of a transaction at service.IsolationReadCommitted. See the package's documentation.
type readCommitted struct {
	// isActive is false for a serializable transaction, and once this one continues as such.
	isActive bool
	// epoch holds the locks. It is nil for a read-only transaction.
	epoch *epoch
	// confirmRead may be nil. isConfirmed says that it need not be called for the running statement.
	confirmRead func(context.Context) error
	isConfirmed bool
	// isLocked implements session.Session.IsLocked.
	isLocked func(rowlock.Request) bool

	// pendingIncrements holds the indexes in the log of the increments whose rows are not locked exclusively yet.
	pendingIncrements []int
	// hasUnloggedUpgrade says that an imported log would have increments as pending that no longer are.
	hasUnloggedUpgrade bool
	// countsViolations says that a logged statement does. Its count may differ at the commit, so the later ones must count too.
	countsViolations bool
	// unlockedParents holds the locks that statements with violations have omitted.
	unlockedParents []rowlock.Key
	savepoints      []savepoint
	lockCount       int
	catchUp
	writeSetState

	// The remaining fields belong to the running statement. It must see the version with minSequence.
	minSequence   uint64
	statement     *query.Statement
	changesSchema bool
	// hasUnloggedChanges says that the private copy has those of the running attempt, which attemptMark precedes.
	hasUnloggedChanges           bool
	attemptMark                  database.Mark
	skipCount, largeAttemptCount int
	results                      bufferedResults
	pages                        []uint32
	// attemptedValues holds attempt.valueLocks of the last attempt that has requested its locks. statementGrantCount
	// precedes the first such request, and is -1 until then.
	attemptedValues     []rowlock.Request
	statementGrantCount int
	// tableGrantCount precedes the locks of a schema change.
	tableGrantCount int
	// sequenceValues holds what the last successful attempt, or else the first, has drawn. A repetition reuses it, and so leaves no gap.
	sequenceValues rowid.Log
}

// SetReadConfirmation must precede the first statement. At read committed, confirm precedes the result of each statement
// that depends on rows it has not locked. It must fail unless the latest version then has every acknowledged write.
func (t *Transaction) SetReadConfirmation(confirm func(context.Context) error) {
	t.readCommitted.confirmRead = confirm
}

// startReadCommitted precedes the choice of the first version.
func (t *Transaction) startReadCommitted() error {
	r, locks := &t.readCommitted, t.manager.database.RowLocks
	r.isActive, r.isConfirmed = true, t.options.IsDeferred
	r.usesWriteSet = t.options.ResumedLog == "" && !t.manager.options.AvoidsWriteSets
	if t.options.ReadOnly {
		return nil
	}
	if r.epoch = t.manager.epoch.Load(); r.epoch.hasEnded() {
		return writer.ErrStopped
	}
	t.log.Epoch, t.claims.owner.MaxLockCount = r.epoch.Epoch, 2*t.getMaxLockCount()
	r.isLocked = func(request rowlock.Request) bool { return locks.IsLocked(t.claims.owner, request.Key, request.Mode) }
	return t.manager.trackValues(t.claims.ctx, r.epoch)
}

// checkEpochLocked ends a transaction whose locks may be gone.
func (t *Transaction) checkEpochLocked() error {
	if current := t.readCommitted.epoch; current != nil && current.hasEnded() {
		return t.endLocked(context.Cause(current.Context))
	}
	return nil
}

// confirmLocked raises minSequence to a version that has every write acknowledged before the statement arrived.
func (t *Transaction) confirmLocked() error {
	r := &t.readCommitted
	if !r.isConfirmed && r.confirmRead != nil {
		t.disconnectLocked()
		if err := r.confirmRead(t.claims.ctx); err != nil {
			return t.failLocked(err)
		}
	}
	if !r.isConfirmed {
		r.isConfirmed, r.minSequence = true, max(r.minSequence, t.manager.database.Store.Sequence())
	}
	return t.checkEpochLocked()
}

// failLocked ends the transaction if err, which is not nil, requires that.
func (t *Transaction) failLocked(err error) error {
	if t.endReason == nil && endsTransaction(err) {
		return t.endLocked(err)
	}
	return err
}

// runReadCommittedLocked returns errNeedsSerializable if the statement has had no effect and must run at that level.
func (t *Transaction) runReadCommittedLocked(statement *query.Statement, results query.ResultWriter) error {
	r, analysis := &t.readCommitted, syntax.GetAnalysis(statement)
	r.minSequence, r.skipCount, r.largeAttemptCount, r.statementGrantCount = t.manager.database.Store.Sequence(), 0, 0, -1
	r.statement, r.changesSchema = statement, (analysis.ChangesSchema || takesStagedRows(statement)) && !t.options.ReadOnly
	defer func() { r.results.reset(nil, nil); r.statement, r.attemptedValues = nil, nil }()
	if err := t.checkEpochLocked(); err != nil {
		return err
	}
	if isSavepointCommand(statement, &analysis) {
		return t.runSavepointCommandLocked(statement, &analysis, results)
	}
	if !canUseWriteSet(statement) {
		t.switchToPagesLocked()
	}
	switch {
	case r.changesSchema && !statement.IsPostgres():
		return errNeedsSerializable
	case !analysis.MayWrite || t.isUndoExpensive():
		if err := t.confirmLocked(); err != nil {
			return err
		}
	}
	if r.changesSchema {
		if err := t.prepareTableLocksLocked(); err != nil {
			return err
		}
	}
	for {
		if err := t.attemptStatementLocked(statement, results); !errors.Is(err, errRepeat) {
			return err
		}
		if failure := t.manager.database.CheckCanceled(t.claims.ctx); failure != nil {
			return failure
		}
	}
}

// moveToLatestLocked discards the private copy, so that the next attempt applies the logged changes to the latest version.
func (t *Transaction) moveToLatestLocked() error {
	t.discardCopyLocked()
	if t.endReason != nil {
		return t.endReason
	}
	if err := t.selectLatestVersionLocked(); err != nil {
		return t.endLocked(err)
	}
	return nil
}

// advanceLocked undoes the running attempt, and gives the next one the rows of the latest version.
func (t *Transaction) advanceLocked() error {
	if t.undoAttemptLocked(); t.canMoveWriteSet() {
		return t.moveWriteSetLocked()
	}
	if t.tryToCatchUpLocked(t.readCommitted.statement) {
		return nil
	}
	return t.moveToLatestLocked()
}

// repeatOnLatestLocked is advanceLocked, but returns errRepeat after success.
func (t *Transaction) repeatOnLatestLocked() error { return cmp.Or(t.advanceLocked(), errRepeat) }

// recordEntry follows the addition to the log of a statement that is no savepoint command.
func (t *Transaction) recordEntry(index int, duration time.Duration) {
	r, observed := &t.readCommitted, &t.log.Observations[index]
	r.lockCount += len(observed.Locks)
	r.countsViolations = r.countsViolations || observed.CountsViolations
	r.hasUnloggedUpgrade = r.hasUnloggedUpgrade && !dependsOnIncrements(observed.Repetition)
	if observed.Repetition == writer.RepeatIncrement {
		r.pendingIncrements, r.hasUnlockedRows = append(r.pendingIncrements, index), true
	}
	t.addReplayCost(&t.log.Request.Statements[index], observed, duration)
}

// continueAsSerializableLocked follows errNeedsSerializable. The transaction keeps its changes and its locks.
func (t *Transaction) continueAsSerializableLocked() error {
	err := t.upgradeIncrementsLocked()
	if err == nil || errors.Is(err, errRepeat) {
		err = t.confirmLocked()
	}
	if err != nil {
		return err
	}
	t.deactivateReadCommitted()
	return t.moveToLatestLocked()
}

// deactivateReadCommitted makes the open savepoints those of SQLite.
func (t *Transaction) deactivateReadCommitted() {
	r := &t.readCommitted
	for _, open := range r.savepoints {
		t.log.Observations[open.logIndex].IsOmitted = false
	}
	r.isActive, r.savepoints = false, nil
	t.switchToPagesLocked()
	t.unsubscribeLocked()
}

// newEnvironment returns the environment of the next statement, without its ordinal.
func (t *Transaction) newEnvironment(statement *query.Statement) session.Environment {
	environment := t.log.Environment
	environment.Rowids = t.readCommitted.sequenceValues
	if statement.EnforcesTypes { // SQLite's dialect has the time of the statement, and PostgreSQL's that of the transaction.
		environment.UnixMilliseconds = time.Now().UnixMilli()
	}
	return environment
}
