package pgwire

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"sync"

	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// errPortalClosed stops a statement whose remaining rows nobody can fetch.
var errPortalClosed error = query.NewError(query.ClassCanceled, "the portal is closed")

// cursor is the state of a portal between Execute messages with row limits. Its statement runs as
// a coroutine, so it holds one row at a time. A transaction runs one statement at a time, so the
// remaining rows move to memory if the client runs another statement first.
type cursor struct {
	encoder resultEncoder
	nextRow func() ([]query.Value, bool)
	stop    func()
	yield   func([]query.Value) bool
	// bufferedRows holds DataRow messages. bufferedBytes is their share of portalTable.byteCount.
	bufferedRows  []byte
	bufferedBytes int
	// spilledRows precede bufferedRows.
	spilledRows spilledRows
	// err is reported after the rows that precede it.
	err error

	socket clientSocket
	// mutex guards the two requests and isClientAwaited, which is set while the connection waits for the
	// start of a message.
	mutex                                                        sync.Mutex
	isCompletionRequested, isReadAheadRequested, isClientAwaited bool
}

// BeginRows implements query.ResultWriter.
func (r *cursor) BeginRows(columns []query.Column) error { return r.encoder.BeginRows(columns) }

// WriteRow implements query.ResultWriter.
func (r *cursor) WriteRow(row []query.Value) error {
	if !r.yield(row) {
		return errPortalClosed
	}
	return nil
}

// EndStatement implements query.ResultWriter.
func (r *cursor) EndStatement(outcome query.Outcome) error {
	if outcome.Error != nil {
		return outcome.Error
	}
	return nil
}

// openCursor starts the statement of an execution with a row limit and fetches the first rows.
func (c *connection) openCursor(run *execution, sql *query.Statement) error {
	opened := &cursor{socket: c.rawSocket}
	c.portals.addCursor()
	opened.encoder.startStatement(&c.output, run)
	ctx := service.WithCompletionRequest(c.ctx, opened.requestCompletion)
	opened.nextRow, opened.stop = iter.Pull(func(yield func([]query.Value) bool) {
		opened.yield = yield
		defer context.AfterFunc(ctx, func() { opened.requestCompletion(false) })()
		opened.err = c.transaction.interactive.Run(ctx, sql, opened)
	})
	// A later message may have closed the portal while the execution was queued.
	isClosed := run.portal.state == portalClosed
	run.portal.cursor, run.portal.state, c.transaction.activeCursor = opened, portalSuspended, opened
	err := c.fetchRows(run.portal, run.rowLimit)
	if err == nil && (run.IsWrite || run.LocksRows) {
		// A write runs to completion whether or not the client fetches all of its rows. The node restores
		// lost row locks only once their statement has ended.
		c.bufferActiveCursor()
		err = opened.err
	}
	if isClosed {
		c.closeCursor(run.portal)
	}
	return err
}

// fetchRows sends up to rowLimit rows of a suspended portal, or all if rowLimit is 0.
func (c *connection) fetchRows(source *portal, rowLimit int64) error {
	encoder := &source.cursor.encoder
	encoder.run.rowLimit, encoder.rowCount = rowLimit, 0
	defer encoder.finalizeTypes()
	for source.state == portalSuspended && !encoder.isAtRowLimit() {
		hasRow, err := source.cursor.sendRow()
		if err != nil {
			c.closeCursor(source)
			source.state = portalFailed
			return err
		}
		if !hasRow {
			c.closeCursor(source)
		}
	}
	encoder.appendCompletion(query.Outcome{})
	return nil
}

func (r *cursor) sendRow() (hasRow bool, err error) {
	if out := r.encoder.output; !r.spilledRows.isEmpty() {
		if out.buffer, err = r.spilledRows.takeRow(out.buffer); err != nil {
			return false, err
		}
		r.encoder.rowCount++
		return true, out.flushIfFull()
	}
	if len(r.bufferedRows) > 0 {
		out, length := r.encoder.output, 1+binary.BigEndian.Uint32(r.bufferedRows[1:])
		out.buffer, r.bufferedRows = append(out.buffer, r.bufferedRows[:length]...), r.bufferedRows[length:]
		r.encoder.rowCount++
		return true, out.flushIfFull()
	}
	if row, hasRow := r.nextRow(); hasRow {
		return true, r.encoder.WriteRow(row)
	}
	return false, r.err
}

// bufferActiveCursor runs the statement of the active cursor, if any, to its end.
func (c *connection) bufferActiveCursor() { c.bufferRows(math.MaxInt, false) }

// bufferRows moves rows of the active cursor, if any, to memory until it has targetBytes there or its statement ends.
// With isOptional it stops at maxReadAheadBytes or when memory is exhausted, instead of failing the statement.
func (c *connection) bufferRows(targetBytes int, isOptional bool) {
	active := c.transaction.activeCursor
	if active == nil {
		return
	}
	c.portals.byteCount -= active.bufferedBytes
	reserveMemory := func() bool {
		return c.portals.reservation.RaiseTo(c.portals.getRetainedBytes() + int64(cap(active.bufferedRows)))
	}
	if isOptional {
		targetBytes = min(targetBytes, maxReadAheadBytes-c.portals.byteCount)
	}
	for len(active.bufferedRows) < targetBytes && (!isOptional || reserveMemory()) {
		row, hasRow := active.nextRow()
		if !hasRow {
			c.transaction.activeCursor = nil
			break
		}
		var err error
		active.bufferedRows, err = active.encoder.appendRow(active.bufferedRows, row)
		if !isOptional && c.portals.byteCount+len(active.bufferedRows) > query.MaxRequestBytes {
			err = sqlstate.NewError(sqlstate.ProgramLimitExceeded, "the unfetched rows of suspended portals exceed %d bytes",
				query.MaxRequestBytes).
				WithHint("Fetch a large result to its end before running another statement in its transaction.")
		} else if !isOptional && !reserveMemory() {
			err = wire.ErrMemoryExhausted
		}
		if err != nil {
			active.stop()
			active.err = err
		}
	}
	active.bufferedBytes = len(active.bufferedRows)
	c.portals.byteCount += active.bufferedBytes
}

// closeCursor does nothing if the portal has no cursor.
func (c *connection) closeCursor(owner *portal) {
	closed := owner.cursor
	if closed == nil {
		return
	}
	closed.stop()
	closed.spilledRows.discardRows()
	if c.transaction.activeCursor == closed {
		c.transaction.activeCursor = nil
	}
	c.portals.byteCount -= closed.bufferedBytes
	c.portals.cursorCount--
	owner.cursor, owner.state = nil, portalDone
}
