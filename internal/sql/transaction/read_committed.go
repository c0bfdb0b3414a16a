package transaction

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/platform/mutation"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// Beyond these limits a transaction continues as a serializable one, which keeps no rows and needs no locks.
const (
	maxChangeBytes = 16 << 20
	maxLockCount   = rowlock.MaxOwnerLockCount / 2
)

var (
	// errRepeat asks for another attempt at the statement, after any wait.
	errRepeat = errors.New("the statement must run again")
	// errNeedsSerializable says that the effect of a statement is not a list of changed rows.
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
	savepoints         []savepoint
	changeBytes        int
	lockCount          int

	// The remaining fields belong to the running statement. It must see the version with minSequence.
	minSequence uint64
	skipCount   int
	results     bufferedResults
	pages       []uint32
	// sequenceValues holds what the last successful attempt has drawn. A repetition reuses it, and so leaves no gap.
	sequenceValues rowid.Log
}

// attempt is what one run of a statement has done to the private copy.
type attempt struct {
	outcome  query.Outcome
	observed writer.Observation
	policy   session.WaitPolicy
	// isFinal marks a failure that does not depend on the version.
	isFinal bool
	// isWrite is also set if no row has changed.
	isWrite bool
	// isCoveredByLocks says that the result depends on nothing but the keys in observed.Locks.
	isCoveredByLocks bool
	hasHiddenInput   bool
	conflictingRows  []rowlock.Request
	// needsSerializable is the reason for errNeedsSerializable, unless it is due to an outdated version.
	needsSerializable bool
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
	if t.options.ReadOnly {
		return nil
	}
	if r.epoch = t.manager.epoch.Load(); r.epoch.hasEnded() {
		return writer.ErrStopped
	}
	t.log.Epoch = r.epoch.Epoch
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
	r.minSequence, r.skipCount = t.manager.database.Store.Sequence(), 0
	defer r.results.reset(nil, nil)
	if err := t.checkEpochLocked(); err != nil {
		return err
	}
	switch {
	case isSavepointCommand(statement, &analysis):
		return t.runSavepointCommandLocked(statement, &analysis, results)
	case analysis.ChangesSchema && !t.options.ReadOnly:
		return errNeedsSerializable
	case !analysis.MayWrite:
		if err := t.confirmLocked(); err != nil {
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
	if err := t.selectLatestVersionLocked(); err != nil {
		return t.endLocked(err)
	}
	return nil
}

// repeatOnLatestLocked is moveToLatestLocked, but returns errRepeat after success.
func (t *Transaction) repeatOnLatestLocked() error {
	if err := t.moveToLatestLocked(); err != nil {
		return err
	}
	return errRepeat
}

// prepareCopyLocked attaches the private copy in a state to which the connection can roll back.
func (t *Transaction) prepareCopyLocked() error {
	isOutdated := t.base.version.Sequence() < t.readCommitted.minSequence
	if isOutdated && (t.suspended.IsEmpty() || len(t.log.Observations) == 0 || t.base.schemaVersion != t.manager.database.Catalog().SchemaVersion()) {
		if err := t.moveToLatestLocked(); err != nil {
			return err
		}
	}
	isReplayed := t.suspended.IsEmpty() && len(t.log.Observations) > 0
	if err := t.connectLocked(); err != nil || !isReplayed {
		return err
	}
	if err := t.connection.Suspend(&t.suspended); err != nil {
		return t.endLocked(err)
	}
	return t.connectLocked()
}

func (t *Transaction) attemptStatementLocked(statement *query.Statement, results query.ResultWriter) error {
	if err := t.prepareCopyLocked(); err != nil {
		return err
	}
	r := &t.readCommitted
	run, err := t.executeAttemptLocked(statement, results)
	t.disconnectLocked()
	if r.results.hasDeliveredRows && r.hasUnloggedUpgrade && t.endReason == nil {
		err = cmp.Or(t.logAttemptLocked(statement, &attempt{observed: writer.Observation{Repetition: writer.RepeatChanges}}), err)
	}
	if err == nil && !r.results.hasDeliveredRows && !run.isFinal {
		if err = t.validateAttemptLocked(&run); err == nil && run.outcome.Error == nil && (run.isWrite || len(run.observed.Locks) > 0 || r.hasUnloggedUpgrade) {
			err = t.logAttemptLocked(statement, &run)
		}
		if err != nil && run.isWrite {
			t.discardCopyLocked()
		}
	}
	t.claims.rowids.TakeLog()
	if errors.Is(err, errResultOutdated) {
		if err = t.upgradeIncrementsLocked(); err == nil || errors.Is(err, errRepeat) {
			if err = t.confirmLocked(); err == nil {
				err = t.repeatOnLatestLocked()
			}
		}
	}
	if err == nil {
		err = r.results.flush()
	}
	if err != nil {
		return err
	}
	return results.EndStatement(run.outcome)
}

// executeAttemptLocked runs statement, and detaches the private copy. That keeps the changes of a successful write.
func (t *Transaction) executeAttemptLocked(statement *query.Statement, results query.ResultWriter) (run attempt, err error) {
	r, connection, s := &t.readCommitted, t.connection, t.connection.Session
	// Most statements are not logged, so only a random ordinal gives each its own random values.
	environment, counters := t.newEnvironment(statement), s.Counters()
	environment.Ordinal = 1<<62 | rand.IntN(1<<62)
	s.ClearChangedRows()
	s.Locker, s.IsLocked, s.RecordsValueKeys = nil, r.isLocked, true
	s.StartChangeLog(maxChangeBytes - r.changeBytes + 1)
	r.results.reset(t, results)
	connection.digester.StartStatement(&r.results, 0)
	s.StartTracking()
	run.outcome, err = s.Run(statement, &environment, &connection.digester)
	s.StopTracking()
	reads := s.GetReads()
	r.pages, run.hasHiddenInput = append(r.pages[:0], reads.Pages...), reads.Shape&sqlite.ShapeHasHiddenInput != 0
	if !t.options.ReportsLastInsertID {
		run.outcome.LastInsertID = 0
	}
	failure := run.outcome.Error
	if err != nil || failure != nil {
		wasInterrupted, hasEnded := s.WasInterrupted(), s.IsBroken() && (failure == nil || failure.Class != query.ClassCanceled) || !s.InTransaction() && !s.WasInterrupted()
		connection.SuspendWithoutNewChanges(&t.suspended, counters)
		switch {
		case failure != nil && failure.Class == query.ClassUnavailable:
			return run, t.endLocked(failure)
		case hasEnded:
			_ = t.endLocked(errStatementEndedTransaction)
		case err == nil && !wasInterrupted:
			return run, nil
		}
		run.isFinal = true
		r.results.discardRows()
		return run, err
	}
	r.sequenceValues = s.AppendSequenceValues(nil, statement)
	run.isWrite = s.StatementTraits()&session.TraitsWithEffects != 0
	connection.digester.HashOutcome(run.outcome)
	run.observed = writer.Observation{
		UnixMilliseconds: environment.UnixMilliseconds, Ordinal: environment.Ordinal, Digest: connection.digester.Digest(), LastInsertID: run.outcome.LastInsertID,
	}
	t.describeAttemptLocked(&run)
	if !run.isWrite || run.needsSerializable {
		connection.SuspendWithoutNewChanges(&t.suspended, counters)
		return run, nil
	}
	if err := connection.Suspend(&t.suspended); err != nil {
		return run, err
	}
	changes, isComplete := s.ChangeLog().Bytes() // A virtual table may write only when it is suspended.
	if run.needsSerializable = !isComplete; run.observed.Repetition != writer.RepeatIncrement {
		run.observed.Changes = slices.Clone(changes)
	}
	return run, nil
}

// describeAttemptLocked follows a successful run, and sets the locks that it needs and the way to repeat it.
func (t *Transaction) describeAttemptLocked(run *attempt) {
	const incrementShape = sqlite.ShapeDependsOnTarget | sqlite.ShapeAdds
	r, s := &t.readCommitted, t.connection.Session
	reads, rows, changeCount, observed := s.GetReads(), &s.ChangedRows, s.ChangeLog().ChangeCount(), &run.observed
	run.policy, observed.Counters, observed.Repetition = s.GetWaitPolicy(), s.Counters(), writer.RepeatChanges
	run.conflictingRows = slices.Clone(s.GetConflictingRows())
	run.needsSerializable = s.StatementTraits()&session.TraitsWithEffects&^session.TraitWrites != 0 || !s.CanSuspend() || !s.HasAllLocks() ||
		r.lockCount+len(rows.Keys)+len(rows.Others) > maxLockCount
	if run.needsSerializable || t.options.ReadOnly || rows.IsEmpty() {
		run.needsSerializable = run.needsSerializable && !t.options.ReadOnly
		return
	}
	rowMode, values := rowlock.ModeExclusive, []rowlock.Key(nil)
	switch readsOtherRows := reads.Shape&(sqlite.ShapeReadsOtherRows|sqlite.ShapeHasHiddenInput) != 0; {
	case changeCount == 0 || reads.ProgramCount == 0 || readsOtherRows:
	case reads.Shape&sqlite.ShapeDependsOnTarget == 0:
		if run.isCoveredByLocks = true; !t.sharesOtherRows(rows.Others) {
			observed.Repetition = writer.RepeatInsertion
		}
	case reads.Shape == incrementShape && reads.ProgramCount == 1 && changeCount == 1 && len(rows.Keys) == 1 && len(rows.Others) == 1 &&
		len(r.sequenceValues) == 0:
		run.isCoveredByLocks, observed.Repetition = true, writer.RepeatIncrement
		rowMode, values = rowlock.ModeCommutative, s.GetFirstRowValues()
	default:
		run.isCoveredByLocks = reads.Shape&sqlite.ShapeHasLoop == 0 && reads.ProgramCount == 1
	}
	observed.Locks = make([]rowlock.Request, 0, len(rows.Keys)+len(values)+len(rows.Others))
	for _, key := range rows.Keys { // upgradeIncrementsLocked expects the row of an increment first.
		observed.Locks = append(observed.Locks, rowlock.Request{Key: key, Mode: rowMode})
	}
	for _, key := range values { // The row must keep the key by which the commit finds it.
		observed.Locks = append(observed.Locks, rowlock.Request{Key: key, Mode: rowlock.ModeShared})
	}
	observed.Locks = append(observed.Locks, rows.Others...)
}

// validateAttemptLocked returns nil once the attempt has its locks, and would have the same result on the latest version.
func (t *Transaction) validateAttemptLocked(run *attempt) error {
	r := &t.readCommitted
	if run.outcome.Error == nil && dependsOnIncrements(run.observed.Repetition) {
		if err := t.upgradeIncrementsLocked(); err != nil {
			return err
		}
	}
	if !run.isCoveredByLocks {
		if err := t.confirmLocked(); err != nil {
			return err
		}
		if t.base.version.Sequence() < r.minSequence && (run.hasHiddenInput || run.needsSerializable || t.base.schemaVersion != t.manager.database.Catalog().SchemaVersion() ||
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
	if err := t.appendToLog(statement, run.observed); err != nil {
		return t.endLocked(err)
	}
	t.hasWritten = t.hasWritten || run.isWrite
	r.recordEntry(len(t.log.Observations)-1, &run.observed)
	return nil
}

// recordEntry follows the addition to the log of a statement that is no savepoint command.
func (r *readCommitted) recordEntry(index int, observed *writer.Observation) {
	r.changeBytes, r.lockCount = min(r.changeBytes+len(observed.Changes), maxChangeBytes), r.lockCount+len(observed.Locks)
	r.hasUnloggedUpgrade = r.hasUnloggedUpgrade && !dependsOnIncrements(observed.Repetition)
	if observed.Repetition == writer.RepeatIncrement {
		r.pendingIncrements = append(r.pendingIncrements, index)
	}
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
