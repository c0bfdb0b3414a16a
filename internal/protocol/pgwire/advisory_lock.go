package pgwire

import (
	"quorate/internal/sql/sqlstate"
)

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

// explainLockLoss replaces the cancellation that reportLockLoss has caused.
func (c *connection) explainLockLoss(failure *sqlstate.Error) *sqlstate.Error {
	if failure.Code != sqlstate.QueryCanceled || !c.hasLostLocks.Load() {
		return failure
	}
	return sqlstate.NewError(sqlstate.ObjectNotInPrerequisiteState,
		"not executed: the session has lost its advisory locks, because its node was out of contact with the cluster")
}
