package pgwire

import (
	"cmp"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

type transactionStatus uint8

const (
	// statusIdle means outside BEGIN. The statements before a Sync form an implicit transaction.
	statusIdle transactionStatus = iota
	statusInBlock
	// statusFailed means that a block accepts only COMMIT, ROLLBACK and ROLLBACK TO.
	statusFailed
)

// getIndicator returns the status byte of ReadyForQuery.
func (s transactionStatus) getIndicator() byte { return "ITE"[s] }

// transaction is the state of the client's current transaction, implicit or explicit.
type transaction struct {
	status transactionStatus
	// beginTime is the time of BEGIN, unless status is statusIdle.
	beginTime time.Time
	// hasStatements, hasWrite and changesSchema cover the SQL statements that ran or are queued.
	hasStatements, hasWrite, changesSchema bool

	// interactive is nil until results are needed before the end of the transaction.
	interactive service.Transaction
	// schema is what interactive sees. It is nil if interactive is.
	schema     *plan.Schema
	savepoints []savepoint
	// unsentSavepoints run before the next statement. They create the last elements of savepoints.
	unsentSavepoints []query.Statement
	// activeCursor is the cursor whose call of interactive.Run is suspended, or nil.
	activeCursor *cursor

	// idempotencyKey ends with the transaction, because a pooler may then give the connection to another client.
	idempotencyKey []byte
	isKeyLocal     bool
	// hasCheckedKey says that the leader has answered a request under idempotencyKey, which ends the transaction.
	hasCheckedKey bool
}

func (t *transaction) isAbsent() bool { return t.interactive == nil && t.status == statusIdle }

func (t *transaction) checkCommand(kind command.Kind) error {
	if t.status != statusFailed || kind == command.KindCommit || kind == command.KindRollback ||
		kind == command.KindRollbackTo || kind == command.KindEmpty {
		return nil
	}
	return sqlstate.NewError(sqlstate.InFailedTransaction,
		"current transaction is aborted, commands ignored until end of transaction block")
}

// executeCommand queues a SQL statement if possible, and runs anything else at once.
func (c *connection) executeCommand(run *execution) error {
	if err := c.splitTrigger.checkCommand(&run.Command); err != nil {
		return err
	}
	if err := c.transaction.checkCommand(run.Kind); err != nil {
		return err
	}
	run.settings = c.settings.Current
	c.drain.hasExecuted = c.drain.hasExecuted || run.Kind != command.KindEmpty
	if run.Kind != command.KindSQL {
		return c.executeSessionCommand(run)
	}
	if err := c.authorizeStatement(run.IsWrite); err != nil {
		return err
	}
	if c.queue.hasWrite && c.queue.settings.BlockingTimeout != run.settings.BlockingTimeout {
		return errLateBlockingTimeout
	}
	run.isBatched = c.settings.Current.IsBatched && run.IsUpdateOrDelete()
	c.transaction.hasStatements = true
	c.transaction.hasWrite = c.transaction.hasWrite || run.IsWrite
	c.transaction.changesSchema = c.transaction.changesSchema || run.ChangesSchema
	if c.transaction.interactive != nil || len(c.transaction.savepoints) > 0 {
		return c.runInteractively(run)
	}
	c.enqueueExecution(run)
	return nil
}

// completeStatements handles Sync and the end of a simple query.
func (c *connection) completeStatements() error {
	if err := c.splitTrigger.checkTriggerComplete(); err != nil {
		return err
	}
	if c.transaction.status == statusIdle {
		return c.commitTransaction()
	}
	return c.runQueueInteractively()
}

func (c *connection) commitTransaction() error {
	if t := &c.transaction; len(t.idempotencyKey) > 0 && !t.hasStatements && (t.status == statusIdle || !t.isKeyLocal) {
		c.endTransaction(false)
		return errKeyOutsideTransaction
	}
	err := c.runQueue()
	if err != nil {
		return err
	}
	if c.transaction.interactive != nil {
		err = c.commitInteractiveTransaction()
	}
	c.endTransaction(err == nil)
	return err
}

func (c *connection) commitInteractiveTransaction() error {
	c.closeAllPortals()
	defer c.startStatementTimer()()
	err := c.authorizeUser(c.transaction.hasWrite)
	if err == nil {
		err = c.transaction.interactive.Commit(c.ctx, codec.AliasString(c.transaction.idempotencyKey))
	}
	if err == nil && !c.transaction.hasWrite { // A retry may have skipped its writes because it saw them.
		err = c.checkKeyUnused()
	}
	return err
}

// runQueueBeforeRollback produces the results of the queued statements without committing them.
func (c *connection) runQueueBeforeRollback() error {
	if c.queue.hasWrite {
		return c.runQueueInteractively()
	}
	return c.runQueue()
}

// endTransaction discards whatever has not been committed. The queue is empty.
func (c *connection) endTransaction(isCommitted bool) {
	t := &c.transaction
	c.closeAllPortals()
	c.releaseTransaction(isCommitted)
	if isCommitted && t.changesSchema {
		c.server.plans.ForgetSchema()
	}
	t.idempotencyKey, t.hasCheckedKey = t.idempotencyKey[:0], false
	t.status, t.savepoints, t.unsentSavepoints = statusIdle, nil, nil
	t.hasStatements, t.hasWrite, t.changesSchema = false, false, false
	c.encoder.run = execution{}
}

// releaseTransaction ends the transaction in the node and in the settings, but not for the client.
func (c *connection) releaseTransaction(isCommitted bool) {
	c.releaseInteractiveTransaction()
	c.settings.EndTransaction(isCommitted)
}

func (c *connection) releaseInteractiveTransaction() {
	t := &c.transaction
	if t.activeCursor != nil {
		t.activeCursor.stop()
	}
	if t.interactive != nil {
		t.interactive.Rollback()
	}
	t.interactive, t.schema, t.activeCursor = nil, nil, nil
}

// isFinalRefusal reports whether err tells the client that its transaction has had no effect and that a retry
// is useless. The effects of an earlier run under the same key can cause such an error.
func isFinalRefusal(err error) bool {
	failure := sqlstate.ConvertError(err)
	return !failure.IsFatal && !query.GetClass(err).IsRetryable() && failure.Code != sqlstate.OutcomeUnknown && failure.Code != sqlstate.IdempotencyKeyUsed
}

// checkKeyUnused fails if an earlier transaction has, or may have, run under the key of the current one.
func (c *connection) checkKeyUnused() error {
	t := &c.transaction
	if len(t.idempotencyKey) == 0 || t.hasCheckedKey || c.authorizeStatement(true) != nil {
		return nil
	}
	defer c.startStatementTimer()()
	return service.CheckKeyUnused(c.ctx, c.server.node, string(t.idempotencyKey), 0)
}

// reportError aborts the transaction and sends err, after the results of the queued statements. If
// one of those fails, its error is the earlier one and replaces err. A fatal error is returned instead.
func (c *connection) reportError(err error) error {
	if !sqlstate.ConvertError(err).IsFatal {
		if err = cmp.Or(c.runQueueBeforeRollback(), err); isFinalRefusal(err) {
			err = cmp.Or(c.checkKeyUnused(), err)
		}
	}
	failure := sqlstate.ConvertError(err)
	if failure.IsFatal {
		return failure
	}
	t := &c.transaction
	if query.IsSchemaChanged(err) {
		c.server.plans.ForgetSchema()
	}
	switch {
	case t.status == statusIdle:
		c.endTransaction(false)
	case len(t.savepoints) == 0:
		t.status = statusFailed
		c.releaseTransaction(false)
	default:
		t.status, c.settings.Current = statusFailed, t.savepoints[len(t.savepoints)-1].settings
	}
	c.splitTrigger.discardParts()
	c.isSkipping, c.portals.undescribed = true, nil
	c.output.buffer = wire.AppendError(c.output.buffer, failure)
	// A client may wait for this after a Flush, which is now skipped.
	c.flushOutput()
	return nil
}
