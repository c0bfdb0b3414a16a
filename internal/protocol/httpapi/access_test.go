package httpapi

import (
	"encoding/base64"
	"io"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/security"
	"quorate/internal/service"
)

// newSecuredNode has one user per role, named after it.
func newSecuredNode(t *testing.T) *fakeNode {
	verifier, err := security.NewVerifier("correct:password")
	require.NoError(t, err)
	node := newFakeNode()
	node.credentials = map[string]service.Credential{}
	for _, role := range []api.Role{api.RoleRead, api.RoleWrite, api.RoleAdmin} {
		node.credentials[string(role)] = service.Credential{Role: role, Verifier: verifier}
	}
	return node
}

func formatAuthorization(user string) string {
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user+":correct:password"))
}

func TestForeignPageCannotUseACredentialFreeNode(t *testing.T) {
	node := newFakeNode()
	server := startServer(t, node, Options{LoopbackOnly: true})
	for _, header := range []string{
		"Origin: http://other.example", "Origin: null", "Origin: http://localhost:8080",
		"Sec-Fetch-Site: cross-site", "sec-fetch-site: same-site",
		"Host: rebound.example:4001", "Host: 127.0.0.1.rebound.example", "Host: 0.0.0.0:4001",
	} {
		for _, line := range []string{"POST /db/execute", "GET /db/query?q=A", "GET /status", "GET /db/backup"} {
			server.sendRequest(line, `["A"]`, plainText, header).expectResponse(403, `"class":"forbidden"`)
		}
	}
	if count := node.readCount.Load() + node.writeCount.Load(); count != 0 {
		t.Fatalf("%d refused requests reached the node", count)
	}
	for _, header := range []string{
		"Origin: http://localhost:4001", "Sec-Fetch-Site: same-origin", "Sec-Fetch-Site: none", "Host: [::1]:4001", "Host: 127.0.0.11",
	} {
		server.sendRequest("POST /db/execute", `["A"]`, header).expectResponse(200, "results")
	}
}

func TestEveryEndpointEnforcesItsRole(t *testing.T) {
	server := startServer(t, newSecuredNode(t), Options{})
	for _, line := range []string{
		"GET /db/query?q=A", "POST /db/query", "POST /db/request", "GET /status",
		"GET /nodes", "GET /cluster/members", "GET /cluster/history",
	} {
		server.sendRequest(line, "").expectResponse(401, "required")
	}
	for _, line := range []string{
		"GET /db/backup", "POST /db/load", "POST /boot", "POST /cluster/members",
		"DELETE /remove", "POST /cluster/leader", "POST /cluster/verify",
		"GET /cluster/users", "PUT /cluster/users", "DELETE /cluster/users", "GET /debug/pprof/heap", "GET /debug/vars",
	} {
		server.sendRequest(line, "", formatAuthorization("write")).expectResponse(403, "the user has the role write")
	}
	reader := formatAuthorization("read")
	server.sendRequest("POST /db/execute", `["SELECT 1"]`, reader).expectResponse(403, "needs the role dml")
	server.sendRequest("POST /db/request", `["DELETE FROM t"]`, reader).expectResponse(403, "needs the role dml")
	server.sendRequest("POST /db/request", `["SELECT 1"]`, reader).expectResponse(200, "results")
	server.sendRequest("POST /db/request", `["DELETE FROM t"]`, formatAuthorization("write")).expectResponse(200, "results")
	server.sendRequest("GET /debug/pprof/goroutine?debug=1", "", formatAuthorization("admin")).expectResponse(200, "goroutine profile")
	server.sendRequest("GET /status", "", formatAuthorization("admin:wrong")).expectResponse(401, "wrong")
	server.sendRequest("POST /db/execute", `["A"]`, formatAuthorization("admin"),
		"Sec-Fetch-Site: cross-site").expectResponse(403, "browser")
	server.sendRequest("GET /readyz", "").expectResponse(200, "ready")
}

func TestNodeThatHasNotCaughtUpDoesNotRejectUnknownUsersForGood(t *testing.T) {
	node := newSecuredNode(t)
	node.status.Ready, node.status.State = false, api.StateJoining
	server := startServer(t, node, Options{})
	server.sendRequest("GET /db/query?q=A", "", formatAuthorization("billing")).expectResponse(503, "has not caught up")
	server.sendRequest("GET /db/query?q=A", "").expectResponse(503, "has not caught up")
	server.sendRequest("GET /status", "").expectResponse(401, "required")
	server.sendRequest("POST /db/execute", `["A"]`, formatAuthorization("write")).expectResponse(200, "results")
}

func TestRequestAdmittedByAnEmptyNodeIsRefusedIfUsersArriveBeforeItsBody(t *testing.T) {
	node := newSecuredNode(t)
	node.status.Ready = false
	node.restore = func(source io.Reader, _ bool) error {
		_, err := io.ReadAll(source)
		return err
	}
	server := startServer(t, node, Options{})
	for _, line := range []string{"POST /db/execute", "POST /db/query", "POST /db/load", "PUT /cluster/users"} {
		node.hidesUsersOnce.Store(true)
		server.sendRequest(line, `["A"]`).expectResponse(503, "has not caught up")
	}
}

func TestRequestForAnotherClusterIsRefused(t *testing.T) {
	node := newFakeNode()
	node.status.ClusterID = "c1"
	server := startServer(t, node, Options{})
	for range 2 {
		server.sendRequest("POST /db/query", `["A"]`, "X-Quorate-Cluster-ID: c2").expectResponse(503, "not a member of the cluster")
		server.sendRequest("POST /db/query", `["A"]`, "X-Quorate-Cluster-ID: c1").expectResponse(200, "results")
	}
}
