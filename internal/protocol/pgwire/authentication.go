package pgwire

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"quorate/api"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/security"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
)

const scramMechanism = "SCRAM-SHA-256"

// mockSaltSecret makes the salts of unknown users stable and unpredictable.
var mockSaltSecret = rand.Text()

// newOutdatedUsersError replaces an authentication failure, which clients do not retry.
func newOutdatedUsersError() error {
	return sqlstate.NewFatal(sqlstate.NotExecuted,
		"this node cannot check credentials until it has caught up with a leader: retry or use another node")
}

// authenticateUser runs a SCRAM-SHA-256 exchange for c.user, up to but without AuthenticationOk.
func (c *connection) authenticateUser() error {
	if !c.server.node.HasCurrentUsers() {
		return newOutdatedUsersError()
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return c.getStoredCredentials() })
	if err != nil {
		return err
	}
	conversation := server.NewConversation()
	body, err := c.exchangeSASL(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}})
	if err != nil {
		return err
	}
	fields := wire.NewFields(body)
	mechanism, clientFirst := fields.ReadString(), fields.ReadBytes(fields.ReadInt32())
	serverFirst, err := conversation.Step(string(clientFirst))
	if err != nil || mechanism != scramMechanism {
		return sqlstate.NewFatal(sqlstate.ProtocolViolation,
			"malformed SASL initial response: expected the mechanism %s without channel binding", scramMechanism)
	}
	if body, err = c.exchangeSASL(&pgproto3.AuthenticationSASLContinue{Data: []byte(serverFirst)}); err != nil {
		return err
	}
	var serverFinal string
	err = c.server.options.Logins.CheckLogin(c.client.Address, c.user, func() bool {
		serverFinal, err = conversation.Step(string(body))
		return err == nil && conversation.Valid()
	})
	if err != nil {
		if !c.confirmVerifier(c.verifier) {
			return newOutdatedUsersError()
		}
		c.server.options.Audit.RecordEvent(audit.EventLoginFailed, c.client)
		if errors.Is(err, security.ErrTooManyFailures) {
			return sqlstate.NewFatal(sqlstate.InvalidPassword, "password authentication failed for user %q: %v", c.user, err)
		}
		return sqlstate.NewFatal(sqlstate.InvalidPassword, "password authentication failed for user %q", c.user)
	}
	// A role that cannot read gets no session, in which it could describe the schema.
	if err := c.authorizeUser(false); err != nil {
		return err
	}
	c.server.options.Audit.RecordEvent(audit.EventLogin, c.client, "role", c.client.Role)
	c.output.appendMessage(&pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)})
	return c.output.flushBuffer()
}

// confirmVerifier reports whether a refusal that rests on verifier, which is empty for an unknown user, is
// final. The node may have read it during a repair, which hides the users and requires authentication.
func (c *connection) confirmVerifier(verifier string) bool {
	node := c.server.node
	if !node.HasCurrentUsers() || !node.RequiresAuthentication() {
		return false
	}
	credential, _ := node.GetCredential(c.user)
	return credential.Verifier == verifier
}

// getStoredCredentials gives an unknown user a key that no proof matches, so that the exchange does
// not reveal which users exist.
func (c *connection) getStoredCredentials() (scram.StoredCredentials, error) {
	const saltBytes, iterationCount = 16, 4096
	if credential, found := c.server.node.GetCredential(c.user); found {
		c.verifier = credential.Verifier
		return security.ParseVerifier(credential.Verifier)
	}
	salt := sha256.Sum256([]byte(mockSaltSecret + c.user))
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(salt[:saltBytes]), Iters: iterationCount}}, nil
}

func (c *connection) exchangeSASL(challenge pgproto3.BackendMessage) ([]byte, error) {
	c.output.appendMessage(challenge)
	if err := c.output.flushBuffer(); err != nil {
		return nil, err
	}
	messageType, body, err := c.reader.ReadMessage(maxStartupBytes)
	if err == nil && messageType != 'p' {
		return nil, sqlstate.NewFatal(sqlstate.ProtocolViolation, "received message type %q, expected a SASL response", messageType)
	}
	return body, err
}

// authorizeUser reads the user's role anew, so that a change applies to open connections. A client
// controls the time between Execute and Sync, so it is called again when queued statements run. It
// precedes every write, and so also tells the leader to check the advisory locks of the session.
func (c *connection) authorizeUser(isWrite bool) error {
	if c.client.VerifierDigest, c.client.LockHolderID = service.AnonymousDigest, 0; c.session.HoldsAdvisoryLocks() {
		c.client.LockHolderID = c.session.ID
	}
	if c.hasLostLocks.Load() {
		return newLockLossError()
	}
	if c.server.node.RequiresAuthentication() {
		requiredRole := api.RoleRead
		if isWrite {
			requiredRole = api.RoleDML
		}
		credential, found := c.server.node.GetCredential(c.user)
		if !found || credential.Verifier != c.verifier {
			if !c.confirmVerifier(credential.Verifier) {
				return newOutdatedUsersError()
			}
			return sqlstate.NewFatal(sqlstate.InvalidAuthorization,
				"the credential of user %q was changed or deleted: connect again", c.user)
		}
		c.client.Role, c.client.VerifierDigest = credential.Role, service.ComputeVerifierDigest(c.verifier)
		if !credential.Role.Includes(requiredRole) {
			c.server.options.Audit.RecordEvent(audit.EventDenied, c.client, "required_role", requiredRole)
			return sqlstate.NewError(sqlstate.InsufficientPrivilege,
				"permission denied: user %q has role %q, the statement requires %q", c.user, credential.Role, requiredRole)
		}
	}
	return nil
}

func (c *connection) authorizeStatement(isWrite bool) error {
	if isWrite && c.settings.Current.IsReadOnly {
		return sqlstate.NewError(sqlstate.ReadOnlyTransaction, "cannot write in a read-only transaction")
	}
	return c.authorizeUser(isWrite)
}
