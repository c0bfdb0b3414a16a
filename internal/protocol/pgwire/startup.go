package pgwire

import (
	"cmp"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/api"
	"quorate/internal/clientsession"
	"quorate/internal/platform/descriptor"
	"quorate/internal/postgres/settings"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const (
	startupTimeout  = 30 * time.Second
	maxStartupBytes = 10000

	protocolVersion   = 3 << 16
	cancelRequestCode = 1234<<16 | 5678
	tlsRequestCode    = 1234<<16 | 5679
	gssRequestCode    = 1234<<16 | 5680
)

// startSession runs the protocol up to the first ReadyForQuery. If it succeeds, the session counts
// in Server.sessionCount.
func (c *connection) startSession() error {
	_ = c.rawSocket.SetDeadline(time.Now().Add(startupTimeout))
	if c.server.isClosing.Load() {
		return io.EOF
	}
	parameters, err := c.runHandshake()
	if err != nil {
		return err
	}
	if err := c.applyStartupParameters(parameters); err != nil {
		return err
	}
	if err := c.checkMembership(); err != nil {
		return err
	}
	if descriptor.ExceedsClientBudget() {
		return sqlstate.NewFatal(sqlstate.TooManyConnections, "the node's limit on open files allows no more connections")
	}
	if limit := c.server.options.MaxConnections; c.server.sessionCount.Add(1) > int64(limit) {
		c.server.sessionCount.Add(-1)
		return sqlstate.NewFatal(sqlstate.TooManyConnections, "the limit of %d connections is reached", limit)
	}
	_ = c.rawSocket.SetDeadline(time.Time{})
	c.beginRequest()
	c.output.appendMessage(&pgproto3.AuthenticationOk{})
	c.settings.ReportChanges(c.output.appendParameterStatus)
	c.output.appendParameterStatus("session_authorization", c.user)
	c.output.appendMessage(&pgproto3.BackendKeyData{ProcessID: uint32(c.processID), SecretKey: c.secretKey[:]})
	c.endRequest()
	return nil
}

// runHandshake is readStartupParameters, and limits its cost if that includes a key exchange. The login that
// follows computes little, and waits for the audit log.
func (c *connection) runHandshake() (parameters map[string]string, err error) {
	if c.server.options.TLSConfig == nil {
		return c.readStartupParameters()
	}
	err = c.rawSocket.RunHandshake(func() (err error) {
		parameters, err = c.readStartupParameters()
		return err
	})
	return parameters, err
}

// checkMembership ends the connection to a node outside the cluster, so that a driver tries its next host.
func (c *connection) checkMembership() error {
	if c.server.node.IsMember() { // GetStatus takes the lock that every confirmation round needs.
		return nil
	}
	if state := c.server.node.GetStatus().State; state == api.StateRemoved || state == api.StateFenced || state == api.StateJoining {
		return sqlstate.NewFatal(sqlstate.NotExecuted,
			"this node is in state %s and is not a member of the cluster: connect to another node", state)
	}
	return nil
}

// readStartupParameters answers encryption requests until a startup message or cancel request arrives.
func (c *connection) readStartupParameters() (map[string]string, error) {
	for isAnswered := map[int]bool{}; ; {
		body, err := c.reader.ReadBody(maxStartupBytes)
		if err != nil {
			return nil, err
		}
		fields := wire.NewFields(body)
		switch code := fields.ReadInt32(); {
		case code == cancelRequestCode:
			// libpq before version 17 sends this without TLS, whatever its sslmode.
			c.server.handleCancelRequest(int32(fields.ReadInt32()), fields.Rest())
			return nil, io.EOF
		case (code == tlsRequestCode || code == gssRequestCode) && !isAnswered[code]:
			isAnswered[code] = true
			if err := c.answerEncryptionRequest(code); err != nil {
				return nil, err
			}
		case code>>16 != protocolVersion>>16:
			return nil, sqlstate.NewFatal(sqlstate.FeatureNotSupported,
				"unsupported frontend protocol %d.%d: the server supports 3.0", code>>16, code&0xffff)
		case c.server.options.TLSConfig != nil && !isAnswered[tlsRequestCode]:
			return nil, sqlstate.NewFatal(sqlstate.InvalidAuthorization,
				"this server requires TLS").WithHint("Connect with sslmode=verify-full.")
		default:
			return c.parseStartupMessage(code, &fields)
		}
	}
}

func (c *connection) answerEncryptionRequest(code int) error {
	// Bytes that precede the handshake must not pass for encrypted input.
	if c.reader.HasBufferedInput() {
		return sqlstate.NewFatal(sqlstate.ProtocolViolation, "received unencrypted data after an encryption request")
	}
	if code != tlsRequestCode || c.server.options.TLSConfig == nil {
		c.output.appendEncoded("N")
		return c.output.flushBuffer()
	}
	c.output.appendEncoded("S")
	err := c.output.flushBuffer()
	c.output.socket = tls.Server(c.rawSocket, c.server.options.TLSConfig)
	return err
}

func (c *connection) parseStartupMessage(version int, fields *wire.Fields) (map[string]string, error) {
	parameters := map[string]string{}
	var extensions []string
	for name := fields.ReadString(); name != ""; name = fields.ReadString() {
		if value := fields.ReadString(); strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		} else {
			parameters[strings.Clone(name)] = strings.Clone(value)
		}
	}
	if version != protocolVersion || len(extensions) > 0 {
		// PostgreSQL sends the whole version number in this field, and libpq expects that.
		c.output.appendMessage(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: protocolVersion, UnrecognizedOptions: extensions})
		if err := c.output.flushBuffer(); err != nil {
			return nil, err
		}
	}
	return parameters, fields.Finish("startup")
}

func (c *connection) applyStartupParameters(parameters map[string]string) (err error) {
	if c.user = parameters["user"]; c.user == "" {
		return sqlstate.NewFatal(sqlstate.InvalidAuthorization, "the startup message names no user")
	}
	c.client.Protocol, c.client.Address, c.client.User = service.ProtocolPostgres, c.rawSocket.RemoteAddr().String(), c.user
	if c.server.node.RequiresAuthentication() {
		if err := c.authenticateUser(); err != nil {
			return err
		}
	}
	database, defaults, err := c.selectDatabase(cmp.Or(parameters["database"], c.user))
	if err != nil {
		return err
	}
	if c.isReplication = parameters["replication"] == "database" && database != query.DefaultDatabase && c.server.options.Changes != nil; c.isReplication {
		delete(parameters, "replication")
	}
	delete(parameters, "user")
	delete(parameters, "database")
	c.settings, err = settings.New(settings.Login{Database: database, User: c.user, IsLeader: c.server.node.IsLeader, Defaults: defaults}, parameters)
	if err != nil {
		return convertToFatal(err)
	}
	c.session.Config = clientsession.Config{
		Policy: clientsession.PostgresPolicy, Database: c.server.node, Settings: c.settings, ID: rand.Uint64()<<31 | uint64(c.processID),
		TemporaryDirectory: c.server.options.TemporaryDirectory, InterruptWait: c.interruptWait,
	}
	if locks := c.server.options.AdvisoryLocks; locks != nil && c.settings.IsPostgres() {
		c.session.LockHolder = locks.NewLockHolder(c.session.ID, c.reportLockLoss)
	}
	return nil
}

// selectDatabase returns name if that database exists. Clients that are given no database send the user's name, which
// stands for query.DefaultDatabase unless a database has it.
func (c *connection) selectDatabase(name string) (_ string, defaults []string, _ error) {
	if name == query.DefaultDatabase {
		return name, nil, nil
	}
	if err := cmp.Or(c.checkMembership(), c.authorizeUser(false)); err != nil {
		return "", nil, err
	}
	probe := query.Statement{SQL: "SELECT 1", Analysis: query.Analysis{IsKnown: true, Verb: query.VerbSelect}, Settings: query.NewSettings(name, c.user, nil)}
	description, err := c.server.node.Describe(c.ctx, &probe) // It also checks the privilege CONNECT.
	if err == nil && !description.ReturnsRows || err != nil && query.ConvertError(err).Code == "" {
		err = cmp.Or(service.CheckDatabase(c.ctx, c.server.node, name), err)
	}
	switch {
	case err == nil:
		return name, description.SessionDefaults, nil
	case name == c.user && query.ConvertError(err).Code == sqlstate.InvalidCatalogName:
		return query.DefaultDatabase, nil, nil
	default:
		return "", nil, convertToFatal(err)
	}
}

func convertToFatal(err error) error {
	fatal := *sqlstate.ConvertError(err)
	fatal.IsFatal = true
	return &fatal
}
