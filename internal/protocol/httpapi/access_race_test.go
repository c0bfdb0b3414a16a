package httpapi

import "testing"

func TestRepairDuringAuthenticationIsNotReportedAsWrongCredentials(t *testing.T) {
	for _, headers := range [][]string{nil, {"Authorization: Bearer quorate:password"}} {
		node := newSecuredNode(t)
		node.hasOutdatedUsersOnce.Store(true)
		startServer(t, node, Options{}).sendRequest("POST /db/query", `["A"]`, headers...).expectResponse(503, "has not caught up")
	}
}
