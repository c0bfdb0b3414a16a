package httpapi

import (
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/security"
	"quorate/internal/service"
)

// HasStrongPassword is false, as for every password that release 0.3.0 stored.
func (*fakeNode) HasStrongPassword(string) bool { return false }

func TestStrongPasswordOfAnEarlierReleaseIsNeverLockedOut(t *testing.T) {
	const password = "0123456789abcdefghijklmn"
	verifier, err := security.NewVerifier(password)
	require.NoError(t, err)
	node := newFakeNode()
	node.credentials = map[string]service.Credential{"clerk": {Role: api.RoleRead, Verifier: verifier}}
	server := startServer(t, node, Options{Logins: security.NewLoginLimiter(node)})
	for range 25 {
		server.sendRequest("POST /db/query", `["A"]`, "Authorization: Bearer clerk:wrong").expectResponse(401, "password")
	}
	server.sendRequest("POST /db/query", `["A"]`, "Authorization: Bearer clerk:"+password).expectResponse(200, "results")
}
