package transaction

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"quorate/internal/platform/mutation"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// maxSkipCount bounds the attempts of SKIP LOCKED that find their rows locked only afterwards. The next one waits.
const maxSkipCount = 64

var errLocksLost = query.NewError(query.ClassConflict,
	"could not serialize access: the transaction lost its locks when the leader or the connection to it changed, and others may have taken them")

// tryLocksLocked takes all of requests if that needs no wait.
func (t *Transaction) tryLocksLocked(requests []rowlock.Request) (_ rowlock.Grant, isGranted bool, _ error) {
	if err := t.claims.startHolding(); err != nil {
		return rowlock.Grant{}, false, t.endLocked(err)
	}
	return t.manager.database.RowLocks.TryAcquire(t.claims.owner, requests)
}

// tableLocker is the session.RowLocker of a schema change at read committed. It stops the statement at a table that is
// locked or has changed, so that the long part of the statement runs once.
type tableLocker struct{ transaction *Transaction }

// TracksQuery implements session.RowLocker.
func (tableLocker) TracksQuery(uint64) bool { return false }

// LockRows implements session.RowLocker.
func (l tableLocker) LockRows(request session.LockRequest) error {
	t := l.transaction
	if !request.IsTable {
		return nil
	}
	if err := t.claims.startHolding(); err != nil {
		return err
	}
	requests := make([]rowlock.Request, len(request.Keys))
	for index, key := range request.Keys {
		requests[index] = rowlock.Request{Key: key, Mode: request.Mode}
	}
	grant, isGranted, err := t.manager.database.RowLocks.TryAcquire(t.claims.owner, requests)
	if err == nil && (!isGranted || t.getSequence() <= grant.OutdatedSequence) {
		return errMustWait
	}
	return err
}

// prepareTableLocksLocked precedes a statement that uses a tableLocker.
func (t *Transaction) prepareTableLocksLocked() error {
	if err := t.upgradeIncrementsLocked(); err != nil && !errors.Is(err, errRepeat) {
		return err
	}
	t.readCommitted.tableGrantCount = t.manager.database.RowLocks.CountGrants(t.claims.owner)
	return nil
}

// waitForTablesLocked follows errMustWait, and returns errRepeat once it has all of requests. It first releases the tables
// that the statement has locked so far. They then belong to one request, which yields them instead of causing a deadlock.
func (t *Transaction) waitForTablesLocked(requests []rowlock.Request, policy session.WaitPolicy) error {
	t.manager.database.RowLocks.ReleaseLaterGrants(t.claims.owner, t.readCommitted.tableGrantCount)
	return cmp.Or(t.takeLocksLocked(requests, policy), errRepeat)
}

// takeLocksLocked returns errRepeat if the locked keys may have changed since the transaction's version.
func (t *Transaction) takeLocksLocked(requests []rowlock.Request, policy session.WaitPolicy) error {
	if len(requests) == 0 || mutation.IsEnabled(mutation.SkipRowLocks) {
		return nil
	}
	grant, isGranted, err := t.tryLocksLocked(requests)
	switch r := &t.readCommitted; {
	case err != nil:
		return err
	case isGranted:
	case policy == session.PolicyNoWait && !t.manager.database.RowLocks.IsPaused():
		return rowlock.ErrNoWait
	case policy == session.PolicySkipLocked && r.skipCount < maxSkipCount:
		r.skipCount++
		return errRepeat
	default:
		if policy == session.PolicyNoWait { // It waits only for the holders under the previous leader to return.
			requests = nil
		}
		if grant, err = t.waitForRequestsLocked(requests); err != nil {
			return err
		}
	}
	return t.followGrantLocked(grant)
}

// releaseUnusedValuesLocked releases the unique values that an earlier attempt has locked and that are not in needed. An insert
// that has waited for a value may now update or skip the row with that value, whose holder may need the value for FOR UPDATE.
func (t *Transaction) releaseUnusedValuesLocked(needed []rowlock.Request) {
	r := &t.readCommitted
	if len(r.attemptedValues) == 0 {
		return
	}
	unusedKeys := map[rowlock.Key]bool{}
	for _, request := range r.attemptedValues {
		unusedKeys[request.Key] = true
	}
	for _, request := range needed {
		delete(unusedKeys, request.Key)
	}
	t.manager.database.RowLocks.ReleaseUnusedGrants(t.claims.owner, r.statementGrantCount, slices.Collect(maps.Keys(unusedKeys)))
}

// waitForConflictingRowsLocked is takeLocksLocked for Session.GetConflictingRows, but keeps none of their locks.
func (t *Transaction) waitForConflictingRowsLocked(requests []rowlock.Request) error {
	if len(requests) == 0 {
		return nil
	}
	locks, owner := t.manager.database.RowLocks, t.claims.owner
	grantCount := locks.CountGrants(owner)
	// After a wait the tables stay locked. A request that has overtaken a queue at a deadlock would otherwise do so in each attempt.
	tables := slices.DeleteFunc(slices.Clone(requests), func(request rowlock.Request) bool { return request.Mode != rowlock.ModeCommutative })
	if err := t.takeLocksLocked(tables, session.PolicyWait); err != nil {
		return err
	}
	err := t.takeLocksLocked(requests, session.PolicyWait)
	if t.endReason == nil {
		locks.ReleaseLaterGrants(owner, grantCount)
	}
	return err
}

// isIncrementedRow reports whether requests belong to an increment, which lists its row first and its table last, and index is that of the row.
func isIncrementedRow(requests []rowlock.Request, index int) bool {
	row, table := requests[0], requests[len(requests)-1]
	return index == 0 && row != table && row.Mode == rowlock.ModeCommutative && table.Mode == rowlock.ModeCommutative && row.Key&rowlock.TableMask == table.Key&rowlock.TableMask
}

// waitForRequestsLocked takes the locks of tables first. A short transaction retains no connection and no changed page.
func (t *Transaction) waitForRequestsLocked(requests []rowlock.Request) (total rowlock.Grant, _ error) {
	if t.undoAttemptLocked(); !t.readCommitted.isSubscribed && !t.readCommitted.usesWriteSet {
		t.discardCopyLocked()
	}
	t.disconnectLocked()
	total.HasWaited = true
	for step, mode := range [...]rowlock.Mode{rowlock.ModeCommutative, rowlock.ModeCommutative, rowlock.ModeExclusive, rowlock.ModeShared} {
		var keys []rowlock.Key
		for index, request := range requests {
			if request.Mode == mode && (step == 1) == isIncrementedRow(requests, index) {
				keys = append(keys, request.Key)
			}
		}
		grant, err := t.manager.database.LockRows(t.claims.ctx, t.claims.owner, keys, mode)
		if r := &t.readCommitted; errors.Is(err, rowlock.ErrDeadlock) && len(r.savepoints) > 0 && r.statement != nil && r.statement.IsPostgres() {
			return total, err // The client's session rolls back to the savepoint, which releases the later locks.
		} else if err != nil {
			return total, t.failLocked(err)
		}
		total.OutdatedSequence = max(total.OutdatedSequence, grant.OutdatedSequence)
	}
	return total, nil
}

// followGrantLocked moves the transaction to a version that has the last changes to newly locked keys, and all writes of
// the holders that it has waited for. It returns errRepeat if that needs another version.
func (t *Transaction) followGrantLocked(grant rowlock.Grant) error {
	if err := t.checkEpochLocked(); err != nil || !grant.HasWaited && t.getSequence() > grant.OutdatedSequence {
		return err
	}
	if err := t.claims.waitForVersionAfter(grant.OutdatedSequence); err != nil {
		return t.endLocked(err)
	}
	return t.repeatOnLatestLocked()
}

// upgradeIncrementsLocked locks the rows of the pending increments exclusively. From then on they count as having run,
// so an update that serves as a mutex guards everything that depends on other data. It may return errRepeat.
func (t *Transaction) upgradeIncrementsLocked() error {
	r := &t.readCommitted
	if len(r.pendingIncrements) == 0 {
		return nil
	}
	requests := make([]rowlock.Request, len(r.pendingIncrements))
	for position, index := range r.pendingIncrements {
		requests[position] = rowlock.Request{Key: t.log.Observations[index].Locks[0].Key, Mode: rowlock.ModeExclusive}
	}
	grant, isGranted, err := t.tryLocksLocked(requests)
	if err == nil && !isGranted {
		t.manager.database.RowLocks.ReleaseShares(t.claims.owner, t.listIncrementShares())
		for index := 0; index < len(requests) && err == nil; index++ { // This is the order in which PostgreSQL would have waited.
			var next rowlock.Grant
			next, err = t.waitForRequestsLocked(requests[index : index+1])
			grant = rowlock.Grant{HasWaited: true, OutdatedSequence: max(grant.OutdatedSequence, next.OutdatedSequence)}
		}
	}
	if err != nil { // The increments have no lock any more, but their statements have succeeded.
		if t.endReason == nil {
			_ = t.endLocked(errStatementEndedTransaction)
		}
		return err
	}
	r.pendingIncrements, r.hasUnloggedUpgrade = r.pendingIncrements[:0], true
	err = t.followGrantLocked(grant)
	r.hasUnlockedRows = false // The rows are unchanged, or the copy has been discarded or has received the changes.
	return err
}

// sharesOtherRows reports whether increments are pending, and requests share a row that is none of theirs. If an increment
// serves as a mutex, two transactions must not hold such a share, because each may need that row exclusively later.
func (t *Transaction) sharesOtherRows(requests []rowlock.Request) bool {
	pending := t.readCommitted.pendingIncrements
	return len(pending) > 0 && slices.ContainsFunc(requests, func(request rowlock.Request) bool {
		return request.Mode == rowlock.ModeShared && !slices.ContainsFunc(pending, func(index int) bool { return slices.Contains(t.log.Observations[index].Locks, request) })
	})
}

// listIncrementShares returns the shared locks that only the pending increments need. If a waiting transaction kept
// them, two that have incremented one row would wait for each other.
func (t *Transaction) listIncrementShares() (keys []rowlock.Key) {
	neededKeys := map[rowlock.Key]bool{}
	for index := range t.log.Observations {
		if observed := &t.log.Observations[index]; observed.Repetition != writer.RepeatIncrement && !observed.IsOmitted {
			for _, request := range observed.Locks {
				neededKeys[request.Key] = true
			}
		}
	}
	for _, index := range t.readCommitted.pendingIncrements {
		locks := t.log.Observations[index].Locks
		for _, request := range locks[:len(locks)-1] { // The last is that of the table.
			if !neededKeys[request.Key] {
				keys = append(keys, request.Key)
			}
		}
	}
	return keys
}

// importEntries derives the state at read committed from an imported log.
func (t *Transaction) importEntries() {
	r := &t.readCommitted
	for index := 0; index < len(t.log.Observations) && r.isActive; index++ {
		observed := &t.log.Observations[index]
		if dependsOnIncrements(observed.Repetition) {
			r.pendingIncrements = r.pendingIncrements[:0]
		}
		switch observed.Repetition {
		case writer.RepeatStatement:
			t.deactivateReadCommitted()
		case writer.RepeatSavepoint:
			t.applySavepointCommand(index, &t.log.Request.Statements[index])
		default:
			t.recordEntry(index, 0)
		}
	}
}

// restoreLocksLocked takes the locks in an imported log. It fails unless nobody can have used their keys meanwhile:
// either this leader has kept them, or the leader of the log held them to its end, and this one directly follows it and
// has not granted or changed them.
func (t *Transaction) restoreLocksLocked(origin logOrigin, areKept bool) error {
	r, locks := &t.readCommitted, t.manager.database.RowLocks
	savepoints := r.savepoints
	isInherited := r.epoch != nil && origin.leadershipID == r.epoch.previousLeadershipID && !slices.Contains(r.epoch.previousLostHolders, getHolderID(t.id))
	for index := range t.log.Observations {
		observed := &t.log.Observations[index]
		if len(savepoints) > 0 && savepoints[0].logIndex == index {
			savepoints[0].grantCount, savepoints = locks.CountGrants(t.claims.owner), savepoints[1:]
		}
		if len(observed.Locks) == 0 || observed.IsOmitted {
			continue
		}
		if !areKept && !isInherited {
			return errLocksLost
		}
		requests := observed.Locks
		switch tableLock := requests[len(requests)-1]; {
		case observed.Repetition != writer.RepeatIncrement:
		case slices.Contains(r.pendingIncrements, index):
			// It may have been waiting for an exclusive holder, which must get its lock back. Nothing depends on the row yet.
			requests = []rowlock.Request{tableLock}
		default:
			requests = []rowlock.Request{{Key: requests[0].Key, Mode: rowlock.ModeExclusive}, tableLock}
		}
		grant, isGranted, err := t.tryLocksLocked(requests)
		if err != nil || !isGranted || !areKept && grant.OutdatedSequence >= r.epoch.startSequence {
			return cmp.Or(err, error(errLocksLost))
		}
	}
	return nil
}

// explainDeadlock gives a deadlock PostgreSQL's code, which release 0.5.0 could not decode in the database quorate.
func explainDeadlock(err error, statement *query.Statement) error {
	const codeDeadlockDetected = "40P01"
	if !errors.Is(err, rowlock.ErrDeadlock) || !statement.IsPostgres() {
		return err
	}
	explained := *rowlock.ErrDeadlock
	explained.Code = codeDeadlockDetected
	return &explained
}
