package pgwire

import (
	"context"
	"crypto/subtle"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const disconnectCheckInterval = time.Second

func (s *Server) allocateProcessIDLocked() int32 {
	for {
		if processID := rand.Int32(); processID != 0 && s.connections[processID] == nil {
			return processID
		}
	}
}

// handleCancelRequest cancels the request in flight on the connection that the arguments identify.
func (s *Server) handleCancelRequest(processID int32, secretKey []byte) {
	s.mutex.Lock()
	c := s.connections[processID]
	s.mutex.Unlock()
	if c != nil && subtle.ConstantTimeCompare(c.secretKey[:], secretKey) == 1 && c.isBusy() {
		c.cancelRequest()
	}
}

// cancelDisconnectedRequests ends long requests whose client has gone. A connection does not read
// while it waits for the node, so it cannot notice that itself. It continues after ctx
// has ended until the last connection has drained.
func (s *Server) cancelDisconnectedRequests(ctx context.Context) {
	for range time.Tick(disconnectCheckInterval) {
		connections := s.listConnections()
		if ctx.Err() != nil && len(connections) == 0 {
			return
		}
		for _, c := range connections {
			count := c.transitionCount.Load()
			if c.checkedTransitionCount.Swap(count) == count && c.isBusy() && c.rawSocket.HasPeerClosed() {
				c.cancelRequest()
			}
		}
	}
}

func (c *connection) isBusy() bool { return c.transitionCount.Load()%2 == 1 }

// cancelRequest may be called from any goroutine.
func (c *connection) cancelRequest() { (*c.cancel.Load())(nil) }

// rewordCancellation returns failure with PostgreSQL's message if it only says that a context has ended.
func (c *connection) rewordCancellation(failure *sqlstate.Error) *sqlstate.Error {
	isTimeout := strings.HasSuffix(failure.Message, context.DeadlineExceeded.Error())
	switch {
	case failure.Code != sqlstate.QueryCanceled || !isTimeout && !strings.HasSuffix(failure.Message, context.Canceled.Error()):
		return failure
	case isTimeout || errors.Is(context.Cause(c.ctx), context.DeadlineExceeded):
		return sqlstate.NewError(failure.Code, "canceling statement due to statement timeout")
	}
	return sqlstate.NewError(failure.Code, "canceling statement due to user request")
}

// renewContext replaces the context that all requests share until one of them is canceled.
func (c *connection) renewContext() {
	ctx, cancel := context.WithCancelCause(service.WithClient(context.Background(), &c.client))
	c.ctx, c.client.Cancel = scheduler.WrapContext(ctx), func() { cancel(nil) }
	c.cancel.Store(&cancel)
}
