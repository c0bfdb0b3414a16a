package pgwire

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"quorate/internal/clientsession"
	"quorate/internal/platform/scheduler"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

// maxIdleTransactionTime limits how long a client holds a service.Transaction without sending a
// message. The node has its own timeout, which does not run while a portal is suspended.
const maxIdleTransactionTime = 5 * time.Minute

// clientSocket is the part of scheduler.Conn that a connection uses.
type clientSocket interface {
	net.Conn
	RunHandshake(handshake func() error) error
	HasPeerClosed() bool
	SetResetOnClose(shouldReset bool) error
}

// connection is one client. Only the atomic and immutable fields may be used by other goroutines.
type connection struct {
	server    *Server
	rawSocket clientSocket
	processID int32
	secretKey [4]byte
	// transitionCount is odd from the first message of a request until its ReadyForQuery.
	transitionCount atomic.Uint64
	// checkedTransitionCount is transitionCount at the last check for a disconnected client.
	checkedTransitionCount atomic.Uint64
	ctx                    context.Context
	cancel                 atomic.Pointer[context.CancelCauseFunc]
	drain                  connectionDrain
	hasLostLocks           atomic.Bool

	reader          wire.Reader
	hasReadDeadline bool
	output          output
	// isSkipping is set from an error in an extended query until the next Sync.
	isSkipping bool

	user   string
	client service.Client
	// verifier is the credential with which the user authenticated, or "".
	verifier string
	// settings is session.Settings.
	settings *settings.Settings
	session  clientsession.Session

	subscription           subscription
	retainsTemporarySchema bool
	// isReplication adds the commands of the replication protocol to simple queries.
	isReplication bool

	statements statementTable
	portals    portalTable
	queue      queue
	batch      batch
	// encoder serves every statement except those of cursors, which outlive a message.
	encoder resultEncoder
	// values is scratch space for the parameters of one statement, and for the result row of server functions.
	values []query.Value
	translator
}

func newConnection(server *Server, socket clientSocket, processID int32) *connection {
	c := &connection{server: server, rawSocket: socket, processID: processID, output: output{socket: socket}}
	c.reader, c.batch.connection = wire.NewReader(c), c
	_, _ = rand.Read(c.secretKey[:])
	c.renewContext()
	return c
}

// Read implements io.Reader for c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	c.isSchemaFresh = false
	return c.output.socket.Read(buffer)
}

func (c *connection) serveClient() {
	defer c.reader.ReleaseMemory()
	hasStarted, err := c.runSession()
	if hasStarted {
		c.closePortalsAfter(0)
		c.endTransaction(false)
		c.session.ReleaseSessionLocks()
		c.releaseSessionState()
		c.splitTrigger.discardParts()
		c.statements.removeAllStatements()
		c.server.sessionCount.Add(-1)
	}
	c.cancelRequest()
	if fatal, found := errors.AsType[*sqlstate.Error](err); found {
		fatal.IsFatal = true
		c.server.options.Logger.Debug("close PostgreSQL connection", "client",
			c.rawSocket.RemoteAddr(), "sqlstate", fatal.Code, "error", err)
		c.output.buffer = wire.AppendError(c.output.buffer[:c.queue.getReadyLength(&c.output)], fatal)
		_ = c.output.flushWithTimeout(closeTimeout)
	}
	_ = c.rawSocket.SetResetOnClose(false) // It fails only if Shutdown has reset the connection.
	c.output.socket.Close()
}

// runSession returns the reason why the session ended or did not start. A TLS handshake computes for
// long, so it stays outside the pool of workers. For any other start, that would only cost thread wakeups.
func (c *connection) runSession() (hasStarted bool, err error) {
	start := func() {
		if err = c.startSession(); err == nil {
			// lib/pq takes an orderly end without an answer for "not executed", and database/sql then repeats the statement.
			hasStarted, err = true, c.rawSocket.SetResetOnClose(true)
		}
	}
	if c.server.options.TLSConfig != nil {
		if start(); err != nil {
			return hasStarted, err
		}
	}
	scheduler.Run(scheduler.PriorityClient, func() {
		if !hasStarted {
			start()
		}
		if err == nil {
			err = c.serveMessages()
		}
	})
	return hasStarted, err
}

// serveMessages returns the reason why the session ended.
func (c *connection) serveMessages() error {
	for c.output.err == nil {
		messageType, body, err := c.readMessage()
		switch {
		case err != nil && !errors.Is(err, wire.ErrMemoryExhausted):
			return err
		case messageType == 'X':
			return io.EOF
		case c.isSkipping && messageType != 'S':
			continue
		}
		if err == nil {
			err = c.handleMessage(messageType, body)
		}
		if err != nil {
			if query.ConvertError(err).Code == sqlstate.AdminShutdown { // The session has lost its temporary objects.
				err = convertToFatal(err)
			}
			if fatal := c.reportError(err); fatal != nil {
				return fatal
			}
			if query.GetClass(err) == query.ClassUnavailable {
				if fatal := c.checkMembership(); fatal != nil {
					return fatal
				}
			}
		}
		if messageType == 'S' || messageType == 'Q' || messageType == 'F' {
			if fatal := c.completeSessionState(); fatal != nil {
				return fatal
			}
			c.endRequest()
		}
	}
	return c.output.err
}

func (c *connection) handleMessage(messageType byte, body []byte) error {
	if err := c.checkQueueSize(); err != nil {
		return err
	}
	switch messageType {
	case 'B':
		return c.handleBind(body)
	case 'E':
		return c.handleExecute(body)
	case 'S':
		return c.completeStatements()
	case 'D':
		return c.handleDescribe(body)
	case 'P':
		return c.handleParse(body)
	case 'Q':
		return c.handleSimpleQuery(body)
	case 'C':
		return c.handleClose(body)
	case 'H':
		return c.handleFlush()
	case 'F':
		return sqlstate.NewError(sqlstate.FeatureNotSupported, "the FunctionCall message is not supported")
	case 'd', 'c', 'f':
		// The protocol requires that COPY data after a failed COPY statement is ignored.
		return nil
	default:
		return sqlstate.NewFatal(sqlstate.ProtocolViolation, "invalid frontend message type %q", messageType)
	}
}

func (c *connection) readMessage() (messageType byte, body []byte, err error) {
	if c.session.NeedsMaintenance() {
		if err := c.waitWithCursors(); err != nil {
			return 0, nil, c.convertReadError(err)
		}
	} else if c.subscription.channels != "" && !c.isBusy() && c.session.Status() == clientsession.StatusIdle {
		if err := c.waitWithNotifications(); err != nil {
			return 0, nil, c.convertReadError(err)
		}
	}
	// Shutdown sets isClosing before it interrupts the read with a deadline, so this order cannot
	// overwrite that deadline unnoticed.
	isIdle := !c.isBusy()
	if isIdle || !c.reader.HasBufferedMessage() { // The other messages of a request have usually arrived with the first.
		c.updateReadDeadline()
	}
	if err = os.ErrDeadlineExceeded; (!isIdle || c.mayBeginRequest()) && !c.hasLostLocks.Load() {
		messageType, body, err = c.reader.ReadMessage(query.MaxRequestBytes)
	}
	if err != nil && !errors.Is(err, wire.ErrMemoryExhausted) {
		return 0, nil, c.convertReadError(err)
	}
	if isIdle {
		c.beginRequest()
	}
	return messageType, body, err
}

func (c *connection) convertReadError(err error) error {
	switch {
	case !errors.Is(err, os.ErrDeadlineExceeded):
		return err
	case c.hasLostLocks.Load():
		return newLockLossError()
	case c.server.isClosing.Load() || c.server.drain.IsDraining():
		return newShutdownError()
	case c.session.IsBetweenTransactions():
		return sqlstate.NewFatal(sqlstate.IdleSessionTimeout, "terminating connection after %v idle", c.getIdleTimeout())
	default:
		return sqlstate.NewFatal(sqlstate.IdleInTransactionTimeout, "terminating connection after %v idle in a transaction",
			c.getIdleTimeout())
	}
}

// getIdleTimeout returns 0 if the client may stay idle without limit.
func (c *connection) getIdleTimeout() time.Duration {
	timeout := c.settings.Current.IdleTransactionTimeout
	switch {
	case c.session.IsBetweenTransactions():
		return c.settings.Current.IdleSessionTimeout
	case c.session.HoldsResources() && (timeout == 0 || timeout > maxIdleTransactionTime):
		return maxIdleTransactionTime
	default:
		return timeout
	}
}

func (c *connection) updateReadDeadline() {
	if timeout := c.getIdleTimeout(); timeout > 0 || c.hasReadDeadline {
		c.setReadTimeout(timeout)
	}
}

func (c *connection) setReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if c.hasReadDeadline = timeout > 0; c.hasReadDeadline {
		deadline = time.Now().Add(timeout)
	}
	_ = c.rawSocket.SetReadDeadline(deadline)
}

// isNextMessage waits for the next message, which a client must send before it can expect output
// for the current one. It invalidates the body of the current message. A read error recurs in
// readMessage.
func (c *connection) isNextMessage(expectedType byte) bool {
	messageType, err := c.reader.PeekType()
	return err == nil && messageType == expectedType
}

func (c *connection) beginRequest() {
	if c.ctx.Err() != nil {
		c.renewContext()
	}
	c.output.acquireBuffer()
	c.transitionCount.Add(1)
}

// endRequest sends ReadyForQuery. The queue is empty.
func (c *connection) endRequest() {
	c.createDeferredFormIndexes()
	c.portals.reservation.Resize(c.portals.getRetainedBytes())
	c.reader.ReleaseMemory()
	c.isSkipping = false
	c.settings.ReportChanges(c.output.appendParameterStatus)
	c.updateDrainState()
	c.output.buffer = wire.AppendReadyForQuery(c.output.buffer, c.getStatusIndicator())
	c.flushOutput()
	c.output.releaseBuffer()
	c.transitionCount.Add(1)
}

// flushOutput applies a timeout only while the connection holds resources of the node.
func (c *connection) flushOutput() {
	if c.session.HoldsResources() {
		_ = c.output.flushWithTimeout(writeTimeout)
	} else {
		_ = c.output.flushBuffer()
	}
}

// resetSlice empties a scratch slice, and frees it if an unusually large request has grown it.
func resetSlice[T any](slice []T, maxCapacity int) []T {
	if cap(slice) > maxCapacity {
		return nil
	}
	clear(slice)
	return slice[:0]
}
