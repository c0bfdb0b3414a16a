package pgwire

import (
	"cmp"
	"errors"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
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
}

// runQueue runs the queue as the whole of a transaction. If that is not possible in one request, it
// leaves an interactive transaction open.
func (c *connection) runQueue() error {
	switch {
	case c.queue.isEmpty():
		return nil
	case c.queue.hasMixedTimeouts && c.queue.hasWrite:
		return c.commitWithMixedTimeouts()
	case c.queue.hasMixedTimeouts:
		return c.runQueueInteractively()
	}
	c.queue.detachResponses(&c.output)
	return c.runQueueAsRequest(c.queue.settings.StatementTimeout)
}

// runQueueAsRequest is the part of runQueue that follows queue.detachResponses.
func (c *connection) runQueueAsRequest(statementTimeout time.Duration) error {
	b := &c.batch
	b.statementTimeout = statementTimeout
	defer b.clearRequest()
	if err := c.authorizeUser(c.queue.hasWrite); err != nil {
		c.discardQueue(0)
		return err
	}
	for attempt := 0; ; attempt++ {
		err := b.buildRequest(attempt)
		if err == nil && c.planner.ScannedColumns != nil {
			c.createFormIndexes(c.planner.ScannedColumns)
			err = b.buildRequest(attempt)
		}
		isSent := err == nil
		if isSent {
			if err = b.sendRequest(); attempt < maxCheckedAttempts && b.hasFailedDefinitionCheck() {
				continue
			}
		}
		if isSent && !query.IsSchemaChanged(err) {
			c.transaction.hasCheckedKey = b.request.IdempotencyKey != ""
			return b.finishQueue(err)
		}
		shouldRetry, err := c.isCausedByOutdatedSchema(&c.planner, err)
		switch {
		case shouldRetry:
		case !isSent && b.prepareStoredResult():
			return b.finishQueue(b.sendRequest())
		case b.index > 0, errors.Is(err, errColumnsChanged): // The client must receive the results of the earlier statements before the error.
			return c.runQueueInteractively()
		default:
			c.discardQueue(0)
			return err
		}
	}
}

func (b *batch) clearRequest() {
	b.request = query.Request{Statements: resetSlice(b.request.Statements, maxRetainedCount)}
	b.values = resetSlice(b.values, maxRetainedCount)
	b.failure, b.isRolledBack, b.isCommitFailure = nil, false, false
	b.connection.planner = plan.Planner{}
}

// buildRequest plans and decodes the queue. On an error, b.index is the failed execution.
func (b *batch) buildRequest(attempt int) error {
	c := b.connection
	b.clearRequest()
	c.planner, c.counters.current = c.newPlanner(), counterSet{}
	b.request.Atomic, b.request.StatementTimeout = true, b.statementTimeout
	if c.queue.hasWrite {
		b.request.IdempotencyKey = codec.AliasString(c.transaction.idempotencyKey)
		b.request.BlockingTimeout, b.request.Batched = c.queue.settings.BlockingTimeout, c.queue.executions[0].isBatched
	}
	// During a migration, check only the definitions in use. A failed check is a statement error,
	// which must not become the answer to an idempotency key.
	if attempt >= maxOptimisticAttempts && b.request.IdempotencyKey == "" && !b.request.Batched {
		c.planner.Schema = plan.NewPrivateSchema()
	}
	for b.index = range c.queue.executions {
		if err := b.appendStatement(&c.queue.executions[b.index]); err != nil {
			return err
		}
	}
	if c.planner.UsesSchema {
		b.request.SchemaVersion = c.planner.Schema.Version
	}
	if first := &b.request.Statements[0]; c.planner.DefinitionChecks != "" {
		first.SQL = c.planner.DefinitionChecks + first.SQL
		first.Analysis = syntax.Analyze(first.SQL)
	}
	return nil
}

func (b *batch) appendStatement(run *execution) (err error) {
	c := b.connection
	if run.isBatched && (len(c.queue.executions) > 1 || run.status != statusIdle) {
		return errBatchedInTransaction
	}
	run.currentPlan, err = run.getPlan(&c.planner)
	if err != nil {
		return err
	}
	if err := run.checkTimeZone(); err != nil {
		return err
	}
	// The encoder would notice only after the commit. The stored result of a used key has the earlier columns.
	if c.queue.hasWrite && run.hasOutdatedColumns() && !b.isKeyUsed() {
		return errColumnsChanged
	}
	c.planner.RecordChange(run.currentPlan)
	c.deferFormIndexes(run.currentPlan.GetIndexedColumns())
	start := len(b.values)
	b.values, err = run.appendParameters(b.values, run.currentPlan)
	if err != nil {
		return err
	}
	translated := run.currentPlan.NewStatement()
	translated.Parameters, translated.LockTimeout = b.values[start:], run.settings.LockTimeout
	if b.request.IdempotencyKey != "" {
		run.setSource(&translated, true)
	}
	err = c.counters.addStatement(&translated, &run.currentPlan.Analysis)
	b.request.Statements = append(b.request.Statements, translated)
	return err
}

// isKeyUsed reports whether an earlier transaction may have run under the key of the request.
func (b *batch) isKeyUsed() bool { return b.connection.checkKeyUnused() != nil }

func (b *batch) sendRequest() error {
	c := b.connection
	c.isSchemaFresh = false
	b.selectExecution(0)
	if c.queue.hasWrite {
		_, err := c.server.node.Execute(c.ctx, &b.request, b)
		return err
	}
	if err := c.server.node.Query(c.ctx, &b.request, b); !errors.Is(err, errPortalClosed) {
		return err
	}
	return nil
}

// finishQueue empties the queue after a request that returned err.
func (b *batch) finishQueue(err error) error {
	c := b.connection
	if b.failure == nil && err == nil {
		if b.index == len(c.queue.executions) {
			c.queue.clearExecutions()
			return nil
		}
		b.failure = errResultCount
	}
	isWriteUndecided := c.queue.hasWrite && !b.isRolledBack
	c.discardQueue(min(b.index, len(c.queue.executions)-1))
	switch {
	case b.failure != nil && !isWriteUndecided:
		if b.isCommitFailure { // COMMIT ends the block even if it fails.
			c.transaction.status = statusIdle
		}
		return b.failure
	case err != nil:
		if isWriteUndecided && query.GetClass(err) == query.ClassOutcomeUnknown {
			// A failed block would accept a ROLLBACK that cannot stop the commit.
			c.transaction.status = statusIdle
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
		return cmp.Or(b.EndStatement(query.Outcome{}), errPortalClosed)
	}
	return b.getStopReason()
}

// EndStatement implements query.ResultWriter.
func (b *batch) EndStatement(outcome query.Outcome) error {
	c := b.connection
	switch {
	case outcome.Error != nil:
		b.failure, b.isRolledBack, b.isCommitFailure = outcome.Error, true, outcome.IsCommitFailure
	case b.isEncoding():
		c.counters.recordOutcome(&c.queue.executions[b.index].currentPlan.Analysis, outcome)
		c.encoder.appendCompletion(outcome)
		c.queue.restoreResponses(&c.output, b.index)
		b.selectExecution(b.index + 1)
		b.failure = c.output.flushIfFull()
	}
	return b.getStopReason()
}
