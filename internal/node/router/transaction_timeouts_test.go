package router

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/node/statemachine"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqltest"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// lockHolder is a transaction on a leader that never applies its own idle timeout.
type lockHolder struct {
	service.ResumableTransaction
	describe     func() error
	isRolledBack atomic.Bool
}

func (h *lockHolder) Describe(context.Context, *query.Statement) (*query.Description, error) {
	return nil, h.describe()
}
func (h *lockHolder) GetLockContext() context.Context { return context.Background() }
func (h *lockHolder) HasWritten() bool                { return true }
func (h *lockHolder) ExportLog() string               { return "log" }
func (h *lockHolder) Suspend()                        {}
func (h *lockHolder) Rollback()                       { h.isRolledBack.Store(true) }

func newRouterWithoutConsensus(t *testing.T) *Router {
	leader := sqltest.OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{}), sqltest.Options{})
	return New(Config{Machine: &statemachine.Machine{Transactions: leader.Manager}})
}

func TestOriginRollsBackAnIdleHolderOfRowLocks(t *testing.T) {
	r := newRouterWithoutConsensus(t)
	synctest.Test(t, func(t *testing.T) {
		holder := &lockHolder{describe: func() error { return nil }}
		open := newResumingTransaction(r, service.TransactionOptions{}, holder)
		for range 2 {
			_, err := open.Describe(t.Context(), &query.Statement{SQL: ""})
			require.NoError(t, err)
			if time.Sleep(59 * time.Second); holder.isRolledBack.Load() {
				t.Fatal("the transaction was rolled back before its idle timeout")
			}
		}
		if time.Sleep(2 * time.Second); !holder.isRolledBack.Load() {
			t.Error("the transaction is open after its idle timeout")
		}
	})
}

func TestResumptionIsRefusedAfterALongLossOfContact(t *testing.T) {
	r := newRouterWithoutConsensus(t)
	synctest.Test(t, func(t *testing.T) {
		now := timeutil.ReadMonotonicClock() // It is negative in the bubble.
		r.contacts.lastContactTime, r.contacts.gapEndTime = now, now
		holder := &lockHolder{}
		open := newResumingTransaction(r, service.TransactionOptions{}, holder)
		holder.describe = func() error {
			for range 100 {
				time.Sleep(time.Second)
				r.ObserveCommit(1)
			}
			if open.mayHaveLostRowidsLocked() {
				t.Error("a long call on a node with a leader prevents a resumption")
			}
			time.Sleep(80 * time.Second) // The process is paused.
			r.ObserveCommit(1)
			return errNoLeader
		}
		if _, err := open.Describe(t.Context(), &query.Statement{SQL: ""}); !errors.Is(err, errResumedTooLate) {
			t.Errorf("error = %v, expected %v", err, errResumedTooLate)
		}
	})
}
