package router

import (
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

var errResumedTooLate = query.NewError(query.ClassConflict,
	"the transaction was rolled back, because its node had no contact with a leader for too long; run it again")

// mayHaveLostRowidsLocked reports whether a leader may have released the keys that the transaction has generated.
// The idle timeout does not cover a pause during a call.
func (t *resumingTransaction) mayHaveLostRowidsLocked() bool {
	return timeutil.ReadMonotonicClock()-t.answeredCallTime > t.router.Machine.Transactions.GetResumptionTimeout() &&
		t.router.contacts.hasGapSince(t.answeredCallTime)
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
