package httpapi

import (
	"time"

	"github.com/valyala/fasthttp"

	"quorate/internal/platform/timeutil"
	"quorate/internal/protocol/drain"
)

// GetDrainState returns the state through which a slow node asks this server's clients to leave.
func (s *Server) GetDrainState() *drain.State { return &s.drain }

// isAskedToLeave reports whether a slow node wants the client of request to connect elsewhere.
func (s *Server) isAskedToLeave(request *fasthttp.RequestCtx) bool {
	return s.drain.IsShedding() && s.drain.IsAskedToLeave(timeutil.ReadMonotonicClock()-time.Since(request.ConnTime()))
}
