package pgwire

import "quorate/internal/protocol/drain"

// GetDrainState returns the state through which a slow node asks this server's clients to leave.
func (s *Server) GetDrainState() *drain.State { return &s.drain }

// isAskedToLeave reports whether a slow node wants the client to close the connection, and may end it at
// a validation query. The client must lose nothing by that.
func (c *connection) isAskedToLeave() bool {
	return c.server.drain.IsAskedToLeave(c.drain.firstUseTime) && !c.holdsState() && len(c.portals.byName) == 0
}
