package pgwire

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

const (
	// defaultKeepAliveInterval is well below the node's timeout for idle transactions.
	defaultKeepAliveInterval = 10 * time.Second
	keepAliveTimeout         = 10 * time.Second
	// keepAliveBytes exceeds the rows that a leader sends ahead of a follower's client.
	keepAliveBytes = 512 << 10
	// maxReadAheadBytes limits the rows that are buffered only to keep a transaction alive. It leaves room for new portals.
	maxReadAheadBytes = query.MaxRequestBytes - 1<<20
)

func (t *portalTable) addCursor() {
	if t.cursorCount++; t.cursorCount == 1 {
		t.keepAliveTime = time.Now()
	}
}

// requestCompletion makes the connection run the statement of r to its end without a message from the client.
// See bufferRows for isOptional. It may be called from any goroutine.
func (r *cursor) requestCompletion(isOptional bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCompletionRequested, r.isReadAheadRequested = r.isCompletionRequested || !isOptional, true
	if r.isClientAwaited {
		_ = r.socket.SetReadDeadline(time.Now())
	}
}

// setClientAwaited reports whether completion is required, and whether it has been requested at all. r may be nil.
func (r *cursor) setClientAwaited(isAwaited bool) (isRequired, isRequested bool) {
	if r == nil {
		return false, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClientAwaited = isAwaited
	return r.isCompletionRequested, r.isReadAheadRequested
}

// waitWithSuspendedPortals maintains the transaction until a message starts or the idle timeout expires.
func (c *connection) waitWithSuspendedPortals() error {
	interval := cmp.Or(c.server.options.keepAliveInterval, defaultKeepAliveInterval)
	for idleDeadline := time.Now().Add(c.getIdleTimeout()); ; {
		if time.Since(c.portals.keepAliveTime) >= interval {
			c.keepTransactionAlive()
			c.portals.keepAliveTime = time.Now()
		}
		c.setReadTimeout(max(1, min(time.Until(idleDeadline), interval-time.Since(c.portals.keepAliveTime))))
		active, err := c.transaction.activeCursor, os.ErrDeadlineExceeded
		if !c.isBusy() && !c.mayBeginRequest() {
			return err
		}
		if isRequired, _ := active.setClientAwaited(true); !isRequired {
			_, err = c.reader.PeekType()
		}
		if isRequired, isRequested := active.setClientAwaited(false); isRequired {
			c.bufferActiveCursor()
		} else if isRequested {
			c.readRowsAhead(active)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(idleDeadline) {
			return err
		}
	}
}

// readRowsAhead buffers the rows of active. While memory.Requests is scarce, it continues beyond keepAliveBytes only
// if it can spill them.
func (c *connection) readRowsAhead(active *cursor) {
	for previousBytes := -1; len(active.bufferedRows) > previousBytes; {
		if len(active.bufferedRows) >= keepAliveBytes && memory.Requests.IsScarce() && !c.spillRows(active) {
			return
		}
		previousBytes = len(active.bufferedRows)
		c.bufferRows(previousBytes+keepAliveBytes, true)
	}
}

// spillRows reports whether it has moved the buffered rows of active to its temporary file, and released their memory.
func (c *connection) spillRows(active *cursor) bool {
	if !active.spilledRows.appendRows(active.bufferedRows, c.server.options.TemporaryDirectory) {
		return false
	}
	c.portals.byteCount -= active.bufferedBytes
	active.bufferedRows, active.bufferedBytes = nil, 0
	c.portals.reservation.Resize(c.portals.getRetainedBytes())
	return true
}

// keepTransactionAlive resets the leader's idle timer, which runs as soon as the leader has sent the last row.
// If the transaction has ended, its portals fail, because their rows are no longer locked.
func (c *connection) keepTransactionAlive() {
	if active := c.transaction.activeCursor; active != nil && !c.server.node.IsLeader() {
		c.bufferRows(len(active.bufferedRows)+keepAliveBytes, true)
	}
	if c.transaction.activeCursor != nil { // The statement is still running on the leader.
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), keepAliveTimeout)
	defer cancel()
	if _, err := c.transaction.interactive.Describe(ctx, &query.Statement{SQL: "SELECT 1"}); err != nil && ctx.Err() == nil && query.GetClass(err) != query.ClassOverloaded {
		c.portals.unnamed.failCursor(err)
		for _, named := range c.portals.byName {
			named.failCursor(err)
		}
	}
}

// failCursor replaces the unfetched rows of p, which may be nil, by err.
func (p *portal) failCursor(err error) {
	if p != nil && p.cursor != nil {
		p.cursor.bufferedRows, p.cursor.err = nil, err
		p.cursor.spilledRows.discardRows()
	}
}
