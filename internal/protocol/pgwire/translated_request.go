package pgwire

import (
	"errors"

	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// maxCheckedAttempts ends the attempts of a request whose table is altered during each of them.
const maxCheckedAttempts = 32

// hasFailedDefinitionCheck reports whether the request ended at plan.Planner.DefinitionChecks, which precede all
// its results and effects. It can then be planned again.
func (b *batch) hasFailedDefinitionCheck() bool {
	return b.connection.planner.DefinitionChecks != "" && b.isRolledBack && b.index == 0 && !b.connection.encoder.hasColumns &&
		sqlstate.ConvertError(b.failure).Code == sqlstate.SerializationFailure && b.connection.ctx.Err() == nil
}

// runTranslatedRequest is the part of runQueueAsRequest for query.DefaultDatabase.
func (b *batch) runTranslatedRequest() error {
	c := b.connection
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

// buildRequest plans and decodes the queue. On an error, b.index is the failed execution.
func (b *batch) buildRequest(attempt int) error {
	c := b.connection
	b.startRequest()
	c.planner = c.newPlanner()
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
	if err := b.checkBatched(run); err != nil {
		return err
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
	err = c.session.AddToRequest(&translated)
	b.request.Statements = append(b.request.Statements, translated)
	return err
}

// isKeyUsed reports whether an earlier transaction may have run under the key of the request.
func (b *batch) isKeyUsed() bool { return b.connection.checkKeyUnused() != nil }
