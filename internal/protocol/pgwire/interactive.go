package pgwire

import (
	"context"
	"time"

	"quorate/internal/clientsession"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// runQueueInteractively runs the queue, if it is not empty, in a transaction that does not end.
func (c *connection) runQueueInteractively() error {
	if c.queue.isEmpty() {
		return nil
	}
	c.queue.detachResponses(&c.output)
	if failedIndex, err := c.runExecutionsInteractively(); err != nil {
		c.discardQueue(failedIndex)
		return err
	}
	c.queue.clearExecutions()
	return c.session.ApplySettingChanges()
}

// runExecutionsInteractively follows queue.detachResponses, and does not empty the queue.
func (c *connection) runExecutionsInteractively() (failedIndex int, _ error) {
	defer func(latest *settings.Snapshot) { c.settings.Current = latest }(c.settings.Current)
	for index := range c.queue.executions {
		c.settings.Current = c.queue.executions[index].settings
		if err := c.runInteractively(&c.queue.executions[index]); err != nil {
			return index, err
		}
		c.queue.restoreResponses(&c.output, index)
		_ = c.output.flushIfFull()
	}
	return 0, nil
}

// acquireTransaction opens the session unless it is open. See service.TransactionOptions for isDeferred.
func (c *connection) acquireTransaction(isDeferred bool) error {
	if err := c.authorizeUser(c.session.Traits.HasWrite); err != nil {
		return err
	}
	if c.isSchemaFresh = false; c.session.IsOpen() {
		return nil
	}
	options := service.TransactionOptions{
		ReadOnly: !c.queue.hasWrite && c.authorizeStatement(true) != nil, BlockingTimeout: c.settings.Current.BlockingTimeout,
		IsDeferred: isDeferred,
	}
	if c.settings.IsPostgres() {
		return c.session.Open(c.ctx, options)
	}
	return c.openTranslatedTransaction(options)
}

// startStatementTimer enforces statement_timeout until the returned function is called.
func (c *connection) startStatementTimer() (stopTimer func() bool) {
	if timeout := c.settings.Current.StatementTimeout; timeout > 0 {
		cancel := *c.cancel.Load()
		return time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }).Stop
	}
	return func() bool { return true }
}

// runInteractively runs one statement of a transaction that does not end with it.
func (c *connection) runInteractively(run *execution) error {
	if run.isBatched {
		return errBatchedInTransaction
	}
	defer c.startStatementTimer()()
	if run.Postgres != nil {
		return run.locateError(c.runPostgresStatement(run))
	}
	return c.runTranslatedStatement(run)
}

// sendStatement runs sql, the statement of run, and encodes its result.
func (c *connection) sendStatement(run *execution, sql *query.Statement) error {
	if run.portal != nil {
		return c.openCursor(run, *sql)
	}
	c.encoder.startStatement(&c.output, run)
	outcome, err := c.session.Run(c.ctx, sql, &c.encoder)
	if c.encoder.appendNotices(outcome); err == nil {
		c.encoder.appendCompletion(outcome)
	}
	return err
}

// executeSavepointCommand runs SAVEPOINT, RELEASE or ROLLBACK TO.
func (c *connection) executeSavepointCommand(run *execution) error {
	if c.session.Status() == clientsession.StatusIdle {
		return sqlstate.NewError(sqlstate.NoActiveTransaction, "savepoints can only be used in transaction blocks")
	}
	if run.Kind == command.KindSavepoint {
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
		return c.session.CreateSavepoint(c.ctx, run.Name, run.SQL, c.portals.lastSequence)
	}
	index := c.session.FindSavepoint(run.Name)
	if index < 0 {
		return sqlstate.NewError(sqlstate.InvalidSavepoint, "savepoint %.64q does not exist", run.Name)
	}
	defer c.startStatementTimer()()
	if !c.session.IsSavepointLocal(index) {
		if err := c.acquireTransaction(false); err != nil {
			return err
		}
	}
	sql := query.Statement{SQL: run.SQL, LockTimeout: c.settings.Current.LockTimeout}
	if !c.settings.IsPostgres() {
		c.completeSavepointStatement(run, &sql)
	}
	if run.Kind == command.KindRelease {
		return c.session.ReleaseSavepoint(c.ctx, index, &sql)
	}
	portalSequence, err := c.session.RollBackTo(c.ctx, index, &sql)
	if err == nil {
		c.closePortalsAfter(portalSequence)
	}
	return err
}
