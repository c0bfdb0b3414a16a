package pgwire

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"quorate/internal/clientsession"
	"quorate/internal/query"
)

// cursor is the state of a portal between Execute messages with row limits, or of DECLARE.
type cursor struct {
	*clientsession.Cursor
	encoder resultEncoder
	// position is the number of rows that FETCH and MOVE have passed.
	position int64
}

// startCursor starts sql, and copies what the caller may reuse.
func (c *connection) startCursor(sql query.Statement) (*cursor, error) {
	sql.Parameters, sql.Sequences = slices.Clone(sql.Parameters), slices.Clone(sql.Sequences)
	opened, err := c.session.OpenCursor(c.ctx, &sql)
	if err != nil {
		return nil, err
	}
	return &cursor{Cursor: opened}, nil
}

// openCursor starts the statement of an execution with a row limit and fetches the first rows.
func (c *connection) openCursor(run *execution, sql query.Statement) error {
	// A later message may have closed the portal while the execution was queued.
	owner, isClosed := run.portal, run.portal.state == portalClosed
	opened, err := c.startCursor(sql)
	if err != nil {
		if !isClosed {
			owner.state = portalFailed
		}
		return err
	}
	owner.cursor, owner.state = opened, portalSuspended
	if opened.encoder.startStatement(&c.output, run); opened.HasColumns {
		err = opened.encoder.BeginRows(opened.Columns)
	}
	if err == nil {
		err = c.fetchRows(owner, run.rowLimit)
	}
	if err == nil && owner.cursor != nil && (run.IsWrite || run.LocksRows) {
		// A write runs to completion whether or not the client fetches all of its rows. The node restores
		// lost row locks only once their statement has ended.
		err = opened.Complete()
	}
	if err != nil || isClosed {
		owner.closeCursor(portalFailed)
	}
	return err
}

// fetchRows sends up to rowLimit rows of a suspended portal, or all if rowLimit is 0.
func (c *connection) fetchRows(source *portal, rowLimit int64) error {
	fetched := source.cursor
	encoder := &fetched.encoder
	encoder.run.rowLimit, encoder.rowCount = rowLimit, 0
	defer encoder.finalizeTypes()
	for source.state == portalSuspended && !encoder.isAtRowLimit() {
		row, hasRow, err := fetched.NextRow()
		if hasRow {
			fetched.position++
			err = encoder.WriteRow(row)
		} else {
			encoder.appendNotices(fetched.Outcome)
		}
		if err != nil {
			source.closeCursor(portalFailed)
			return err
		}
		if !hasRow {
			source.closeCursor(portalDone)
			source.tag = fetched.Outcome.Tag
		}
	}
	encoder.appendCompletion(fetched.Outcome)
	return nil
}

// closeCursor does nothing if the portal has no cursor.
func (p *portal) closeCursor(state portalState) {
	if p.cursor != nil {
		p.cursor.Close()
		p.cursor, p.state = nil, state
	}
}

// defaultKeepAliveInterval is well below the node's timeout for idle transactions.
const defaultKeepAliveInterval = 10 * time.Second

// waitWithCursors maintains the transaction until a message starts or the idle timeout expires.
func (c *connection) waitWithCursors() error {
	interval := cmp.Or(c.server.options.keepAliveInterval, defaultKeepAliveInterval)
	for idleDeadline := time.Now().Add(c.getIdleTimeout()); ; {
		delay := c.session.KeepAlive(c.ctx, interval, c.server.node.IsLeader())
		c.setReadTimeout(max(1, min(time.Until(idleDeadline), delay)))
		err := os.ErrDeadlineExceeded
		if !c.isBusy() && !c.mayBeginRequest() || c.hasLostLocks.Load() {
			return err
		}
		if c.session.BeginWait() {
			_, err = c.reader.PeekType()
		}
		if c.session.EndWait(); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(idleDeadline) {
			return err
		}
	}
}

// interruptWait implements clientsession.Config.InterruptWait.
func (c *connection) interruptWait() { _ = c.rawSocket.SetReadDeadline(time.Now()) }
