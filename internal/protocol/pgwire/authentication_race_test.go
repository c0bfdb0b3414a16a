package pgwire

import (
	"sync"
	"sync/atomic"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/security"
	"quorate/internal/service"
)

// repairingNode has no user records in the call that makes one of its counters zero. Its repair ends
// before the next call.
type repairingNode struct {
	*testNode
	remainingCheckCount, remainingLookupCount atomic.Int64
}

func (n *repairingNode) RequiresAuthentication() bool {
	return n.remainingCheckCount.Add(-1) == 0 || n.testNode.RequiresAuthentication()
}

func (n *repairingNode) GetCredential(name string) (service.Credential, bool) {
	if n.remainingLookupCount.Add(-1) == 0 || n.credentials == nil {
		return service.Credential{}, false
	}
	return n.testNode.GetCredential(name)
}

func TestRepairDoesNotRejectAClientOfAClusterWithoutUsers(t *testing.T) {
	node := &repairingNode{testNode: newTestNode(t)}
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	node.remainingCheckCount.Store(1)
	requireCode(t, getConnectError(t, url), "57P03")
	node.remainingCheckCount.Store(1)
	requireCode(t, getStatementError(t, client, "SELECT 1"), "57P03")
}

func TestRepairDoesNotRejectAValidPassword(t *testing.T) {
	verifier, err := security.NewVerifier("correct-password")
	require.NoError(t, err)
	node := &repairingNode{testNode: newTestNode(t)}
	node.credentials = &sync.Map{}
	node.credentials.Store("quorate", service.Credential{Role: api.RoleWrite, Verifier: verifier})
	_, url := startServer(t, node, Options{})
	for _, lookupCount := range []int64{1, 2} {
		node.remainingLookupCount.Store(lookupCount)
		requireCode(t, getConnectError(t, url+"?password=correct-password"), "57P03")
	}
}
