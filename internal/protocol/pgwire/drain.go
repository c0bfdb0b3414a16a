package pgwire

import (
	"context"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/protocol/drain"
	"quorate/internal/sql/sqlstate"
)

// drainingParameter is reported as "on" to ask a client to close its connection. The protocol has no message for that.
const drainingParameter = "quorate.draining"

// connectionDrain is the part of a connection that a drain uses.
type connectionDrain struct {
	// isBetweenTransactions is valid while the connection is not busy. It is false during the startup.
	isBetweenTransactions atomic.Bool
	// hasExecuted is set from the first command of a request other than an empty one until its ReadyForQuery.
	hasExecuted bool
	// firstUseTime is the monotonic time at which the first such request ended, or 0.
	firstUseTime time.Duration

	// Only Drain uses these: transitionCount has had the value observedCount since observedTime.
	observedCount uint64
	observedTime  time.Time
}

// Drain serves the open connections until their clients have closed them, they are idle, or they are between
// transactions after plan.EvictionTime. Shutdown must follow.
func (s *Server) Drain(ctx context.Context, plan drain.Plan) error {
	// A client that is asked to leave connects again at once, and would lose a second if its SYN were dropped.
	plan.CloseListener()
	return s.drain.WaitUntil(ctx, plan, func() bool {
		connections := s.listConnections()
		for _, c := range connections {
			if count := c.transitionCount.Load(); count != c.drain.observedCount || c.drain.observedTime.IsZero() {
				c.drain.observedCount, c.drain.observedTime = count, time.Now()
			}
			isUnused := !c.isBusy() && c.drain.isBetweenTransactions.Load()
			isStarting := c.drain.observedCount == 0
			if isUnused && time.Since(c.drain.observedTime) >= drain.IdleTimeout || (isUnused || isStarting) && s.drain.IsEvicting() {
				_ = c.rawSocket.SetReadDeadline(time.Now())
			}
		}
		return len(connections) == 0
	})
}

func newShutdownError() error {
	return sqlstate.NewFatal(sqlstate.AdminShutdown, "terminating connection because the node is shutting down")
}

// updateDrainState precedes each ReadyForQuery.
func (c *connection) updateDrainState() {
	if c.drain.hasExecuted && c.drain.firstUseTime == 0 {
		c.drain.firstUseTime = timeutil.ReadMonotonicClock()
	}
	c.drain.hasExecuted = false
	if isAbsent := !c.holdsState(); isAbsent != c.drain.isBetweenTransactions.Load() {
		c.drain.isBetweenTransactions.Store(isAbsent)
	}
	if c.server.drain.IsDraining() || c.isAskedToLeave() { // A pool may start to listen only after the startup.
		c.output.appendParameterStatus(drainingParameter, "on")
	}
}

// mayBeginRequest reports whether the connection may read another request.
func (c *connection) mayBeginRequest() bool {
	return !c.server.isClosing.Load() && (!c.server.drain.IsEvicting() || c.holdsState())
}

// checkValidationQuery fails the empty query with which a pool validates a connection, so that it takes another.
// The error means "not executed", so it never follows another command of the request.
func (c *connection) checkValidationQuery() error {
	if c.server.drain.IsDraining() && !c.holdsState() && !c.drain.hasExecuted {
		return newShutdownError()
	}
	if c.isAskedToLeave() && !c.drain.hasExecuted {
		return sqlstate.NewFatal(sqlstate.AdminShutdown, "terminating connection because the node is slower than the others; connect again")
	}
	return nil
}
