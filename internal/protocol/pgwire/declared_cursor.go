package pgwire

import (
	"bytes"
	"cmp"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// binaryFormat selects the binary format for all columns.
var binaryFormat = wire.Formats{0, 1}

// declareCursor runs DECLARE. As in PostgreSQL, the cursor is a portal.
func (c *connection) declareCursor(declare *execution) error {
	if c.session.Status() == clientsession.StatusIdle && !declare.Postgres.IsHoldable {
		return query.NewSQLError(sqlstate.NoActiveTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	if c.portals.findPortal(declare.Name) != nil {
		return query.NewSQLError(sqlstate.DuplicateCursor, "cursor %.64q already exists", declare.Name)
	}
	template, err := command.NewPostgresTemplate(strings.Clone(declare.SQL), declare.DeclaredTypes)
	if err != nil {
		return err
	}
	run := execution{settings: declare.settings, binding: binding{
		statement:        &statement{Template: template, scriptOffset: declare.scriptOffset + declare.Postgres.PositionOffset},
		parameterFormats: bytes.Clone(declare.parameterFormats), parameterData: bytes.Clone(declare.parameterData),
	}}
	if declare.described != nil {
		run.described = &query.Description{ParameterTypes: declare.described.ParameterTypes}
	}
	if declare.Postgres.IsBinary {
		run.resultFormats = binaryFormat
	}
	if err := cmp.Or(c.runQueueInteractively(), c.admitStatement(&run)); err != nil {
		return err
	}
	defer c.startStatementTimer()()
	opened, err := c.startDeclaredCursor(&run)
	if err != nil {
		return run.locateError(err)
	}
	run.described = &query.Description{Columns: opened.Columns, ReturnsRows: true}
	if opened.encoder.startStatement(&c.output, &run); run.IsWrite || run.LocksRows {
		err = opened.Complete()
	}
	if err == nil {
		err = opened.encoder.BeginRows(opened.Columns)
	}
	if err == nil {
		err = c.portals.addPortal(declare.Name, &run.binding, len(run.parameterData)+template.EstimateBytes())
	}
	if err != nil {
		opened.Close()
		return err
	}
	declared := c.portals.findPortal(declare.Name)
	declared.cursor, declared.state, declared.isHoldable = opened, portalSuspended, declare.Postgres.IsHoldable
	return nil
}

// startDeclaredCursor chooses the node as runPostgresStatement does.
func (c *connection) startDeclaredCursor(run *execution) (*cursor, error) {
	sql, _ := c.buildPostgresStatement(run, nil)
	if !run.IsWrite && !run.LocksRows && c.session.CanReadLocally() {
		if opened, err := c.startCursor(sql); !c.isHiddenWrite(err) {
			return opened, err
		}
		c.session.AddStatement(true, false)
	}
	if err := c.acquireTransaction(true); err != nil {
		return nil, err
	}
	return c.startCursor(sql)
}

func (c *connection) getCursor(name string) (*portal, error) {
	if found := c.portals.findPortal(name); found != nil {
		return found, nil
	}
	return nil, query.NewSQLError(sqlstate.InvalidCursorName, "cursor %.64q does not exist", name)
}

// executeFetch runs FETCH or MOVE.
func (c *connection) executeFetch(run *execution) error {
	if err := cmp.Or(c.runQueueInteractively(), c.authorizeStatement(false)); err != nil {
		return err
	}
	source, err := c.getCursor(run.Name)
	if err != nil {
		return err
	}
	fetched, skippedCount := source.cursor, run.Postgres.SkippedCount
	if fetched == nil {
		return query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, "portal %.64q cannot be run", run.Name)
	}
	if run.Postgres.IsAbsolute {
		skippedCount -= fetched.position
	}
	if skippedCount < 0 {
		return query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, "cursor can only scan forward")
	}
	if run.description == describeRowsOnly { // A simple query has no formats of its own.
		run.resultFormats = source.resultFormats
	}
	defer c.startStatementTimer()()
	c.encoder.startStatement(&c.output, run)
	returnsRows := run.Tag == "FETCH"
	if returnsRows {
		if err := c.encoder.BeginRows(fetched.Columns); err != nil {
			return err
		}
	}
	rowCount := int64(0)
	for ; rowCount < run.Postgres.RowCount; skippedCount-- {
		row, hasRow, err := fetched.NextRow()
		if hasRow && skippedCount <= 0 {
			if rowCount++; returnsRows {
				err = c.encoder.WriteRow(row)
			}
		}
		if err != nil {
			source.closeCursor(portalFailed)
			return err
		}
		if !hasRow {
			break
		}
		fetched.position++
	}
	c.output.buffer = wire.AppendCommandComplete(c.output.buffer, run.Tag, true, rowCount)
	return nil
}

// closeCursors runs CLOSE. An empty name stands for ALL.
func (c *connection) closeCursors(name string) error {
	if name == "" {
		c.closePortalsAfter(0)
		return nil
	}
	_, err := c.getCursor(name)
	c.closePortal(name)
	return err
}

// completeHoldableCursors precedes a commit, after which their statements could not continue.
func (c *connection) completeHoldableCursors() error {
	for _, candidate := range c.portals.byName {
		if candidate.isHoldable && !candidate.isHeld && candidate.cursor != nil {
			stopTimer := c.startStatementTimer()
			err := candidate.cursor.Complete()
			if stopTimer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// holdCursors follows the end of a transaction, which has closed the other portals.
func (t *portalTable) holdCursors() {
	for _, held := range t.byName {
		held.isHeld = true
	}
}
