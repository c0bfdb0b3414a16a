package pgwire

import (
	"errors"

	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Plans come from the latest schema that this server has seen. Each request and transaction names the
// version of that schema, and the node refuses it if the version is outdated.

// maxOptimisticAttempts is the number of refusals after which the schema counts as changing constantly.
const maxOptimisticAttempts = 2

func (c *connection) newPlanner() plan.Planner {
	planner := plan.Planner{Cache: &c.server.plans, Database: sessionDatabase{c}}
	if c.session.IsOpen() {
		planner.Schema = c.transactionSchema
	}
	return planner
}

// refreshSchema makes the schema of the server current, for all input that has arrived so far.
func (c *connection) refreshSchema() (*plan.Schema, error) {
	schema, err := c.server.plans.RefreshSchema(sessionDatabase{c})
	c.isSchemaFresh = err == nil
	return schema, err
}

// isCausedByOutdatedSchema reports whether err, which comes from plans of planner or from their
// request, may not recur. It then has refreshed the schema.
func (c *connection) isCausedByOutdatedSchema(planner *plan.Planner, err error) (bool, error) {
	_, isPlanningError := errors.AsType[*sqlstate.Error](err)
	if !query.IsSchemaChanged(err) && (!isPlanningError || !planner.UsesSchema || planner.Schema.Version == 0) {
		return false, err
	}
	current, refreshErr := c.refreshSchema()
	if refreshErr != nil {
		return false, refreshErr
	}
	return query.IsSchemaChanged(err) || current != planner.Schema, err
}

// getCurrentPlan plans s in the open transaction, or else under the schema of the server.
func (c *connection) getCurrentPlan(s *statement) (*plan.Plan, error) {
	c.planner = c.newPlanner()
	current, err := s.getPlan(&c.planner)
	if !query.IsSchemaChanged(err) {
		return current, err
	}
	c.planner.Schema = plan.NewPrivateSchema()
	if c.session.IsOpen() {
		c.planner.Schema.HidesLaterFormIndexes = true
		c.transactionSchema = c.planner.Schema
	}
	return s.getPlan(&c.planner)
}

func (s *statement) getPlan(planner *plan.Planner) (*plan.Plan, error) {
	current, err := planner.GetPlan(s.translation, s.plan)
	if _, isPlanningError := errors.AsType[*sqlstate.Error](err); s.literalText != "" && (isPlanningError || err == nil && current.NeedsLiterals) {
		template, err := planner.Cache.GetSimpleTemplate(s.literalText)
		if err != nil {
			return nil, err
		}
		s.Template, s.translation, s.literalText = &template.Template, template, ""
		return s.getPlan(planner)
	}
	if err == nil && s.plan != nil {
		s.setPlan(current)
	}
	return current, err
}

func (c *connection) planTranslatedStatement(s *statement) error {
	if s.plan != nil {
		return nil
	}
	if err := c.prepareSchema(); err != nil {
		return err
	}
	current, err := c.getCurrentPlan(s)
	if err != nil {
		return err
	}
	if !s.ChangesSchema && current.Description.Load() == nil {
		description, err := sessionDatabase{c}.Describe(current.SQL)
		if err != nil {
			return err
		}
		current.Description.Store(description)
	}
	if description := current.Description.Load(); description != nil {
		s.reportedColumns = description.Columns
	}
	s.setPlan(current)
	return nil
}

// prepareSchema makes getCurrentPlan see all earlier schema changes, although no request will check that.
func (c *connection) prepareSchema() error {
	if c.session.Traits.ChangesSchema {
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
	}
	err := c.authorizeUser(false)
	if err == nil && !c.session.IsOpen() && !c.isSchemaFresh {
		_, err = c.refreshSchema()
	}
	return err
}

// sessionDatabase implements plan.Database on the open transaction, or on the node without one.
type sessionDatabase struct{ *connection }

func (d sessionDatabase) Describe(sql string) (*query.Description, error) {
	defer d.startStatementTimer()()
	return d.session.Describe(d.ctx, &query.Statement{SQL: sql})
}

// Query avoids the transaction if it can. The statements of a transaction must not depend on the
// state of a cache, because a repetition under its idempotency key must have the same ones.
func (d sessionDatabase) Query(statement query.Statement, schemaVersion uint64, results query.ResultWriter) error {
	defer d.startStatementTimer()()
	if !d.session.IsOpen() || schemaVersion != 0 {
		return nodeDatabase{d.ctx, d.server.node}.Query(statement, schemaVersion, results)
	}
	if err := d.session.RunInternal(d.ctx, &statement, results); err != nil {
		return err
	}
	return results.EndStatement(query.Outcome{})
}
