package router

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

var errResumedTooLate = query.NewError(query.ClassConflict,
	"the transaction was rolled back, because its node was cut off from the leader, or one statement outlasted a leader change, for too long; run it again")

// mayHaveLostRowidsLocked reports whether a leader may have released the keys that the transaction has generated.
// The idle timeout does not cover a pause during a call.
func (t *resumingTransaction) mayHaveLostRowidsLocked() bool {
	return timeutil.ReadMonotonicClock()-t.answeredCallTime > t.router.Machine.Transactions.GetResumptionTimeout() &&
		t.router.contacts.hasGapSince(t.answeredCallTime)
}

// watchMissedTerms calls requestCompletion once a statement has outlasted a leader change by half of
// maxMissedTermAge, so that its transaction can still resume. The caller must call stop.
func (r *Router) watchMissedTerms(requestCompletion func()) (stop func()) {
	const pollInterval = 5 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	startTime := timeutil.ReadMonotonicClock()
	timer := time.AfterFunc(maxMissedTermAge/2, func() {
		for !r.contacts.hasTermBetween(startTime, timeutil.ReadMonotonicClock()-maxMissedTermAge/2) {
			if !timeutil.Sleep(ctx, pollInterval) {
				return
			}
		}
		requestCompletion()
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// scheduleIdleCheckLocked rolls back a holder of row locks at its idle timeout. The timer of a leader restarts
// with each resumption.
func (t *resumingTransaction) scheduleIdleCheckLocked() {
	remaining := t.lastCallTime + t.router.Machine.Transactions.GetIdleTimeout() - timeutil.ReadMonotonicClock()
	if t.idleTimer != nil {
		t.idleTimer.Reset(remaining + time.Millisecond)
		return
	}
	t.idleTimer = time.AfterFunc(remaining+time.Millisecond, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.checkIdleTimeoutLocked(); t.stopLockWatch != nil {
			t.scheduleIdleCheckLocked()
		}
	})
}
