package pgwire

import (
	"cmp"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// getStatusIndicator returns the status byte of ReadyForQuery. It reports a refused trigger as a failed block, so that
// a pooler sends all parts on one connection.
func (c *connection) getStatusIndicator() byte {
	if c.splitTrigger.isRefused && c.session.Status() == clientsession.StatusIdle {
		return 'E'
	}
	return "ITE"[c.session.Status()]
}

// checkCommand refuses all that cannot end a failed block.
func (c *connection) checkCommand(kind command.Kind) error {
	if kind == command.KindCommit || kind == command.KindRollback || kind == command.KindRollbackTo || kind == command.KindEmpty {
		return nil
	}
	return c.session.CheckUsable()
}

// executeCommand queues a SQL statement if possible, and runs anything else at once.
func (c *connection) executeCommand(run *execution) error {
	if err := c.splitTrigger.checkCommand(&run.Command); err != nil {
		return err
	}
	if err := c.checkCommand(run.Kind); err != nil {
		return err
	}
	if c.queue.mayChangeSettings && run.Kind != command.KindCommit || run.Postgres != nil && run.Postgres.ReadsSequenceState {
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
	}
	run.settings = c.settings.Current
	c.drain.hasExecuted = c.drain.hasExecuted || run.Kind != command.KindEmpty
	switch {
	case run.Kind != command.KindSQL:
		return c.executeSessionCommand(run)
	case run.Postgres == nil:
	case run.Postgres.NeedsOwnTransaction:
		return c.executeInOwnTransaction(run)
	case run.Postgres.Copy != nil:
		if err := c.describeCopy(run); err != nil {
			return err
		}
	}
	return c.executeSQL(run)
}

func (c *connection) executeSQL(run *execution) error {
	if err := c.admitStatement(run); err != nil {
		return err
	}
	if !c.session.IsOpen() && !c.session.HasSavepoints() {
		c.enqueueExecution(run)
		return nil
	}
	if err := c.runInteractively(run); err != nil {
		return err
	}
	return c.session.ApplySettingChanges()
}

// admitStatement makes run a part of the current transaction.
func (c *connection) admitStatement(run *execution) error {
	if err := c.authorizeStatement(run.IsWrite || run.LocksRows && run.Postgres != nil); err != nil {
		return err
	}
	if c.queue.hasWrite && c.queue.settings.BlockingTimeout != run.settings.BlockingTimeout {
		return clientsession.ErrLateBlockingTimeout
	}
	run.isBatched = c.settings.Current.IsBatched && run.IsUpdateOrDelete()
	c.session.AddStatement(run.IsWrite, run.ChangesSchema)
	return nil
}

func (c *connection) executeInOwnTransaction(run *execution) error {
	if c.session.Status() != clientsession.StatusIdle || c.session.Traits.HasStatements {
		return query.NewSQLError(sqlstate.ActiveTransaction, "CREATE DATABASE and DROP DATABASE cannot run inside a transaction block")
	}
	if err := c.executeSQL(run); err != nil {
		return err
	}
	return c.commitTransaction()
}

// completeStatements handles Sync and the end of a simple query.
func (c *connection) completeStatements() error {
	if err := c.splitTrigger.checkTriggerComplete(); err != nil {
		return err
	}
	if c.session.Status() == clientsession.StatusIdle {
		return c.commitTransaction()
	}
	return c.runQueueInteractively()
}

func (c *connection) commitTransaction() error {
	if err := c.session.CheckKeyHasEffect(); err != nil {
		c.endTransaction(false)
		return err
	}
	if err := c.completeHoldableCursors(); err != nil {
		c.session.RestoreStatus(clientsession.StatusIdle) // COMMIT ends the block even if it fails.
		return err
	}
	isRequest := !c.queue.isEmpty()
	err := c.runQueue()
	if err != nil {
		return err
	}
	// At read committed, the reads of a transaction need not have opened one.
	if c.session.IsOpen() || !isRequest && c.session.Traits.HasStatements && c.session.NeedsKeyCheck() {
		err = c.commitInteractiveTransaction()
	}
	c.endTransaction(err == nil)
	return err
}

func (c *connection) commitInteractiveTransaction() error {
	c.closeTransactionPortals(true)
	defer c.startStatementTimer()()
	err := c.authorizeUser(c.session.Traits.HasWrite)
	if err == nil {
		err = c.session.Commit(c.ctx, c.session.GetKey())
	}
	if err == nil && !c.session.Traits.HasWrite {
		err = c.checkKeyUnused()
	}
	return err
}

// runQueueBeforeRollback produces the results of the queued statements without committing them.
func (c *connection) runQueueBeforeRollback() error {
	if c.queue.hasWrite {
		return c.runQueueInteractively()
	}
	c.queue.isRollingBack = !c.queue.isEmpty()
	return c.runQueue()
}

// endTransaction discards whatever has not been committed. The queue is empty.
func (c *connection) endTransaction(isCommitted bool) {
	c.closeTransactionPortals(isCommitted)
	c.portals.holdCursors()
	if isCommitted && c.session.Traits.ChangesSchema {
		c.server.plans.ForgetSchema()
	}
	c.session.End(isCommitted)
	c.transactionSchema, c.encoder.run = nil, execution{}
}

// checkKeyUnused fails if an earlier transaction has, or may have, run under the key of the current one.
func (c *connection) checkKeyUnused() error {
	if !c.session.NeedsKeyCheck() || c.authorizeStatement(true) != nil {
		return nil
	}
	defer c.startStatementTimer()()
	return c.session.CheckKeyUnused(c.ctx, strings.Clone(c.session.GetKey()), 0)
}

// reportError aborts the transaction and sends err, after the results of the queued statements. If
// one of those fails, its error is the earlier one and replaces err. A fatal error is returned instead.
func (c *connection) reportError(err error) error {
	if !sqlstate.ConvertError(err).IsFatal {
		if err = cmp.Or(c.runQueueBeforeRollback(), err); c.session.IsFinalRefusal(err) {
			err = cmp.Or(c.checkKeyUnused(), err)
		}
	}
	failure := sqlstate.ConvertError(err)
	if failure.IsFatal {
		return failure
	}
	if c.settings.IsPostgres() {
		failure = c.explainLockLoss(c.rewordCancellation(failure))
	} else if query.IsSchemaChanged(err) {
		c.server.plans.ForgetSchema()
	}
	if c.session.Status() == clientsession.StatusIdle {
		c.endTransaction(false)
	} else {
		c.session.Fail(c.ctx)
	}
	c.splitTrigger.discardParts()
	c.isSkipping, c.portals.undescribed = true, nil
	c.output.buffer = wire.AppendError(c.output.buffer, failure)
	// A client may wait for this after a Flush, which is now skipped.
	c.flushOutput()
	return nil
}
