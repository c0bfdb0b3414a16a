package clientsession

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

const keepAliveTimeout = 10 * time.Second

// completionRequests is the only state of a session that other goroutines use.
type completionRequests struct {
	mutex sync.Mutex
	// isWaiting is set between BeginWait and EndWait.
	isWaiting, isRequested, isRequired bool
}

// setWaiting reports whether completion has been requested, and whether it is required.
func (r *completionRequests) setWaiting(isWaiting bool) (isRequested, isRequired bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isWaiting = isWaiting
	return r.isRequested, r.isRequired
}

// cursorSet holds the cursors that have not been closed.
type cursorSet struct {
	open []*Cursor
	// active is the cursor whose call of the session's transaction is suspended, or nil.
	active *Cursor
	// independentCount is the number of cursors whose own transaction is open.
	independentCount int
	bufferedBytes    int
	reservation      memory.Reservation
	// keepAliveTime is when the transaction was last kept from its idle timeout.
	keepAliveTime time.Time
}

func (s *cursorSet) addCursor(added *Cursor) {
	if s.open = append(s.open, added); len(s.open) == 1 {
		s.keepAliveTime = time.Now()
	}
	if added.independent != nil {
		s.independentCount++
	} else {
		s.active = added
	}
}

func (s *cursorSet) removeCursor(removed *Cursor) {
	s.open = slices.DeleteFunc(s.open, func(candidate *Cursor) bool { return candidate == removed })
}

func (s *cursorSet) stopActiveCursor() {
	if s.active != nil {
		s.active.stopStatement()
	}
}

// BufferActiveCursor makes the transaction free for another call.
func (s *Session) BufferActiveCursor() {
	if active := s.cursors.active; active != nil {
		active.bufferAllRows()
	}
}

// NeedsMaintenance reports whether the adapter must wait for its client between BeginWait and EndWait, and call KeepAlive.
func (s *Session) NeedsMaintenance() bool { return len(s.cursors.open) > 0 && s.transaction != nil }

// requestCompletion makes the session run the statement of c to its end without a message from the client. See
// bufferRows for isOptional. It may be called from any goroutine.
func (c *Cursor) requestCompletion(isOptional bool) {
	r := &c.completion
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRequested, r.isRequired = true, r.isRequired || !isOptional
	if r.isWaiting {
		c.session.InterruptWait()
	}
}

// BeginWait precedes a wait for the client, and reports whether that may block. EndWait must follow either way.
func (s *Session) BeginWait() (mayBlock bool) {
	if s.cursors.active == nil {
		return true
	}
	_, isRequired := s.cursors.active.completion.setWaiting(true)
	return !isRequired
}

// EndWait does what the node has requested for the active cursor.
func (s *Session) EndWait() {
	active := s.cursors.active
	if active == nil {
		return
	}
	if isRequested, isRequired := active.completion.setWaiting(false); isRequired {
		active.bufferAllRows()
	} else if isRequested {
		active.readRowsAhead()
	}
}

// KeepAlive resets the leader's idle timer, which runs as soon as the leader has sent the last row, if interval has
// passed. If the transaction has ended, its cursors fail, because their rows are no longer locked. KeepAlive returns
// the time until it is due again.
func (s *Session) KeepAlive(ctx context.Context, interval time.Duration, isLeader bool) time.Duration {
	set := &s.cursors
	if elapsed := time.Since(set.keepAliveTime); elapsed < interval {
		return interval - elapsed
	}
	if set.active != nil && !isLeader {
		set.active.bufferRows(len(set.active.bufferedRows)+readAheadStepBytes, true)
	}
	if set.active == nil { // Otherwise the statement is still running on the leader.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepAliveTimeout)
		defer cancel()
		if _, err := s.transaction.Describe(ctx, &query.Statement{SQL: "SELECT 1"}); err != nil && ctx.Err() == nil && query.GetClass(err) != query.ClassOverloaded {
			for _, failed := range set.open {
				failed.discardRows()
				failed.failStatement(err)
			}
		}
	}
	set.keepAliveTime = time.Now()
	return interval
}
