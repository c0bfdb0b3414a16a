package pgwire

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

var errLockTimeout = query.NewSQLError(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")

// executeLockCall runs a call of an advisory lock function.
func (c *connection) executeLockCall(run *execution) error {
	call := run.Postgres.Lock
	if c.session.LockHolder == nil {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "advisory locks are not supported by this server")
	}
	// The earlier statements must run under the locks that the session had then.
	if err := cmp.Or(c.runQueueInteractively(), c.authorizeUser(false)); err != nil {
		return err
	}
	result := query.NewText("")
	if call.ArgumentCount == 0 {
		c.session.ReleaseSessionLocks()
		return c.appendSessionRows(run, []query.Value{result})
	}
	var arguments query.Collector
	if err := c.admitStatement(run); err != nil {
		return err
	}
	outcome, err := c.runForAdapter(run, &arguments)
	if err != nil {
		return removePosition(err)
	}
	_ = arguments.EndStatement(outcome) // It cannot fail.
	rows := arguments.Results[0].Rows
	if len(rows) != 1 {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "the arguments of an advisory lock function must not return a set")
	}
	if slices.ContainsFunc(rows[0], func(key query.Value) bool { return key.Kind() == query.KindNull }) {
		return c.appendSessionRows(run, []query.Value{{}})
	}
	lock := service.AdvisoryLock{Database: run.settings.GetStatementSettings().Database, Key: rows[0][0].Integer(), IsShared: call.IsShared}
	if lock.IsPair = call.ArgumentCount == 2; lock.IsPair {
		lock.Key = lock.Key<<32 | int64(uint32(rows[0][1].Integer()))
	}
	hasSucceeded, err := c.applyLockCall(call, lock)
	if err != nil {
		return err
	}
	if call.Column.TypeOID == uint32(datatype.Bool) {
		result = types.NewBool(hasSucceeded)
	}
	return c.appendSessionRows(run, []query.Value{result})
}

func (c *connection) applyLockCall(call *command.LockCall, lock service.AdvisoryLock) (hasSucceeded bool, err error) {
	if call.IsUnlock {
		if hasSucceeded = c.session.ReleaseAdvisoryLock(lock); !hasSucceeded {
			c.appendWarning("01000", "you don't own a lock of type "+map[bool]string{false: "ExclusiveLock", true: "ShareLock"}[lock.IsShared])
		}
		return hasSucceeded, nil
	}
	defer c.startStatementTimer()()
	ctx := c.ctx
	if timeout := c.settings.Current.LockTimeout; timeout > 0 && !call.IsTry {
		// The timeout covers only the wait for another holder, not the commit of the grant.
		if hasSucceeded, err = c.session.AcquireAdvisoryLock(ctx, lock, call.EndsWithTransaction, false); hasSucceeded || err != nil {
			return hasSucceeded, err
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	hasSucceeded, err = c.session.AcquireAdvisoryLock(ctx, lock, call.EndsWithTransaction, !call.IsTry)
	if err != nil && ctx.Err() != nil && c.ctx.Err() == nil {
		return false, errLockTimeout
	}
	return hasSucceeded, err
}

// reportLockLoss ends the connection, which is how a client of PostgreSQL learns that its locks are gone. It may be
// called from any goroutine.
func (c *connection) reportLockLoss() {
	c.hasLostLocks.Store(true)
	c.cancelRequest()
	c.interruptWait()
}

func newLockLossError() error {
	return sqlstate.NewFatal(sqlstate.AdminShutdown, "terminating connection because it has lost its advisory locks: the node was out of contact with the cluster")
}

// holdsState reports whether closing the connection would end a transaction or release a lock.
func (c *connection) holdsState() bool {
	return !c.session.IsBetweenTransactions() || c.session.HoldsAdvisoryLocks() || c.holdsSessionObjects()
}

// explainAdvisoryCall adds a hint to the compiler's refusal of an advisory lock function.
func explainAdvisoryCall(failure *sqlstate.Error) *sqlstate.Error {
	if failure.Code != sqlstate.FeatureNotSupported || !strings.HasPrefix(failure.Message, "function pg_") || !strings.Contains(failure.Message, "_advisory_") {
		return failure
	}
	explained := *failure
	explained.Hint = "The call must be the whole statement, as in SELECT pg_try_advisory_lock($1)."
	return &explained
}
