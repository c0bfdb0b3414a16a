package clientsession

import (
	"math"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	// readAheadStepBytes exceeds the rows that a leader sends ahead of a follower's client.
	readAheadStepBytes = 512 << 10
	// MaxReadAheadBytes limits the rows that are buffered only to keep a transaction alive.
	MaxReadAheadBytes = query.MaxRequestBytes - 1<<20
	// maxHeldBytes is the size from which the rows of a cursor that outlives its transaction move to a file.
	maxHeldBytes = 4 << 20
)

var errMemoryExhausted = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)

// recountRows updates the session's account of buffered rows.
func (c *Cursor) recountRows() {
	set := &c.session.cursors
	set.bufferedBytes += len(c.bufferedRows) - c.countedBytes
	if c.countedBytes = len(c.bufferedRows); set.bufferedBytes == 0 || c.countedBytes == 0 {
		set.reservation.Resize(int64(set.bufferedBytes))
	}
}

// bufferRows moves rows to memory until c has targetBytes there or its statement ends. With isOptional it stops at
// MaxReadAheadBytes or when memory is exhausted, instead of failing the statement.
func (c *Cursor) bufferRows(targetBytes int, isOptional bool) {
	defer c.recountRows()
	set := &c.session.cursors
	otherBytes := set.bufferedBytes - c.countedBytes
	reserveMemory := func() bool { return set.reservation.RaiseTo(int64(otherBytes + cap(c.bufferedRows))) }
	if isOptional {
		targetBytes = min(targetBytes, MaxReadAheadBytes-otherBytes)
	}
	for len(c.bufferedRows) < targetBytes && (!isOptional || reserveMemory()) {
		row, hasRow := c.pullRow()
		if !hasRow {
			return
		}
		switch c.bufferedRows = appendBufferedRow(c.bufferedRows, row); {
		case isOptional:
		case otherBytes+len(c.bufferedRows) > query.MaxRequestBytes:
			c.failStatement(query.NewSQLError(sqlstate.ProgramLimitExceeded, "the unfetched rows of suspended portals exceed %d bytes", query.MaxRequestBytes).
				WithHint("Fetch a large result to its end before running another statement in its transaction."))
		case !reserveMemory():
			c.failStatement(errMemoryExhausted)
		}
	}
}

func (c *Cursor) failStatement(err error) {
	c.stopStatement()
	c.err = err
}

// bufferAllRows ends the statement. In a PostgreSQL database only the disk limits the rows.
func (c *Cursor) bufferAllRows() {
	if settings := c.session.Settings; settings != nil && settings.IsPostgres() {
		for c.bufferRows(maxHeldBytes, false); c.resume != nil && c.spillRows(math.MaxInt64); {
			c.bufferRows(maxHeldBytes, false)
		}
	}
	c.bufferRows(math.MaxInt, false)
}

// readRowsAhead buffers rows while it can. While memory.Requests is scarce, it continues beyond readAheadStepBytes
// only if it can spill them.
func (c *Cursor) readRowsAhead() {
	for previousBytes := -1; len(c.bufferedRows) > previousBytes; {
		if len(c.bufferedRows) >= readAheadStepBytes && memory.Requests.IsScarce() && !c.spillRows(MaxReadAheadBytes) {
			return
		}
		previousBytes = len(c.bufferedRows)
		c.bufferRows(previousBytes+readAheadStepBytes, true)
	}
}

// spillRows reports whether it has moved the buffered rows to the temporary file, and released their memory. It
// refuses once the file has maxFileBytes.
func (c *Cursor) spillRows(maxFileBytes int64) bool {
	if c.spilledRows.writeOffset >= maxFileBytes || !c.spilledRows.appendRows(c.bufferedRows, c.session.TemporaryDirectory) {
		return false
	}
	c.bufferedRows = nil
	c.recountRows()
	return true
}
