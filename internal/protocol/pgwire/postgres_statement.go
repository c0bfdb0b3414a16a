package pgwire

import (
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file sends the statements of a PostgreSQL database. They travel as the client's text with their
// parameters, and the executing node compiles them.

// newPostgresStatement returns the statement for sql in the current session, without parameters.
func (c *connection) newPostgresStatement(sql string) query.Statement {
	return query.Statement{SQL: sql, Analysis: scan.Classify(sql).Analysis, Settings: c.settings.Current.GetStatementSettings(), SessionID: c.session.ID}
}

// buildPostgresStatement appends the parameters of run to values.
func (c *connection) buildPostgresStatement(run *execution, values []query.Value) (query.Statement, []query.Value) {
	sql := query.Statement{
		SQL: run.SQL, Analysis: run.Postgres.Analysis, Settings: run.settings.GetStatementSettings(), LockTimeout: run.settings.LockTimeout,
		ParameterTypes: run.DeclaredTypes, ColumnSignature: run.columnSignature,
	}
	if run.described != nil {
		sql.ParameterTypes = run.described.ParameterTypes
	}
	if run.Postgres.ReadsSequenceState {
		sql.Sequences = c.session.GetSequenceValues()
	}
	start, fields := len(values), wire.NewFields(run.parameterData)
	for index := range run.DeclaredTypes {
		switch data, isNull := fields.ReadParameter(); {
		case isNull:
			values = append(values, query.Value{})
		case run.parameterFormats.IsBinary(index):
			values = append(values, decodeInteger(query.NewBlob(data), sql.ParameterTypes, index))
		default:
			values = append(values, decodeInteger(query.NewTextBytes(data), sql.ParameterTypes, index))
		}
	}
	if run.copy != nil && run.Kind == command.KindCopyFrom {
		values, sql.ParameterTypes, sql.Load = run.copy.appendParameters(values[:start]), nil, run.copy.load
	}
	sql.Parameters = values[start:]
	return sql, values
}

// decodeInteger decodes a valid parameter of an integer type here, where that does not delay the single writer.
func decodeInteger(parameter query.Value, typeOIDs []uint32, index int) query.Value {
	if index >= len(typeOIDs) {
		return parameter
	}
	dataType := types.FindByOID(typeOIDs[index])
	if dataType != types.Int8 && dataType != types.Int4 && dataType != types.Int2 {
		return parameter
	}
	parse := (*types.Type).ParseText
	if parameter.Kind() == query.KindBlob {
		parse = (*types.Type).ParseBinary
	}
	if number, err := parse(dataType, nil, parameter.Bytes()); err == nil {
		return number
	}
	return parameter
}

// isHiddenWrite reports whether err is the refusal of a write, such as one in a function, by a node that was asked to read.
func (c *connection) isHiddenWrite(err error) bool {
	return err != nil && query.ConvertError(err).Code == sqlstate.ReadOnlyTransaction && c.authorizeStatement(true) == nil
}

// runPostgresStatement is the part of runInteractively for a PostgreSQL database.
func (c *connection) runPostgresStatement(run *execution) error {
	defer func() { c.values = resetSlice(c.values, maxRetainedCount) }()
	var sql query.Statement
	sql, c.values = c.buildPostgresStatement(run, c.values)
	if !run.IsWrite && !run.LocksRows && c.session.CanReadLocally() {
		err := c.authorizeUser(false)
		if err == nil {
			err = c.sendStatement(run, &sql)
		}
		if !c.isHiddenWrite(err) || run.portal == nil && c.encoder.hasColumns {
			return err
		}
		c.session.AddStatement(true, false)
	}
	if err := c.acquireTransaction(true); err != nil {
		return err
	}
	return c.sendStatement(run, &sql)
}

// runPostgresRequest is the part of runQueueAsRequest for a PostgreSQL database.
func (b *batch) runPostgresRequest() error {
	c := b.connection
	outputLength, flushCount := len(c.output.buffer), c.output.flushCount
	err := b.sendPostgresRequest()
	if !c.queue.hasWrite && c.output.flushCount == flushCount && c.isHiddenWrite(b.failure) {
		c.output.buffer, c.queue.hasWrite = c.output.buffer[:outputLength], true
		if c.session.AddStatement(true, false); c.queue.isRollingBack {
			return c.runQueueInteractively()
		}
		err = b.sendPostgresRequest()
	}
	return b.finishQueue(err)
}

func (b *batch) sendPostgresRequest() error {
	c := b.connection
	b.startRequest()
	for b.index = range c.queue.executions {
		run := &c.queue.executions[b.index]
		if err := b.checkBatched(run); err != nil {
			b.index = 0
			return err
		}
		var sql query.Statement
		sql, b.values = c.buildPostgresStatement(run, b.values)
		if err := c.session.AddToRequest(&sql); err != nil {
			return err
		}
		b.request.Statements = append(b.request.Statements, sql)
	}
	return b.sendRequest()
}

// describePostgresStatement validates s against the schema that it would see now, and fixes its types.
func (c *connection) describePostgresStatement(s *statement) error {
	sql := c.newPostgresStatement(s.SQL)
	sql.ParameterTypes = s.DeclaredTypes
	description, err := c.describeSQL(&sql)
	if err != nil {
		return s.locateError(err)
	}
	if s.described = description; description.ReturnsRows {
		s.columnSignature = query.ComputeColumnSignature(description.Columns)
	}
	return nil
}

// describeSQL first runs the queued statements on which the description can depend.
func (c *connection) describeSQL(sql *query.Statement) (*query.Description, error) {
	if c.session.Traits.ChangesSchema || c.queue.mayChangeSettings {
		if err := c.runQueueInteractively(); err != nil {
			return nil, err
		}
		sql.Settings = c.settings.Current.GetStatementSettings()
	}
	if err := c.authorizeUser(false); err != nil {
		return nil, err
	}
	defer c.startStatementTimer()()
	return c.session.Describe(c.ctx, sql)
}

// locateError makes the position of err, an error of s, refer to the text that the client sent.
func (s *statement) locateError(err error) error {
	if err == nil || s.Postgres == nil {
		return err
	}
	return addPositionOffset(err, s.scriptOffset+s.Postgres.PositionOffset)
}

func addPositionOffset(err error, characterCount int) error {
	failure, found := err.(*query.Error) //nolint:errorlint // A wrapping error has its own message and no position.
	if !found || failure.Position == 0 || characterCount == 0 {
		return err
	}
	located := *failure
	located.Position += characterCount
	return &located
}
