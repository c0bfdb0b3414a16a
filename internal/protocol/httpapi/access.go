package httpapi

import (
	"encoding/base64"
	"fmt"
	"net/netip"
	"strings"

	"github.com/valyala/fasthttp"

	"quorate/api"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

// errUsersOutdated replaces a 401, which would stop the retries of a valid client.
var errUsersOutdated = query.NewError(query.ClassUnavailable,
	"not executed: the credentials are missing or wrong, or this node has not caught up")

// checkBrowser refuses what a page of another origin makes a browser send. Such a page could
// otherwise use a credential-free node, or Basic credentials that the browser has cached.
func (s *Server) checkBrowser(request *fasthttp.RequestCtx) error {
	header := &request.Request.Header
	host := codec.AliasString(header.Host())
	if s.options.LoopbackOnly && !s.node.RequiresAuthentication() && !isLoopbackHost(host) {
		return newFailure(kindForbidden, "the Host header %.100q is neither localhost nor a loopback address", host)
	}
	site, origin := codec.AliasString(header.Peek("Sec-Fetch-Site")), codec.AliasString(header.Peek("Origin"))
	if site != "" && site != "same-origin" && site != "none" {
		return newFailure(kindForbidden, "a browser request with Sec-Fetch-Site %.100q is refused", site)
	}
	// Sec-Fetch-Site takes precedence, because a proxy may have rewritten Host.
	if _, originHost, _ := strings.Cut(origin, "://"); site != "same-origin" && origin != "" && !strings.EqualFold(originHost, host) {
		return newFailure(kindForbidden, "a browser request from the origin %.100q is refused", origin)
	}
	return nil
}

func isLoopbackHost(host string) bool {
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') {
		host = host[:colon]
	}
	if strings.EqualFold(host, "localhost") {
		return true
	}
	address, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(host, "["), "]"))
	return err == nil && address.IsLoopback()
}

// authenticate returns the role of the request's credentials, and sets connection.client. hadCurrentUsers
// is HasCurrentUsers from before the call: a refusal is final only if the users were current throughout.
func (s *Server) authenticate(request *fasthttp.RequestCtx, hadCurrentUsers bool) (api.Role, error) {
	connection := getRoundTrip(request).connection
	if !s.node.RequiresAuthentication() {
		connection.client.VerifierDigest = service.AnonymousDigest
		return api.RoleAdmin, nil
	}
	scheme, token, _ := strings.Cut(codec.AliasString(request.Request.Header.Peek("Authorization")), " ")
	isBearer := strings.EqualFold(scheme, "Bearer")
	if !isBearer && !strings.EqualFold(scheme, "Basic") {
		// A browser needs the challenge of /status to ask for a password when the quorum is lost.
		if codec.AliasString(request.Path()) != "/status" && (!hadCurrentUsers || !s.node.HasCurrentUsers()) {
			return "", errUsersOutdated
		}
		return "", newFailure(kindUnauthenticated, "a user name and password are required")
	}
	decoded, err := appendCredentials(connection.credentialBuffer[:0], token, isBearer)
	connection.credentialBuffer = decoded
	failedClient := service.Client{Protocol: connection.client.Protocol, Address: connection.client.Address}
	loginError := security.ErrWrongPassword
	if name, password, found := strings.Cut(codec.AliasString(decoded), ":"); found && err == nil {
		if loginError = s.logInUser(&connection.client, name, password, hadCurrentUsers); loginError == nil {
			return connection.client.Role, nil
		}
		failedClient.User = name
	}
	if !hadCurrentUsers || !s.node.HasCurrentUsers() {
		return "", errUsersOutdated
	}
	s.options.Audit.RecordEvent(audit.EventLoginFailed, failedClient)
	return "", newFailure(kindUnauthenticated, "%v", loginError)
}

// logInUser sets the user and role of client. A request counts as a login unless the one before it had the
// same user's right password.
func (s *Server) logInUser(client *service.Client, name, password string, hadCurrentUsers bool) error {
	limiter, isLogin := s.options.Logins, client.User != name
	if !isLogin || security.IsStrongPassword(password) { // Release 0.3.0 recorded no strength. A strong guess matches no weak password.
		limiter = nil
	} else if _, isKnown := s.node.GetCredential(name); !isKnown && !hadCurrentUsers { // Valid clients retry until the node has their users.
		return security.ErrWrongPassword
	}
	var credential service.Credential
	err := limiter.CheckLogin(client.Address, name, func() (isValid bool) {
		credential, isValid = s.authenticator.Authenticate(name, password)
		return isValid
	})
	if err != nil {
		client.User = ""
		return err
	}
	client.Role, client.VerifierDigest = credential.Role, service.ComputeVerifierDigest(credential.Verifier)
	if isLogin {
		client.User = strings.Clone(name)
		s.options.Audit.RecordEvent(audit.EventLogin, *client, "role", client.Role)
	}
	return nil
}

// recordRefusal audits a request that lacks a role or has no credentials.
func (s *Server) recordRefusal(request *fasthttp.RequestCtx, refusal *failure) {
	isAnonymous := refusal.failureKind == kindUnauthenticated && len(request.Request.Header.Peek("Authorization")) == 0
	if client := getRoundTrip(request).client; refusal.failureKind == kindForbidden || isAnonymous {
		if isAnonymous {
			client.User = ""
		}
		s.options.Audit.RecordEvent(audit.EventDenied, client, "path", fmt.Sprintf("%.100s", request.Path()), "reason", refusal.message)
	}
}

// appendCredentials appends the NAME:PASSWORD of token. libSQL clients can send only a bearer token, which
// is that text as it is or in base64.
func appendCredentials(buffer []byte, token string, isBearer bool) ([]byte, error) {
	if isBearer && strings.Contains(token, ":") {
		return append(buffer, token...), nil
	}
	return base64.StdEncoding.AppendDecode(buffer, []byte(token))
}

// newRoleCheck returns a function that fails if request no longer authenticates as expectedRole.
func (s *Server) newRoleCheck(request *fasthttp.RequestCtx, expectedRole api.Role) func() error {
	return func() error {
		if role, err := s.authenticate(request, true); err != nil || role != expectedRole {
			return errUsersOutdated
		}
		return nil
	}
}

func checkRole(role, required api.Role) error {
	if !role.Includes(required) {
		return newFailure(kindForbidden, "the request needs the role %s, and the user has the role %s", required, role)
	}
	return nil
}

func hasPrefixFold(value []byte, prefix string) bool {
	return len(value) >= len(prefix) && strings.EqualFold(codec.AliasString(value[:len(prefix)]), prefix)
}
