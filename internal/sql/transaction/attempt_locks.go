package transaction

import (
	"slices"

	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
)

const (
	// The locks of a transaction, at about lockBytes each in the lock table, the session and the log, may take this part of
	// the memory for requests.
	lockBytes, lockMemoryDivisor = 96, 4
	// A statement with more than largeLockCount locks makes maxLargeAttemptCount attempts before it locks its tables. Each can
	// meet new rows that others have already changed.
	largeLockCount, maxLargeAttemptCount = 1 << 14, 3
)

// getMaxLockCount returns the number of locks from which a transaction locks the tables that it writes, instead of their rows.
func (t *Transaction) getMaxLockCount() int {
	const minCount, maxCount = rowlock.MaxOwnerLockCount / 2, 1 << 26
	return int(min(max(t.manager.database.SessionMemory.LimitBytes()/lockMemoryDivisor/lockBytes, minCount), maxCount))
}

// needsTableLocks follows each attempt of a write that has changed rows.
func (t *Transaction) needsTableLocks() bool {
	r, s := &t.readCommitted, t.connection.Session
	lockCount := len(s.ChangedRows.Keys) + len(s.ChangedRows.Others)
	if lockCount > largeLockCount && s.StatementTraits()&session.TraitWrites != 0 {
		r.largeAttemptCount++
	}
	if r.largeAttemptCount == maxLargeAttemptCount+1 && r.statementGrantCount >= 0 { // Their waiters hold the table's lock.
		t.manager.database.RowLocks.ReleaseLaterGrants(t.claims.owner, r.statementGrantCount)
	}
	return !s.HasAllLocks() || r.lockCount+lockCount > t.getMaxLockCount() || r.largeAttemptCount > maxLargeAttemptCount
}

// describeAttemptLocked follows a successful run, and sets the locks that it needs and the way to repeat it.
// changesViolations says that it has added or resolved a violation of a deferred foreign key.
func (t *Transaction) describeAttemptLocked(run *attempt, changesViolations bool) {
	r, s, observed := &t.readCommitted, t.connection.Session, &run.observed
	observed.Counters, observed.Repetition = s.Counters(), writer.RepeatChanges
	if t.options.ReadOnly {
		return
	}
	rows := &s.ChangedRows
	changes, isComplete := s.ChangeLog().Bytes()
	isStateful := s.StatementTraits()&session.TraitStateful != 0
	if !r.statement.IsPostgres() && (s.StatementTraits()&session.TraitsWithEffects&^session.TraitWrites != 0 || !isComplete) {
		run.needsSerializable = true
		return
	}
	isRepeated := isStateful || changesViolations || !isComplete // Logged rows are applied without the checks that count violations.
	switch {
	case s.StatementTraits()&session.TraitChangesSchema != 0: // The locks of its rows would include those of the catalog.
		observed.Locks = slices.Clone(s.GetTableLocks())
	case t.needsTableLocks():
		isRepeated = !t.escalateLocks(observed) || isRepeated
	case !rows.IsEmpty():
		t.selectRowLocks(run, isRepeated || s.WritesPrivateTable())
	}
	if filledRows, fillsTable := s.GetFilledRows(); fillsTable && s.WritesPrivateTable() {
		changes, isRepeated = filledRows, false
		observed.Repetition, observed.FirstPrivateStorage = writer.RepeatUnderLocks, s.GetFirstPrivateStorage()
	} else if !isRepeated && s.WritesPrivateTable() { // Its rows matter only if it has read others, which may change.
		observed.Repetition = writer.RepeatUnderLocks
		if isRepeated = s.GetReads().Shape&sqlite.ShapeReadsOtherRows == 0; !isRepeated {
			observed.FirstPrivateStorage = s.GetFirstPrivateStorage()
		}
	}
	switch run.areChangesSpooled = !isRepeated && s.ChangeLog().IsSpooled(); {
	case isRepeated:
		observed.Repetition = writer.RepeatUnderLocks
	case run.areChangesSpooled:
		observed.Changes = changes
	case observed.Repetition != writer.RepeatIncrement:
		observed.Changes = slices.Clone(changes)
	}
	if observed.Repetition == writer.RepeatUnderLocks && s.GetReads().Shape&sqlite.ShapeReadsOtherRows != 0 && isComplete {
		observed.RowHash = s.ChangeLog().ContentHash | 1
	}
}

// escalateLocks makes observed lock its tables exclusively. It reports whether the locks also keep all foreign keys valid.
func (t *Transaction) escalateLocks(observed *writer.Observation) (coversForeignKeys bool) {
	s, parents := t.connection.Session, map[rowlock.Key]bool{}
	observed.Locks = slices.Clone(s.GetTableLocks())
	for _, request := range s.ChangedRows.Others {
		if table := (rowlock.Request{Key: request.Key, Mode: rowlock.ModeExclusive}); request.Mode == rowlock.ModeShared {
			parents[request.Key] = true
		} else if request.Mode == rowlock.ModeCommutative && !slices.Contains(observed.Locks, table) {
			observed.Locks = append(observed.Locks, rowlock.ListEscalatedRequests(request.Key)...)
		}
	}
	childLocks, err := s.ListChildTableLocks()
	observed.Locks = append(observed.Locks, childLocks...)
	if err != nil || !s.HasAllSharedLocks() || len(parents) > 0 && t.readCommitted.lockCount+len(parents) > t.getMaxLockCount()*3/2 {
		return false
	}
	for key := range parents {
		observed.Locks = append(observed.Locks, rowlock.Request{Key: key, Mode: rowlock.ModeShared})
	}
	return true
}

// selectRowLocks also recognizes the statements whose locks cover all that they have read.
func (t *Transaction) selectRowLocks(run *attempt, isRepeated bool) {
	const incrementShape = sqlite.ShapeDependsOnTarget | sqlite.ShapeAdds
	s, observed := t.connection.Session, &run.observed
	reads, rows, changeCount := s.GetReads(), &s.ChangedRows, s.ChangeLog().ChangeCount()
	rowMode, values := rowlock.ModeExclusive, []rowlock.Key(nil)
	switch readsOtherRows := reads.Shape&(sqlite.ShapeReadsOtherRows|sqlite.ShapeHasHiddenInput) != 0; {
	case changeCount == 0 || reads.ProgramCount == 0 || readsOtherRows:
	case reads.Shape&sqlite.ShapeDependsOnTarget == 0:
		if run.isCoveredByLocks = true; !t.sharesOtherRows(rows.Others) && !isRepeated {
			observed.Repetition = writer.RepeatInsertion
		}
	case reads.Shape == incrementShape && reads.ProgramCount == 1 && changeCount == 1 && len(rows.Keys) == 1 && len(rows.Others) == 1 &&
		len(t.readCommitted.sequenceValues) == 0 && !isRepeated:
		run.isCoveredByLocks, observed.Repetition = true, writer.RepeatIncrement
		rowMode, values = rowlock.ModeCommutative, s.GetFirstRowValues()
	default: // Only a confirmed leader may reveal a row.
		run.isCoveredByLocks = reads.Shape&sqlite.ShapeHasLoop == 0 && reads.ProgramCount == 1 && t.connection.digester.RowCount() == 0
	}
	observed.Locks = make([]rowlock.Request, 0, len(rows.Keys)+len(values)+len(rows.Others))
	for _, key := range rows.Keys { // upgradeIncrementsLocked expects the row of an increment first.
		observed.Locks = append(observed.Locks, rowlock.Request{Key: key, Mode: rowMode})
	}
	for _, key := range values { // The row must keep the key by which the commit finds it.
		observed.Locks = append(observed.Locks, rowlock.Request{Key: key, Mode: rowlock.ModeShared})
	}
	if observed.Locks = append(observed.Locks, rows.Others...); run.isWrite {
		run.valueLocks = observed.Locks[len(observed.Locks)-len(rows.Others):]
	}
}
