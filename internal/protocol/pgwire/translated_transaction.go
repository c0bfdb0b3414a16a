package pgwire

import (
	"errors"

	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// openTranslatedTransaction opens the session under the latest schema that the server knows.
func (c *connection) openTranslatedTransaction(options service.TransactionOptions) error {
	schema, err := c.server.plans.GetSchema(sessionDatabase{c})
	for attempt := 0; err == nil; attempt++ {
		if attempt == maxOptimisticAttempts { // The transaction then reads the definitions, and its commit verifies them.
			schema = plan.NewPrivateSchema()
		}
		options.SchemaVersion, c.transactionSchema = schema.Version, schema
		if err := c.session.Open(c.ctx, options); !query.IsSchemaChanged(err) {
			return err
		}
		schema, err = c.refreshSchema()
	}
	return err
}

// runTranslatedStatement is the part of runInteractively for query.DefaultDatabase.
func (c *connection) runTranslatedStatement(run *execution) error {
	// A deferred BEGIN checks the schema only when the statement is sent, so a plan must already exist.
	if !c.session.IsOpen() && !c.session.HasSavepoints() && run.portal == nil && !run.ChangesSchema && c.hasCachedPlan(run.statement) {
		counters := c.session.Counters
		if err := c.acquireTransaction(true); err != nil {
			return err
		}
		c.encoder.hasColumns = false
		err := c.sendTranslatedStatement(run)
		if _, isLocal := errors.AsType[*sqlstate.Error](err); c.encoder.hasColumns || !isLocal && !query.IsSchemaChanged(err) {
			return err
		}
		c.session.Release() // Nothing has run. The error may come from an outdated schema.
		c.session.Counters = counters
	}
	if err := c.acquireTransaction(false); err != nil {
		return err
	}
	return c.sendTranslatedStatement(run)
}

func (c *connection) hasCachedPlan(s *statement) bool {
	planner := c.newPlanner()
	return planner.HasPlan(s.translation, s.plan)
}

func (c *connection) sendTranslatedStatement(run *execution) (err error) {
	if run.currentPlan, err = c.getCurrentPlan(run.statement); err != nil {
		return err
	}
	if err := run.currentPlan.OmittedLockError; err != nil {
		return err
	}
	if err := run.checkTimeZone(); err != nil {
		return err
	}
	if run.ChangesSchema {
		c.transactionSchema = plan.NewPrivateSchema()
	}
	c.deferFormIndexes(run.currentPlan.ScannedColumns)
	c.deferFormIndexes(run.currentPlan.GetIndexedColumns())
	sql := run.currentPlan.NewStatement()
	sql.LockTimeout = c.settings.Current.LockTimeout
	run.setSource(&sql, c.session.GetKey() != "")
	defer func() { c.values = resetSlice(c.values, maxRetainedCount) }()
	if c.values, err = run.appendParameters(c.values, run.currentPlan); err != nil {
		return err
	}
	sql.Parameters = c.values
	return c.sendStatement(run, &sql)
}

// completeSavepointStatement prepares sql, the RELEASE or ROLLBACK TO of run.
func (c *connection) completeSavepointStatement(run *execution, sql *query.Statement) {
	if run.Kind == command.KindRollbackTo && c.session.Traits.ChangesSchema {
		c.transactionSchema = plan.NewPrivateSchema()
	}
	run.setSource(sql, c.session.GetKey() != "")
}
