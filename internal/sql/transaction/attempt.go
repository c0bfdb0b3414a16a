package transaction

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/platform/mutation"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
)

// maxBufferedChangeBytes is the size from which the changed rows of one statement go to the spool.
const maxBufferedChangeBytes = 16 << 20

// attempt is what one run of a statement at read committed has done to the private copy.
type attempt struct {
	outcome  query.Outcome
	observed writer.Observation
	duration time.Duration
	policy   session.WaitPolicy
	// isFinal marks a failure that does not depend on the version.
	isFinal bool
	// isWrite is also set if no row has changed.
	isWrite bool
	// isCoveredByLocks says that the result depends on nothing but the keys in observed.Locks.
	isCoveredByLocks  bool
	hasHiddenInput    bool
	areChangesSpooled bool
	conflictingRows   []rowlock.Request
	// valueLocks is the part of observed.Locks that a write needs besides its rows.
	valueLocks []rowlock.Request
	// unlockedParents replaces that of readCommitted if the attempt is logged.
	unlockedParents []rowlock.Key
	// needsSerializable is the reason for errNeedsSerializable, unless it is due to an outdated version.
	needsSerializable bool
}

// isUndoExpensive reports whether only a replay of the log could undo the running statement, which therefore starts on the
// latest version. A private copy that has stayed attached between statements cannot be suspended.
func (t *Transaction) isUndoExpensive() bool { return t.readCommitted.changesSchema || t.isAttached() }

// prepareCopyLocked attaches the private copy, if possible in a state to which the connection can roll back.
func (t *Transaction) prepareCopyLocked() error {
	r := &t.readCommitted
	if t.getSequence() < r.minSequence && (!t.hasCopy() || len(t.log.Observations) == 0 || t.hasOutdatedSchema() || t.isUndoExpensive() ||
		t.canMoveWriteSet() && !mutation.IsEnabled(mutation.SkipStatementValidation)) {
		if err := t.advanceLocked(); err != nil {
			return err
		}
	}
	if !t.hasCopy() && len(t.log.Observations) > 0 {
		if err := t.connectLocked(); err != nil || !t.connection.Session.CanSuspend() {
			return err
		}
		if err := t.connection.Suspend(&t.suspended); err != nil {
			return t.endLocked(err)
		}
	}
	if r.isSubscribed || r.usesWriteSet { // On private pages, a short transaction is cheaper to replay.
		r.attemptMark = t.suspended.SetMark()
	}
	return t.connectLocked()
}

// undoAttemptLocked removes the changes of the running attempt from the private copy, or discards that.
func (t *Transaction) undoAttemptLocked() {
	r := &t.readCommitted
	if r.hasUnloggedChanges && !t.suspended.RollBackTo(&r.attemptMark) {
		t.discardCopyLocked()
	}
	r.hasUnloggedChanges = false
	t.suspended.ReleaseMark(&r.attemptMark)
}

func (t *Transaction) attemptStatementLocked(statement *query.Statement, results query.ResultWriter) error {
	if err := t.prepareCopyLocked(); err != nil {
		return err
	}
	r := &t.readCommitted
	run, err := t.executeAttemptLocked(statement, results)
	t.disconnectLocked()
	if r.results.hasDeliveredRows && r.hasUnloggedUpgrade && t.endReason == nil {
		err = cmp.Or(t.logAttemptLocked(statement, &attempt{observed: writer.Observation{Repetition: writer.RepeatChanges}, unlockedParents: r.unlockedParents}), err)
	}
	if err == nil && !r.results.hasDeliveredRows && !run.isFinal {
		if err = t.validateAttemptLocked(&run); err == nil && run.outcome.Error == nil && (run.isWrite || len(run.observed.Locks) > 0 || r.hasUnloggedUpgrade) {
			err = t.logAttemptLocked(statement, &run)
		}
	}
	t.undoAttemptLocked()
	t.claims.rowids.TakeLog()
	switch {
	case errors.Is(err, errMustWait):
		err = t.waitForTablesLocked(run.observed.Locks, run.policy)
	case errors.Is(err, errResultOutdated):
		if err = t.upgradeIncrementsLocked(); err == nil || errors.Is(err, errRepeat) {
			if err = t.confirmLocked(); err == nil {
				err = t.repeatOnLatestLocked()
			}
		}
	case err == nil:
		err = r.results.flush()
	}
	if err != nil {
		return err
	}
	return results.EndStatement(run.outcome)
}

// executeAttemptLocked runs statement, and suspends the private copy if it can. That keeps the changes of a successful write.
func (t *Transaction) executeAttemptLocked(statement *query.Statement, results query.ResultWriter) (run attempt, err error) {
	r, connection, s := &t.readCommitted, t.connection, t.connection.Session
	// Most statements are not logged, so only a random ordinal gives each its own random values.
	environment, counters, violationCount, wasSuspendable := t.newEnvironment(statement), s.Counters(), s.CountDeferredViolations(), s.CanSuspend()
	environment.Ordinal = 1<<62 | rand.IntN(1<<62)
	s.LoadDefinitions(statement)
	s.ClearChangedRows()
	s.ChangedRows.MaxExactCount = t.getMaxLockCount()
	s.Locker, s.IsLocked, s.RecordsValueKeys = nil, r.isLocked, true
	if s.StartChangeLog(maxBufferedChangeBytes); r.changesSchema {
		s.Locker = tableLocker{t}
		s.ChangeLog().MarkIncomplete()
	}
	s.ChangeLog().SetSpool(lazySpool{t})
	s.ChangeLog().IsHashing = !statement.IsPostgres()
	r.results.reset(t, results)
	connection.digester.StartStatement(&r.results, 0)
	s.StartTracking()
	startTime := timeutil.ReadMonotonicClock()
	run.outcome, err = s.Run(statement, &environment, &connection.digester)
	run.duration = timeutil.ReadMonotonicClock() - startTime
	if s.StopTracking(); err == nil && run.outcome.Error == nil || r.sequenceValues == nil {
		r.sequenceValues = s.AppendSequenceValues(nil, statement)
	}
	if t.handleRefusalLocked() {
		return run, errRepeat
	}
	reads := s.GetReads()
	r.pages, run.hasHiddenInput = append(r.pages[:0], reads.Pages...), reads.Shape&sqlite.ShapeHasHiddenInput != 0
	run.policy, run.conflictingRows = s.GetWaitPolicy(), slices.Clone(s.GetConflictingRows())
	if !t.options.ReportsLastInsertID {
		run.outcome.LastInsertID = 0
	}
	hasEffects := s.StatementTraits()&session.TraitsWithEffects != 0
	discardChanges := func() {
		if wasSuspendable {
			connection.SuspendWithoutNewChanges(&t.suspended, counters)
		} else if hasEffects || s.WasInterrupted() || s.IsBroken() {
			t.discardCopyLocked()
		}
	}
	if err != nil || run.outcome.Error != nil {
		return run, t.handleFailureLocked(&run, err, discardChanges)
	}
	run.isWrite = hasEffects
	connection.digester.HashOutcome(run.outcome)
	run.observed = writer.Observation{
		UnixMilliseconds: environment.UnixMilliseconds, Ordinal: environment.Ordinal, Digest: connection.digester.Digest(), LastInsertID: run.outcome.LastInsertID,
	}
	t.describeSuccessLocked(&run, s.CountDeferredViolations()-violationCount)
	if !run.isWrite || run.needsSerializable {
		discardChanges()
		return run, nil
	}
	if r.hasUnloggedChanges = true; s.CanSuspend() {
		return run, connection.Suspend(&t.suspended)
	}
	return run, nil
}

// describeSuccessLocked is describeAttemptLocked for a run that has added addedViolationCount violations of deferred
// foreign keys. That count is negative if it has resolved some.
func (t *Transaction) describeSuccessLocked(run *attempt, addedViolationCount int32) {
	s := t.connection.Session
	run.unlockedParents = t.readCommitted.unlockedParents
	// Applied rows can count violations only if that makes no foreign key repeat a logged change.
	canCountViolations := !s.HasIndirectChange() && !s.WritesPrivateTable()
	if addedViolationCount > 0 && canCountViolations { // Another transaction may add the missing parent. The commit checks them all.
		run.unlockedParents = append(run.unlockedParents, s.OmitParentLocks()...)
	} else if len(run.unlockedParents) > 0 && s.CountDeferredViolations() == 0 { // SET CONSTRAINTS may now rely on them.
		for _, key := range run.unlockedParents {
			s.ChangedRows.AddOther(rowlock.Request{Key: key, Mode: rowlock.ModeShared})
		}
		run.unlockedParents = nil
	}
	t.describeAttemptLocked(run, addedViolationCount != 0 && !canCountViolations)
	run.observed.CountsViolations = canCountViolations && (addedViolationCount != 0 || t.readCommitted.countsViolations)
}

// handleFailureLocked follows a run that has returned err or a failed outcome, and returns the error of the attempt.
func (t *Transaction) handleFailureLocked(run *attempt, err error, discardChanges func()) error {
	s, failure := t.connection.Session, run.outcome.Error
	wasInterrupted, hasEnded := s.WasInterrupted(), s.IsBroken() && (failure == nil || failure.Class != query.ClassCanceled) || !s.InTransaction() && !s.WasInterrupted()
	if errors.Is(err, errMustWait) {
		run.observed.Locks = slices.Clone(s.GetTableLocks())
	}
	for _, request := range s.ChangedRows.Others { // As in PostgreSQL, a write waits for its tables before it can fail.
		if request.Mode == rowlock.ModeCommutative && !slices.Contains(run.conflictingRows, request) {
			run.conflictingRows = append(run.conflictingRows, request)
		}
	}
	discardChanges()
	switch {
	case failure != nil && failure.Class == query.ClassUnavailable:
		return t.endLocked(failure)
	case errors.Is(err, writer.ErrStopped):
		return t.endLocked(err)
	case hasEnded:
		_ = t.endLocked(errStatementEndedTransaction)
	case err == nil && !wasInterrupted:
		return nil
	}
	run.isFinal = true
	t.readCommitted.results.discardRows()
	return err
}

// validateAttemptLocked returns nil once the attempt has its locks, and would have the same result on the latest version.
func (t *Transaction) validateAttemptLocked(run *attempt) error {
	r := &t.readCommitted
	t.releaseUnusedValuesLocked(run.observed.Locks)
	if run.outcome.Error == nil && dependsOnIncrements(run.observed.Repetition) {
		if err := t.upgradeIncrementsLocked(); err != nil {
			return err
		}
	}
	if !run.isCoveredByLocks {
		if err := t.confirmLocked(); err != nil {
			return err
		}
		if t.getSequence() < r.minSequence && (run.hasHiddenInput || run.needsSerializable || t.hasOutdatedSchema() ||
			t.suspended.MayHaveChanged(r.pages, &t.base.pages, t.manager.database.PageChanges) && !mutation.IsEnabled(mutation.SkipStatementValidation)) {
			return t.repeatOnLatestLocked()
		}
	}
	if run.needsSerializable {
		return errNeedsSerializable
	}
	if err := t.waitForConflictingRowsLocked(run.conflictingRows); err != nil {
		return err
	}
	if r.attemptedValues = run.valueLocks; len(run.valueLocks) > 0 && r.statementGrantCount < 0 {
		r.statementGrantCount = t.manager.database.RowLocks.CountGrants(t.claims.owner)
	}
	return t.takeLocksLocked(run.observed.Locks, run.policy)
}

func dependsOnIncrements(repetition writer.Repetition) bool {
	return repetition != writer.RepeatIncrement && repetition != writer.RepeatInsertion
}

func (t *Transaction) logAttemptLocked(statement *query.Statement, run *attempt) error {
	r := &t.readCommitted
	if err := t.claims.protectRowids(); err != nil {
		return t.failLocked(err)
	}
	if run.observed.Repetition == writer.RepeatUnderLocks {
		run.observed.Rowids = append(t.claims.rowids.TakeLog(), r.sequenceValues...)
	}
	if err := t.reserveWriteSetBytes(); err != nil {
		return t.endLocked(err)
	}
	if err := t.appendToLog(statement, run.observed, run.areChangesSpooled); err != nil {
		return t.endLocked(err)
	}
	if t.hasWritten, t.schemaVersion, r.hasUnloggedChanges = t.hasWritten || run.isWrite, 0, false; t.isAttached() {
		t.recordTraitsLocked()
	}
	if r.unlockedParents = run.unlockedParents; t.hasLoggedLastRun {
		t.recordEntry(len(t.log.Observations)-1, run.duration)
	}
	return nil
}
