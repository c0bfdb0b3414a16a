package clientsession

import (
	"context"
	"slices"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// maxLockCallCount bounds the runs of one statement, which needs one for each call of an advisory lock function.
const maxLockCallCount = 1000

var (
	errLockTimeout      = query.NewSQLError(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")
	errTooManyLockCalls = query.NewSQLError(sqlstate.ProgramLimitExceeded, "the statement calls advisory lock functions more than %d times", maxLockCallCount).
				WithHint("The keys must not come from a volatile function such as random() or nextval().")
	errLateLockCall = query.NewSQLError(sqlstate.FeatureNotSupported, "a first call of an advisory lock function after a query has returned rows is not supported")
)

// NeedsLockAnswer reports whether a statement has failed only because it must run through Session.Run.
func NeedsLockAnswer(outcome query.Outcome) bool {
	return outcome.Error != nil && outcome.Effects != nil && outcome.Effects.LockRequest != nil
}

// lockCallRun is a statement that calls advisory lock functions. Locks are taken before the run that needs them, and
// released only after the last run, so that a function which locks, writes and unlocks has its lock while it writes.
type lockCallRun struct {
	session   *Session
	statement query.Statement
	// isNew has an element for each of statement.LockAnswers: whether that call has added to the session's locks.
	isNew []bool
}

// answerLockCalls repeats statement, whose first run has had outcome, until all its calls have answers. It withholds the
// rows of each run until that has ended.
func (s *Session) answerLockCalls(ctx context.Context, statement *query.Statement, outcome query.Outcome, rows RowWriter) (_ query.Outcome, err error) {
	run, results := lockCallRun{session: s, statement: *statement}, withheldRows{}
	for NeedsLockAnswer(outcome) {
		if err = run.addAnswer(ctx, *outcome.Effects.LockRequest); err != nil {
			run.finishCalls(outcome)
			return query.Outcome{}, err
		}
		results = withheldRows{}
		outcome, err = s.sendStatement(ctx, &run.statement, &results, true)
	}
	run.finishCalls(outcome)
	if err == nil && rows != nil {
		err = results.deliverRows(rows)
	}
	return outcome, err
}

func (r *lockCallRun) getLock(call query.LockCall) service.AdvisoryLock {
	return service.AdvisoryLock{Database: r.statement.Settings.Database, Key: call.Key, IsPair: call.IsPair, IsShared: call.IsShared}
}

func (r *lockCallRun) addAnswer(ctx context.Context, call query.LockCall) (err error) {
	if len(r.isNew) == maxLockCallCount {
		return errTooManyLockCalls
	}
	s, answer := r.session, query.LockAnswer{LockCall: call}
	before := s.locks.counts[r.getLock(call)]
	if call.Action == query.LockWait || call.Action == query.LockTry {
		answer.HasSucceeded, err = r.acquireLock(ctx, call)
	} else {
		answer.HasSucceeded = before.sessionCount > 0 && r.countRemainingHolds(call, before.sessionCount) > 0
	}
	if err == nil {
		r.statement.LockAnswers, r.isNew = append(slices.Clip(r.statement.LockAnswers), answer), append(r.isNew, s.locks.counts[r.getLock(call)] != before)
	}
	return err
}

// countRemainingHolds returns what the releases that have been answered will leave of sessionCount for the lock of call.
func (r *lockCallRun) countRemainingHolds(call query.LockCall, sessionCount int) int {
	laterCount := 0
	for _, answer := range slices.Backward(r.statement.LockAnswers) {
		switch isSameLock := r.getLock(answer.LockCall) == r.getLock(call) && answer.HasSucceeded && !answer.EndsWithTransaction; {
		case answer.Action == query.LockReleaseAll:
			return laterCount
		case isSameLock && answer.Action == query.LockRelease:
			sessionCount, laterCount = sessionCount-1, laterCount-1
		case isSameLock:
			laterCount++
		}
	}
	return sessionCount
}

// acquireLock applies the lock timeout only to the wait for another holder, not to the commit of the grant.
func (r *lockCallRun) acquireLock(ctx context.Context, call query.LockCall) (isGranted bool, err error) {
	s, lock, timeout := r.session, r.getLock(call), r.statement.LockTimeout
	isGranted, err = s.acquireAdvisoryLock(ctx, lock, call.EndsWithTransaction, call.Action == query.LockWait && timeout <= 0)
	if isGranted || err != nil || call.Action == query.LockTry || timeout <= 0 {
		return isGranted, err
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if isGranted, err = s.acquireAdvisoryLock(waitContext, lock, call.EndsWithTransaction, true); err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		return false, errLockTimeout
	}
	return isGranted, err
}

// finishCalls takes the last run. It performs the releases of that run, and undoes the calls that only earlier runs have made.
func (r *lockCallRun) finishCalls(last query.Outcome) {
	s, answers := r.session, r.statement.LockAnswers
	isUsed := make([]bool, len(answers))
	if last.Effects != nil && (last.Error == nil || last.Error.Code != sqlstate.ReadOnlyTransaction) { // The adapter repeats that as a write.
		copy(isUsed, last.Effects.UsedLockAnswers)
	}
	keptCounts := map[service.AdvisoryLock]int{} // The holds that follow the last pg_advisory_unlock_all.
	releasesAll := false
	for index, answer := range answers {
		switch lock, isAcquisition := r.getLock(answer.LockCall), answer.Action == query.LockWait || answer.Action == query.LockTry; {
		case answer.Action == query.LockReleaseAll && isUsed[index]:
			clear(keptCounts)
			releasesAll = true
		case !answer.HasSucceeded || answer.Action == query.LockReleaseAll:
		case answer.EndsWithTransaction:
			if !isUsed[index] && r.isNew[index] && !r.usesLaterAnswer(index, isUsed) {
				s.releaseTransactionLock(lock)
			}
		case isAcquisition && isUsed[index]:
			keptCounts[lock]++
		case isAcquisition || isUsed[index]:
			s.releaseAdvisoryLock(lock)
			if !isAcquisition {
				keptCounts[lock]--
			}
		}
	}
	if releasesAll {
		s.lowerSessionCounts(keptCounts)
	}
}

// usesLaterAnswer reports whether the last run has taken the lock of the transaction at index by another function.
func (r *lockCallRun) usesLaterAnswer(index int, isUsed []bool) bool {
	answers := r.statement.LockAnswers
	for later := index + 1; later < len(answers); later++ {
		if isUsed[later] && answers[later].EndsWithTransaction && r.getLock(answers[later].LockCall) == r.getLock(answers[index].LockCall) {
			return true
		}
	}
	return false
}

// withheldRows is a RowWriter that keeps a result.
type withheldRows struct {
	columns    []query.Column
	hasColumns bool
	encoded    []byte
}

func (w *withheldRows) BeginRows(columns []query.Column) error {
	w.columns, w.hasColumns = slices.Clone(columns), true
	return nil
}

func (w *withheldRows) WriteRow(row []query.Value) error {
	if w.encoded = appendBufferedRow(w.encoded, row); len(w.encoded) > query.MaxWriteResultBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the result of a statement that calls advisory lock functions exceeds %d bytes", query.MaxWriteResultBytes)
	}
	return nil
}

func (w *withheldRows) deliverRows(rows RowWriter) (err error) {
	if w.hasColumns {
		err = rows.BeginRows(w.columns)
	}
	for row := []query.Value(nil); len(w.encoded) > 0 && err == nil; {
		row, w.encoded = cutBufferedRow(row, w.encoded)
		err = rows.WriteRow(row)
	}
	return err
}
