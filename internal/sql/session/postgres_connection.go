package session

import (
	"fmt"
	"strings"

	"quorate/internal/postgres/engine"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/sqlstate"
)

// postgresConnection implements engine.Connection. Its other fields than session are valid during runPostgres.
type postgresConnection struct {
	session *Session
	source  *query.Statement
	// run runs each step as step. The steps share its savepoint.
	run  scriptRun
	step query.Statement
	// schemaCookie is SQLite's at engine.AccessSchema.
	schemaCookie int64
	// idleQueries holds, by text, the compiled queries of ForEachRow that are not running. A function may repeat one for each row.
	idleQueries map[string]*sqlite.Statement
}

const maxIdleQueryCount = 32

var traitsByAccess = [...]Traits{
	engine.AccessRows:        TraitWrites,
	engine.AccessTransaction: TraitStateful,
	engine.AccessSchema:      TraitWrites | TraitStateful | TraitChangesSchema,
}

// RequestAccess implements engine.Connection.
func (c *postgresConnection) RequestAccess(access engine.Access) (err error) {
	s, statement := c.session, preparedStatement{findings: findings{traits: traitsByAccess[access]}}
	c.run.binder.source = c.source
	if err := c.run.checkPermitted(&statement); err != nil {
		return err
	}
	c.addTraits(statement.traits)
	if err := c.run.adjustSavepoint(&statement); err != nil || access != engine.AccessSchema {
		return err
	}
	s.Configure(sqlite.SettingForeignKeys, false)
	c.schemaCookie, err = s.QueryInteger(schemaCookieSQL)
	return err
}

const schemaCookieSQL = "PRAGMA schema_version"

func (c *postgresConnection) addTraits(traits Traits) {
	c.session.lastRunTraits |= traits
	c.session.transaction.traits |= traits
}

// EndSchemaChange implements engine.Connection.
func (c *postgresConnection) EndSchemaChange(hasNewCatalog bool) error {
	s := c.session
	if s.restoreForeignKeys(); !hasNewCatalog {
		return nil
	}
	cookie, err := s.QueryInteger(schemaCookieSQL)
	if err != nil || cookie != c.schemaCookie {
		return err
	}
	return c.RedefineTables(nil)
}

// RunStep implements engine.Connection.
func (c *postgresConnection) RunStep(sql string, parameters []query.Value, results query.ResultWriter) (changedRowCount int64, err error) {
	runStep := func() (int64, error) {
		return c.session.hashStep(func() (int64, error) { return c.runStep(sql, parameters, results) })
	}
	if analysis := &c.source.Analysis; analysis.ChangesSchema && analysis.Verb != query.VerbAlter { // The steps of ALTER belong to functions.
		return c.session.runFillStep(c.source, runStep)
	}
	return runStep()
}

// RunUnrepeatableStep implements engine.Connection.
func (c *postgresConnection) RunUnrepeatableStep(sql string, parameters []query.Value) error {
	_, err := c.runStep(sql, parameters, nil)
	return err
}

func (c *postgresConnection) runStep(sql string, parameters []query.Value, results query.ResultWriter) (changedRowCount int64, err error) {
	s, r := c.session, &c.run
	c.step.SQL, c.step.Parameters = sql, parameters
	script := s.NewScript(sql)
	defer script.Close()
	statement, err := s.prepare(&script, &c.step, 0)
	if err != nil {
		return 0, err
	}
	defer statement.release()
	if statement.locking.clause.isPresent && s.ReadOnly { // A function or a view hides the clause from the client's node.
		return 0, query.NewSQLError(sqlstate.ReadOnlyTransaction, "cannot lock rows in a read-only transaction")
	}
	statement.keyUse.isAnalyzed = true // No key of these tables is retired.
	if statement.traits&TraitWrites != 0 {
		s.ObserveFailedRow(statement.Statement, &s.postgres.executor.Violations)
		defer s.ObserveFailedRow(nil, nil)
	}
	r.binder, r.results, r.outcome = binder{source: &c.step, hasNumbers: true}, results, query.Outcome{}
	if err = r.runStatement(statement, sql); err == nil && r.deliveryError != nil {
		err = engine.DeliveryError{Cause: r.deliveryError}
	} else if err != nil {
		s.addViolationCauses(err)
	}
	return r.outcome.RowsAffected, err
}

// ForEachRow implements engine.Connection.
func (c *postgresConnection) ForEachRow(sql string, parameters []query.Value, visit func(row []query.Value) error) error {
	s := c.session
	running := s.host.findings
	defer func() { s.host.findings = running }()
	s.host.findings = findings{}
	return s.RunNested(func() (err error) {
		statement := c.idleQueries[sql]
		if delete(c.idleQueries, sql); statement == nil {
			if statement, err = s.Prepare(sql); err != nil {
				return err
			}
		}
		defer c.releaseQuery(sql, statement, len(parameters) > 0)
		defer statement.Reset()
		for err = bindValues(statement, parameters); err == nil; {
			var row []query.Value
			if row, err = statement.Step(); row == nil {
				break
			}
			err = visit(row)
		}
		return err
	})
}

// releaseQuery keeps statement until the end of runPostgres if it is likely to run again.
func (c *postgresConnection) releaseQuery(sql string, statement *sqlite.Statement, hasParameters bool) {
	if c.source == nil || !hasParameters || !strings.HasPrefix(sql, "SELECT ") || c.idleQueries[sql] != nil || len(c.idleQueries) == maxIdleQueryCount {
		statement.Close()
		return
	}
	if c.idleQueries == nil {
		c.idleQueries = map[string]*sqlite.Statement{}
	}
	c.idleQueries[sql] = statement
}

func (c *postgresConnection) closeIdleQueries() {
	for _, statement := range c.idleQueries {
		statement.Close()
	}
	c.idleQueries = nil
}

// HasTable implements engine.Connection.
func (c *postgresConnection) HasTable(name string) (bool, error) {
	if exists, err := c.session.IsTable(name); exists || err != nil {
		return exists, err
	}
	// IsTable also returns false if it cannot load the schema.
	count, err := c.session.QueryInteger("SELECT count(*) FROM sqlite_schema WHERE name = '" + name + "'")
	return count > 0, err
}

// IsNewCluster implements engine.Connection.
func (c *postgresConnection) IsNewCluster() bool {
	isNewCluster := c.session.postgres.config.IsNewCluster
	return isNewCluster != nil && isNewCluster()
}

// HasDeferredViolations implements engine.Connection.
func (c *postgresConnection) HasDeferredViolations() bool { return c.session.HasDeferredViolations() }

func (c *postgresConnection) ExcludeWrites(name string) error {
	c.session.ChangedRows.ChangesDefinition = true
	return c.AcquireTableLock(name, rowlock.TableAccessExclusive, false)
}

// DeferForeignKeys implements engine.Connection.
func (c *postgresConnection) DeferForeignKeys(isDeferred bool) error {
	err := c.session.ExecuteTrusted(fmt.Sprintf("PRAGMA defer_foreign_keys=%t", isDeferred))
	if err != nil && !isDeferred && !c.session.WasInterrupted() {
		c.session.MarkBroken(err)
	}
	return err
}

// ExecuteDefinition implements engine.Connection.
func (c *postgresConnection) ExecuteDefinition(sql string) error {
	s := c.session
	s.host.findings = findings{}
	statement, err := s.Prepare(sql)
	if err != nil {
		return err
	}
	defer statement.Close()
	if c.addTraits(s.host.findings.traits); s.Substitute != nil {
		if isDone, err := s.Substitute(s, sql); isDone || err != nil {
			return err
		}
	}
	return statement.Execute()
}

// EditSchema implements engine.Connection.
func (c *postgresConnection) EditSchema(sql string) error { return c.session.EditSchema(sql) }
