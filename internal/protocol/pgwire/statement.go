package pgwire

import (
	"slices"
	"strings"

	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

const maxStatementCount = 10000

// statement is a prepared statement of one connection.
type statement struct {
	*plan.Template
	// plan fixes the parameter types. It is nil for a statement that is planned when it runs.
	plan *plan.Plan
	// columns and columnTypes are what the client was last told, if hasColumns is set.
	columns     []query.Column
	columnTypes []datatype.OID
	hasColumns  bool
	// isDescribed is set once the columns were announced apart from any rows. They are then final.
	isDescribed bool
}

func (s *statement) setColumns(columns []query.Column, types *plan.Plan) {
	s.columns, s.columnTypes, s.hasColumns = columns, slices.Grow(s.columnTypes[:0], len(columns)), true
	for index := range columns {
		oid, _ := types.GetColumnType(columns, index)
		s.columnTypes = append(s.columnTypes, oid)
	}
}

// statementTable holds prepared statements by name. The unnamed one has the name "".
type statementTable struct {
	byName    map[string]*statement
	byteCount int
}

func (t *statementTable) getStatement(name string) (*statement, error) {
	if found := t.byName[name]; found != nil {
		return found, nil
	}
	return nil, sqlstate.NewError(sqlstate.InvalidStatementName, "prepared statement %.64q does not exist", name)
}

// checkInsertion returns an error if template cannot be added under a name that is not empty.
func (t *statementTable) checkInsertion(name string, template *plan.Template) error {
	if t.byName[name] != nil {
		return sqlstate.NewError(sqlstate.DuplicatePreparedStatement, "prepared statement %.64q already exists", name)
	}
	if len(t.byName) >= maxStatementCount || t.byteCount+len(name)+template.EstimateBytes() > query.MaxRequestBytes {
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded,
			"prepared statement %.64q exceeds the limit of %d statements or %d bytes per connection",
			name, maxStatementCount, query.MaxRequestBytes)
	}
	return nil
}

// replaceStatement stores replacement, or deletes if it is nil. It does not retain name.
func (t *statementTable) replaceStatement(name string, replacement *statement) (previous *statement) {
	if previous = t.byName[name]; previous != nil {
		t.byteCount -= len(name) + previous.EstimateBytes()
		delete(t.byName, name)
	}
	if replacement != nil {
		if t.byName == nil {
			t.byName = map[string]*statement{}
		}
		t.byteCount += len(name) + replacement.EstimateBytes()
		t.byName[strings.Clone(name)] = replacement
	}
	return previous
}

// planStatement validates s against the schema that it would see now and fixes its parameter types.
func (c *connection) planStatement(s *statement) (err error) {
	if s.plan != nil {
		return nil
	}
	if s.Kind != command.KindSQL {
		s.plan = s.GetStaticPlan()
		return nil
	}
	if c.transaction.changesSchema {
		if err := c.runQueueInteractively(); err != nil {
			return err
		}
	}
	s.plan, err = c.buildPlan(s.Template)
	return err
}

// describeColumns makes the result columns of s final.
func (c *connection) describeColumns(s *statement) error {
	if err := c.planStatement(s); err != nil {
		return err
	}
	switch s.isDescribed = true; {
	case s.hasColumns:
	case s.ReturnsRows:
		s.setColumns(s.plan.Description.Columns, s.plan)
	default:
		s.setColumns(getSessionColumns(&s.Command), s.plan)
	}
	return nil
}

// getCurrentPlan returns the plan with which s runs now.
func (c *connection) getCurrentPlan(s *statement) (*plan.Plan, error) {
	if known := s.getKnownPlan(); known != nil {
		return known, nil
	}
	return c.buildPlan(s.Template)
}

// getKnownPlan returns nil if the plan of s depends on the schema at the time it runs.
func (s *statement) getKnownPlan() *plan.Plan {
	if s.plan != nil {
		return s.plan
	}
	return s.GetStaticPlan()
}

func (c *connection) buildPlan(template *plan.Template) (*plan.Plan, error) {
	if err := c.authorizeUser(false); err != nil {
		return nil, err
	}
	isInteractive := c.transaction.interactive != nil
	if c.freshDescription != nil && !isInteractive {
		if cached := template.GetPlan(c.freshDescription.SchemaVersion); cached != nil {
			return cached, nil
		}
	}
	description, err := sessionDatabase{c}.Describe(template.SQL)
	if err != nil {
		return nil, err
	}
	if !isInteractive {
		c.freshDescription = description
	}
	return c.server.plans.BuildPlan(template, description, sessionDatabase{c}, isInteractive && c.transaction.changesSchema)
}

// sessionDatabase implements plan.Database on the open transaction, or on the node without one.
type sessionDatabase struct{ *connection }

func (d sessionDatabase) Describe(sql string) (*query.Description, error) {
	if d.transaction.interactive == nil {
		return d.server.node.Describe(d.ctx, sql)
	}
	d.bufferActiveCursor()
	return d.transaction.interactive.Describe(d.ctx, sql)
}

func (d sessionDatabase) Query(statement query.Statement, results query.ResultWriter) error {
	if d.transaction.interactive == nil {
		return d.server.node.Query(d.ctx, &query.Request{Statements: []query.Statement{statement}}, results)
	}
	d.bufferActiveCursor()
	return d.transaction.interactive.Run(d.ctx, &statement, results)
}
