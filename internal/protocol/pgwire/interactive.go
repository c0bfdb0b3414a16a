package pgwire

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/protocol/pgwire/settings"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const (
	maxSavepointCount     = 10000
	maxSavepointNameBytes = 256
)

type savepoint struct {
	name     string
	settings *settings.Snapshot
	// portalSequence is the sequence number of the last portal that was bound before the savepoint.
	portalSequence uint64
}

// runQueueInteractively runs the queue, if it is not empty, in a transaction that stays open.
func (c *connection) runQueueInteractively() error {
	c.queue.detachResponses(&c.output)
	if failedIndex, err := c.runExecutionsInteractively(); err != nil {
		c.discardQueue(failedIndex)
		return err
	}
	c.queue.clearExecutions()
	return nil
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

// acquireTransaction begins the interactive transaction, or makes the open one free for a call.
func (c *connection) acquireTransaction() error {
	if err := c.authorizeUser(c.transaction.hasWrite); err != nil {
		return err
	}
	c.isSchemaFresh = false
	if c.transaction.interactive != nil {
		c.bufferActiveCursor()
		return nil
	}
	options := service.TransactionOptions{
		ReadOnly: !c.queue.hasWrite && c.authorizeStatement(true) != nil,
	}
	options.BlockingTimeout = c.settings.Current.BlockingTimeout
	schema, err := c.server.plans.GetSchema(sessionDatabase{c})
	for attempt := 0; err == nil; attempt++ {
		if attempt == maxOptimisticAttempts { // The transaction then reads the definitions, and its commit verifies them.
			schema = plan.NewPrivateSchema()
		}
		options.SchemaVersion = schema.Version
		if c.transaction.status != statusIdle {
			options.Age = time.Since(c.transaction.beginTime)
		}
		interactive, beginErr := c.server.node.Begin(c.ctx, options)
		if beginErr == nil {
			c.transaction.interactive, c.transaction.schema, c.counters.current = interactive, schema, counterSet{}
		}
		if !query.IsSchemaChanged(beginErr) {
			return beginErr
		}
		schema, err = c.refreshSchema()
	}
	return err
}

// startStatementTimer enforces statement_timeout until the returned function is called.
func (c *connection) startStatementTimer() (stopTimer func() bool) {
	if timeout := c.settings.Current.StatementTimeout; timeout > 0 {
		return time.AfterFunc(timeout, *c.cancel.Load()).Stop
	}
	return func() bool { return true }
}

func (c *connection) runInteractively(run *execution) (err error) {
	if run.isBatched {
		return errBatchedInTransaction
	}
	defer c.startStatementTimer()()
	if err := c.acquireTransaction(); err != nil {
		return err
	}
	if err := c.sendSavepoints(); err != nil {
		return err
	}
	if run.currentPlan, err = c.getCurrentPlan(run.statement); err != nil {
		return err
	}
	if err := run.currentPlan.OmittedLockError; err != nil {
		return err
	}
	if err := run.checkTimeZone(); err != nil {
		return err
	}
	if run.ChangesSchema || run.Kind == command.KindRollbackTo && c.transaction.changesSchema {
		c.transaction.schema = plan.NewPrivateSchema()
	}
	c.deferFormIndexes(run.currentPlan.ScannedColumns)
	c.deferFormIndexes(run.currentPlan.GetIndexedColumns())
	sql := new(run.currentPlan.NewStatement())
	sql.LockTimeout = c.settings.Current.LockTimeout
	run.setSource(sql, len(c.transaction.idempotencyKey) > 0)
	if sql.Parameters, err = run.appendParameters(nil, run.currentPlan); err != nil {
		return err
	}
	if err := c.counters.addInteractiveStatement(sql); err != nil {
		return err
	}
	if run.portal != nil {
		return c.openCursor(run, sql)
	}
	c.encoder.startStatement(&c.output, run)
	return c.transaction.interactive.Run(c.ctx, sql, &c.encoder)
}

func (c *connection) createSavepoint(run *execution) error {
	t := &c.transaction
	if len(t.savepoints) >= maxSavepointCount || len(run.Name) > maxSavepointNameBytes {
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded, "savepoint %.64q exceeds the limit of %d savepoints with names of %d bytes",
			run.Name, maxSavepointCount, maxSavepointNameBytes)
	}
	if err := c.runQueueInteractively(); err != nil {
		return err
	}
	t.savepoints = append(t.savepoints, savepoint{
		name: strings.Clone(run.Name), settings: c.settings.Current, portalSequence: c.portals.lastSequence,
	})
	t.unsentSavepoints = append(t.unsentSavepoints, query.Statement{SQL: run.SQL})
	c.output.buffer = wire.AppendCommandComplete(c.output.buffer, run.Tag, false, 0)
	return nil
}

// sendSavepoints creates the savepoints that the node does not have yet. SAVEPOINT itself does not
// call the node, because it has no retryable failure in PostgreSQL and drivers rely on that.
func (c *connection) sendSavepoints() error {
	for t := &c.transaction; len(t.unsentSavepoints) > 0; t.unsentSavepoints = t.unsentSavepoints[1:] {
		var collector query.Collector
		if err := t.interactive.Run(c.ctx, &t.unsentSavepoints[0], &collector); err != nil {
			return err
		}
		if err := collector.Results[0].Error; err != nil {
			return err
		}
	}
	return nil
}

// executeSavepointCommand runs SAVEPOINT, RELEASE or ROLLBACK TO.
func (c *connection) executeSavepointCommand(run *execution) error {
	t := &c.transaction
	if t.status == statusIdle {
		return sqlstate.NewError(sqlstate.NoActiveTransaction, "savepoints can only be used in transaction blocks")
	}
	if run.Kind == command.KindSavepoint {
		return c.createSavepoint(run)
	}
	for index, candidate := range slices.Backward(t.savepoints) {
		if candidate.name != run.Name {
			continue
		}
		if err := c.runInteractively(run); err != nil {
			return err
		}
		if run.Kind == command.KindRelease {
			t.savepoints = t.savepoints[:index]
		} else {
			t.savepoints, t.status, c.settings.Current = t.savepoints[:index+1], statusInBlock, candidate.settings
			c.closePortalsAfter(candidate.portalSequence)
		}
		return nil
	}
	return sqlstate.NewError(sqlstate.InvalidSavepoint, "savepoint %.64q does not exist", run.Name)
}
