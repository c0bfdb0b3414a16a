package httpapi

import (
	"context"

	"github.com/valyala/fasthttp"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/drain"
)

// Drain ends each connection with its next response, and waits for the requests in flight and for libSQL's open
// transactions. Shutdown must follow.
func (s *Server) Drain(ctx context.Context, plan drain.Plan) error {
	return s.drain.WaitUntil(ctx, plan, func() bool {
		if s.hrana != nil && s.drain.IsEvicting() {
			s.hrana.RefuseNewStreams()
		}
		// Closing the listener makes BEGIN fail, so it waits for the clients that may be about to send one.
		if s.hrana != nil && !s.drain.IsEvicting() && (s.drain.HasLease() || s.connections.hasActiveClient(true)) {
			return false
		}
		if s.hrana != nil && !s.hrana.RefuseResidentStreams() { // Their next requests need new connections.
			return false
		}
		plan.CloseListener()
		return !s.connections.hasActiveClient(false)
	})
}

// updateDrainState precedes each request.
func (s *Server) updateDrainState(request *fasthttp.RequestCtx, c *connection) {
	if isMonitor := request.IsGet() && isAdministrationPath(codec.AliasString(request.Path())); isMonitor != c.isMonitor.Load() {
		c.isMonitor.Store(isMonitor)
	}
	if !c.usesStreams.Load() && isHranaRequest(request) {
		c.usesStreams.Store(true)
	}
	if s.drain.IsDraining() || s.isAskedToLeave(request) {
		request.Request.SetConnectionClose()
	}
}

// hasActiveClient reports whether a connection runs a request, or may be about to receive one that is not a monitor's.
// With isLimitedToStreams, only the connections of libSQL clients count.
func (s *connectionSet) hasActiveClient(isLimitedToStreams bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if isLimitedToStreams && !c.usesStreams.Load() {
			continue
		}
		isStalled := c.stalledTime >= drain.IdleTimeout && c.sweptActivity == c.activity.Load()
		if !c.isIdle.Load() || !c.isMonitor.Load() && !isStalled {
			return true
		}
	}
	return false
}
