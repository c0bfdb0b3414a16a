package clientsession

import (
	"context"
	"encoding/binary"
	"iter"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
)

// ErrCursorClosed stops a statement whose remaining rows nobody can fetch.
var ErrCursorClosed error = query.NewError(query.ClassCanceled, "the portal is closed")

// rowHeaderBytes is the size of the length that precedes each buffered row.
const rowHeaderBytes = 4

// Cursor is a statement whose rows the client fetches in parts. The statement runs as a coroutine, so it holds one
// row at a time. A transaction runs one statement at a time, so the remaining rows move to memory if the client runs
// another first. A read that needs no transaction is independent: it has a read-only one of its own.
type Cursor struct {
	session *Session
	// Columns is valid if HasColumns is set. Outcome is valid once NextRow has returned no row.
	Columns    []query.Column
	HasColumns bool
	Outcome    query.Outcome

	// resume continues the statement, and stop abandons it. Both are nil once it has ended.
	resume func() ([]query.Value, bool)
	stop   func()
	yield  func([]query.Value) bool
	// independent is the cursor's own transaction, or nil.
	independent service.Transaction
	completion  completionRequests

	// spilledRows precede bufferedRows. countedBytes is the share of cursorSet.bufferedBytes.
	spilledRows  spilledRows
	bufferedRows []byte
	countedBytes int
	row          []query.Value
	// err is reported after the rows that precede it.
	err error
}

// cursorWriter is the query.ResultWriter of a cursor's statement.
type cursorWriter Cursor

func (w *cursorWriter) BeginRows(columns []query.Column) error {
	w.Columns, w.HasColumns = columns, true
	return w.WriteRow(nil) // It ends OpenCursor.
}

func (w *cursorWriter) WriteRow(row []query.Value) error {
	if !w.yield(row) {
		return ErrCursorClosed
	}
	return nil
}

func (w *cursorWriter) EndStatement(outcome query.Outcome) error {
	w.Outcome = outcome
	return nil
}

// OpenCursor is Run up to the columns of statement, which must stay unchanged until the cursor is closed.
func (s *Session) OpenCursor(ctx context.Context, statement *query.Statement) (_ *Cursor, err error) {
	if err := s.prepareCall(ctx, statement); err != nil {
		return nil, err
	}
	c, transaction, callContext := &Cursor{session: s}, s.transaction, ctx
	if transaction == nil {
		if c.independent, err = s.Database.Begin(ctx, service.TransactionOptions{ReadOnly: true}); err != nil {
			return nil, err
		}
		transaction = c.independent
	} else {
		ctx = service.WithCompletionRequest(ctx, c.requestCompletion)
	}
	s.cursors.addCursor(c)
	c.resume, c.stop = iter.Pull(func(yield func([]query.Value) bool) {
		if c.yield = yield; c.independent == nil {
			defer context.AfterFunc(ctx, func() { c.requestCompletion(false) })()
		}
		if c.err = transaction.Run(ctx, statement, (*cursorWriter)(c)); c.err == nil && c.Outcome.Error != nil {
			c.err = c.Outcome.Error
		}
		s.effects.recordOutcome(c.Outcome)
	})
	if c.pullRow(); !c.HasColumns && NeedsLockAnswer(c.Outcome) && s.LockHolder != nil {
		var results withheldRows
		c.Outcome, c.err = s.answerLockCalls(callContext, statement, c.Outcome, &results)
		c.Columns, c.HasColumns, c.bufferedRows = results.columns, results.hasColumns, results.encoded
		s.effects.recordOutcome(c.Outcome)
		c.recountRows()
	}
	if !c.HasColumns && c.err != nil {
		c.Close()
		return nil, c.err
	}
	return c, nil
}

// pullRow continues the statement.
func (c *Cursor) pullRow() (row []query.Value, hasRow bool) {
	if c.resume != nil {
		if row, hasRow = c.resume(); !hasRow {
			c.stopStatement()
		}
	}
	return row, hasRow
}

func (c *Cursor) stopStatement() {
	if c.stop == nil {
		return
	}
	c.stop()
	c.resume, c.stop = nil, nil
	if set := &c.session.cursors; c.independent != nil {
		c.independent.Rollback()
		set.independentCount--
	} else {
		set.active = nil
	}
}

// NextRow returns a row that is valid until the next call of a method of the session.
func (c *Cursor) NextRow() (row []query.Value, hasRow bool, err error) {
	var encoded []byte
	switch {
	case !c.spilledRows.isEmpty():
		if encoded, err = c.spilledRows.takeRow(); err != nil {
			return nil, false, err
		}
	case len(c.bufferedRows) > 0:
		c.row, c.bufferedRows = cutBufferedRow(c.row, c.bufferedRows)
		return c.row, true, nil
	default:
		if row, hasRow = c.pullRow(); hasRow {
			return row, true, nil
		}
		return nil, false, c.err
	}
	reader := codec.NewReader(encoded)
	c.row = query.ReadValues(&reader, c.row)
	return c.row, true, nil
}

func appendBufferedRow(buffer []byte, row []query.Value) []byte {
	start := len(buffer)
	buffer = query.AppendValues(binary.BigEndian.AppendUint32(buffer, 0), row)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-rowHeaderBytes))
	return buffer
}

// cutBufferedRow decodes the first row of buffer into row.
func cutBufferedRow(row []query.Value, buffer []byte) (_ []query.Value, rest []byte) {
	end := rowHeaderBytes + int(binary.BigEndian.Uint32(buffer))
	reader := codec.NewReader(buffer[rowHeaderBytes:end])
	return query.ReadValues(&reader, row), buffer[end:]
}

// Complete runs the statement to its end, keeps the unfetched rows in memory, and returns the statement's error.
func (c *Cursor) Complete() error {
	c.bufferAllRows()
	return c.err
}

// Close abandons the statement and frees the rows. It must be called once.
func (c *Cursor) Close() {
	c.stopStatement()
	c.discardRows()
	c.session.cursors.removeCursor(c)
}

func (c *Cursor) discardRows() {
	c.spilledRows.discardRows()
	c.bufferedRows = nil
	c.recountRows()
}
