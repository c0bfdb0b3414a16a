package pgwire

import (
	"cmp"
	"errors"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

// maxProbeCount is the number of tables beyond which a read is planned with Describe instead.
const maxProbeCount = 16

var (
	errStaleSchema   = errors.New("cached table definitions are missing or outdated")
	errUnknownSchema = errors.New("parameter types depend on a schema change that has not run")
	errResultCount   = errors.New("the results do not match the statements: the idempotency key was used for another transaction")
)

// batch sends the queue as one request, and is the query.ResultWriter of that request.
type batch struct {
	connection *connection
	request    query.Request
	values     []query.Value
	// probes are the tables whose ProbeSQL precedes the queued statements in request.
	probes []*plan.Table
	// index is the queued execution that the next result belongs to. It is negative during probes.
	index int
	// failure is the error of the execution at index, after which no more output is produced.
	failure error
	// isRolledBack is set if a statement failed in the database rather than in the encoder.
	isRolledBack bool
}

// runQueue runs the queue as the whole of a transaction. If that is not possible in one request, it
// leaves an interactive transaction open.
func (c *connection) runQueue() error {
	if c.queue.isEmpty() {
		return nil
	}
	b := &c.batch
	defer b.clearRequest()
	c.queue.detachResponses(&c.output)
	if err := c.authorizeUser(c.queue.hasWrite); err != nil {
		c.discardQueue(0)
		return err
	}
	if !c.queue.hasWrite && b.buildRequest(true) == nil {
		if err := b.sendRequest(); !errors.Is(b.failure, errStaleSchema) {
			return b.finishQueue(err)
		}
	}
	if err := b.buildRequest(false); err != nil {
		if b.index > 0 {
			// The client must receive the results of the earlier statements before this error.
			return c.runQueueInteractively()
		}
		c.discardQueue(0)
		return err
	}
	return b.finishQueue(b.sendRequest())
}

func (b *batch) clearRequest() {
	b.request.Statements = resetSlice(b.request.Statements, maxRetainedCount)
	b.values = resetSlice(b.values, maxRetainedCount)
	b.probes, b.failure, b.isRolledBack = b.probes[:0], nil, false
}

// buildRequest plans and decodes the queue. On an error, b.index is the failed execution.
func (b *batch) buildRequest(isOptimistic bool) (err error) {
	b.clearRequest()
	followsSchemaChange := false
	for b.index = range b.connection.queue.executions {
		run := &b.connection.queue.executions[b.index]
		if run.currentPlan = run.getKnownPlan(); run.currentPlan == nil {
			if run.currentPlan, err = b.choosePlan(run.Template, isOptimistic, followsSchemaChange); err != nil {
				return err
			}
		}
		start := len(b.values)
		if b.values, err = run.appendParameters(b.values, run.currentPlan); err != nil {
			return err
		}
		b.request.Statements = append(b.request.Statements, query.Statement{SQL: run.SQL, Parameters: b.values[start:]})
		followsSchemaChange = followsSchemaChange || run.ChangesSchema
	}
	for index, table := range b.probes {
		b.request.Statements = slices.Insert(b.request.Statements, index, query.Statement{SQL: table.ProbeSQL})
	}
	return nil
}

func (b *batch) choosePlan(template *plan.Template, isOptimistic, followsSchemaChange bool) (*plan.Plan, error) {
	switch {
	case followsSchemaChange && template.HasUntypedParameters():
		return nil, errUnknownSchema
	case followsSchemaChange:
		return template.BuildSchemalessPlan()
	case !isOptimistic:
		return b.connection.buildPlan(template)
	}
	optimistic := b.connection.server.plans.GetOptimisticPlan(template)
	if optimistic == nil || len(b.probes)+len(optimistic.Tables) > maxProbeCount {
		return nil, errStaleSchema
	}
	for _, table := range optimistic.Tables {
		if !slices.Contains(b.probes, table) {
			b.probes = append(b.probes, table)
		}
	}
	return optimistic, nil
}

func (b *batch) sendRequest() (err error) {
	c := b.connection
	c.freshDescription = nil
	b.selectExecution(-len(b.probes))
	b.request = query.Request{Statements: b.request.Statements, Atomic: true}
	if !c.queue.hasWrite {
		b.request.StatementTimeout = c.settings.Current.StatementTimeout
		if err = c.server.node.Query(c.ctx, &b.request, b); errors.Is(err, errPortalClosed) {
			return nil
		}
		return err
	}
	b.request.IdempotencyKey = codec.AliasString(c.transaction.idempotencyKey)
	_, err = c.server.node.Execute(c.ctx, &b.request, b)
	return err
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
	c.discardQueue(min(max(b.index, 0), len(c.queue.executions)-1))
	switch {
	case b.failure != nil && !isWriteUndecided:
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
	if b.index = index; 0 <= index && index < len(c.queue.executions) {
		c.encoder.startStatement(&c.output, &c.queue.executions[index])
	}
}

// isEncoding reports whether the next result is for the client.
func (b *batch) isEncoding() bool {
	if b.failure == nil && b.index == len(b.connection.queue.executions) {
		b.failure = errResultCount
	}
	return b.failure == nil && b.index >= 0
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
	} else if b.index < 0 && !slices.Equal(columns, b.probes[len(b.probes)+b.index].Columns) {
		b.failure = errStaleSchema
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
	case outcome.Error != nil && b.index < 0:
		b.failure = errStaleSchema
	case outcome.Error != nil:
		b.failure, b.isRolledBack = outcome.Error, true
	case b.index < 0:
		b.selectExecution(b.index + 1)
	case b.isEncoding():
		c.encoder.appendCompletion(outcome)
		c.queue.restoreResponses(&c.output, b.index)
		b.selectExecution(b.index + 1)
		b.failure = c.output.flushIfFull()
	}
	return b.getStopReason()
}
