package router

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
)

func TestTransactionThatMissedATermLongAgoMayHaveLostItsRowids(t *testing.T) {
	r := newRouterWithoutConsensus(t)
	synctest.Test(t, func(t *testing.T) {
		now := timeutil.ReadMonotonicClock() // It is negative in the bubble.
		r.contacts.lastContactTime, r.contacts.gapEndTime = now, now
		r.contacts.recordTerm(1)
		keepContact := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				r.ObserveCommit(1)
			}
		}
		keepContact(1)
		open := newResumingTransaction(r, service.TransactionOptions{}, &lockHolder{})
		keepContact(100)
		if r.contacts.recordTerm(2); open.mayHaveLostRowidsLocked() {
			t.Error("a long call cannot resume right after a leader change")
		}
		keepContact(80)
		if r.contacts.recordTerm(3); !open.mayHaveLostRowidsLocked() {
			t.Error("the transaction may resume after the leader of term 2 has released its rowids")
		}
	})
}
