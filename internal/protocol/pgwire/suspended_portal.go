package pgwire

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"quorate/internal/query"
)

const (
	// defaultKeepAliveInterval is well below the node's timeout for idle transactions.
	defaultKeepAliveInterval = 10 * time.Second
	keepAliveTimeout         = 10 * time.Second
	// keepAliveBytes exceeds the rows that a leader sends ahead of a follower's client.
	keepAliveBytes = 512 << 10
)

func (t *portalTable) addCursor() {
	if t.cursorCount++; t.cursorCount == 1 {
		t.keepAliveTime = time.Now()
	}
}

// requestCompletion makes the connection run the statement of r to its end without a message from the client.
// It may be called from any goroutine.
func (r *cursor) requestCompletion() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isCompletionRequested = true; r.isClientAwaited {
		_ = r.socket.SetReadDeadline(time.Now())
	}
}

// setClientAwaited reports whether completion has been requested. r may be nil.
func (r *cursor) setClientAwaited(isAwaited bool) bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClientAwaited = isAwaited
	return r.isCompletionRequested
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
		if !active.setClientAwaited(true) {
			_, err = c.reader.PeekType()
		}
		if active.setClientAwaited(false) {
			c.bufferActiveCursor()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(idleDeadline) {
			return err
		}
	}
}

// keepTransactionAlive resets the leader's idle timer, which runs as soon as the leader has sent the last row.
// If the transaction has ended, its portals fail, because their rows are no longer locked.
func (c *connection) keepTransactionAlive() {
	if active := c.transaction.activeCursor; active != nil && !c.server.node.IsLeader() && c.portals.byteCount < query.MaxRequestBytes/2 {
		c.bufferRows(len(active.bufferedRows) + keepAliveBytes)
	}
	if c.transaction.activeCursor != nil { // The statement is still running on the leader.
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), keepAliveTimeout)
	defer cancel()
	if _, err := c.transaction.interactive.Describe(ctx, "SELECT 1"); err != nil && ctx.Err() == nil && query.GetClass(err) != query.ClassOverloaded {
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
	}
}
