package pgwire

import (
	"cmp"
	"errors"
	"time"

	"quorate/internal/clientsession"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var (
	errResultCount          = errors.New("the results do not match the statements: the idempotency key was used for another transaction")
	errBatchedInTransaction = sqlstate.NewError(sqlstate.ActiveTransaction,
		"with quorate.batched, an UPDATE or DELETE commits in parts and cannot be part of a transaction").
		WithHint("Send it alone with autocommit, or run SET quorate.batched = off.")
)

// batch sends the queue as one request, and is the query.ResultWriter of that request.
type batch struct {
	connection *connection
	request    query.Request
	values     []query.Value
	// statementTimeout is that of each attempt's request.
	statementTimeout time.Duration
	// index is the queued execution that the next result belongs to.
	index int
	// failure is the error of the execution at index, after which no more output is produced.
	failure error
	// isRolledBack is set if a statement failed in the database rather than in the encoder.
	isRolledBack bool
	// isCommitFailure is that of query.Outcome.
	isCommitFailure bool
	// needsLockAnswer says that failure is due to a call of an advisory lock function.
	needsLockAnswer bool
	// outputLength and flushCount describe the output before the request.
	outputLength int
	flushCount   uint64
}

// runQueue runs the queue as the whole of a transaction. If that is not possible in one request, it
// leaves an interactive transaction open.
func (c *connection) runQueue() error {
	switch {
	case c.queue.isEmpty():
		return nil
	case c.queue.hasMixedTimeouts && c.queue.hasWrite:
		return c.commitWithMixedTimeouts()
	case c.queue.hasMixedTimeouts, c.queue.locksRows && !c.queue.hasWrite: // A query outside a transaction ignores locks.
		return c.runQueueInteractively()
	}
	c.queue.detachResponses(&c.output)
	return c.runQueueAsRequest(c.queue.settings.StatementTimeout)
}

// runQueueAsRequest is the part of runQueue that follows queue.detachResponses.
func (c *connection) runQueueAsRequest(statementTimeout time.Duration) error {
	b := &c.batch
	b.statementTimeout, b.outputLength, b.flushCount = statementTimeout, len(c.output.buffer), c.output.flushCount
	defer b.clearRequest()
	if err := c.authorizeUser(c.queue.hasWrite); err != nil {
		c.discardQueue(0)
		return err
	}
	if c.queue.executions[0].Postgres != nil {
		return b.runPostgresRequest()
	}
	return b.runTranslatedRequest()
}

// startRequest prepares an empty request for the queue.
func (b *batch) startRequest() {
	c := b.connection
	b.clearRequest()
	c.session.StartRequest()
	b.request.Atomic, b.request.StatementTimeout = true, b.statementTimeout
	if c.queue.hasWrite {
		b.request.IdempotencyKey = c.session.GetKey()
		b.request.BlockingTimeout, b.request.Batched = c.queue.settings.BlockingTimeout, c.queue.executions[0].isBatched
	}
}

func (b *batch) checkBatched(run *execution) error {
	if run.isBatched && (len(b.connection.queue.executions) > 1 || run.status != clientsession.StatusIdle) {
		return errBatchedInTransaction
	}
	return nil
}

func (b *batch) clearRequest() {
	b.request = query.Request{Statements: resetSlice(b.request.Statements, maxRetainedCount)}
	b.values = resetSlice(b.values, maxRetainedCount)
	b.failure, b.isRolledBack, b.isCommitFailure, b.needsLockAnswer = nil, false, false, false
	b.connection.planner = plan.Planner{}
}

func (b *batch) sendRequest() error {
	c := b.connection
	c.isSchemaFresh = false
	b.selectExecution(0)
	if c.queue.hasWrite {
		_, err := c.server.node.Execute(c.ctx, &b.request, b)
		return err
	}
	if err := c.server.node.Query(c.ctx, &b.request, b); !errors.Is(err, clientsession.ErrCursorClosed) {
		return err
	}
	return nil
}

// finishQueue empties the queue after a request that returned err.
func (b *batch) finishQueue(err error) error {
	c := b.connection
	if b.needsLockAnswer && c.output.flushCount == b.flushCount {
		c.output.buffer = c.output.buffer[:b.outputLength]
		return c.runQueueInteractively()
	}
	if b.request.IdempotencyKey != "" {
		c.session.RecordKeyCheck()
	}
	if b.failure == nil && err == nil {
		if b.index == len(c.queue.executions) {
			c.queue.clearExecutions()
			if err := c.session.ApplySettingChanges(); err != nil { // An error would report a rollback.
				c.appendWarning(query.ConvertError(err).Code, err.Error())
			}
			return nil
		}
		b.failure = errResultCount
	}
	isWriteUndecided := c.queue.hasWrite && !b.isRolledBack
	c.discardQueue(min(b.index, len(c.queue.executions)-1))
	switch {
	case b.failure != nil && !isWriteUndecided:
		if b.isCommitFailure { // COMMIT ends the block even if it fails.
			c.session.RestoreStatus(clientsession.StatusIdle)
		}
		return b.failure
	case err != nil:
		if isWriteUndecided && query.GetClass(err) == query.ClassOutcomeUnknown {
			// A failed block would accept a ROLLBACK that cannot stop the commit.
			c.session.RestoreStatus(clientsession.StatusIdle)
		}
		return err
	default:
		c.endTransaction(true)
		return sqlstate.NewError(sqlstate.CommittedWithoutResults,
			"the transaction committed, but its results cannot be sent: %v", b.failure).
			WithHint("Do not run the transaction again.")
	}
}

func (b *batch) selectExecution(index int) {
	c := b.connection
	b.index = index
	if index < len(c.queue.executions) {
		c.encoder.startStatement(&c.output, &c.queue.executions[index])
	}
}

// isEncoding reports whether the next result is for the client.
func (b *batch) isEncoding() bool {
	if b.failure == nil && b.index == len(b.connection.queue.executions) {
		b.failure = errResultCount
	}
	return b.failure == nil
}

// getStopReason stops a read at its first failure. The results of a write are consumed to the end,
// because only the last outcome tells whether it committed.
func (b *batch) getStopReason() error {
	if b.connection.queue.hasWrite {
		return nil
	}
	return b.failure
}

// BeginRows implements query.ResultWriter.
func (b *batch) BeginRows(columns []query.Column) error {
	if b.isEncoding() {
		b.failure = b.connection.encoder.BeginRows(columns)
	}
	return b.getStopReason()
}

// WriteRow implements query.ResultWriter.
func (b *batch) WriteRow(row []query.Value) error {
	// The portal ends with this request, so rows beyond its limit are never fetched.
	switch c := b.connection; {
	case !b.isEncoding():
	case !c.encoder.isAtRowLimit():
		b.failure = c.encoder.WriteRow(row)
	case !c.queue.hasWrite && b.index == len(c.queue.executions)-1:
		return cmp.Or(b.EndStatement(query.Outcome{}), clientsession.ErrCursorClosed)
	}
	return b.getStopReason()
}

// EndStatement implements query.ResultWriter.
func (b *batch) EndStatement(outcome query.Outcome) error {
	c := b.connection
	isEncoding := b.isEncoding()
	if isEncoding {
		c.session.RecordOutcome(c.queue.executions[b.index].getAnalysis(), outcome)
		c.encoder.appendNotices(outcome)
	}
	switch {
	case outcome.Error != nil:
		b.failure, b.isRolledBack, b.isCommitFailure = c.encoder.run.locateError(outcome.Error), true, outcome.IsCommitFailure
		b.needsLockAnswer = clientsession.NeedsLockAnswer(outcome)
	case isEncoding:
		c.encoder.appendCompletion(outcome)
		c.queue.restoreResponses(&c.output, b.index)
		b.selectExecution(b.index + 1)
		b.failure = c.output.flushIfFull()
	}
	return b.getStopReason()
}
