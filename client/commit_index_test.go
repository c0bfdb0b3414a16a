package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
)

func (n *scriptedNode) expectRetryIndexes(t *testing.T, expected ...string) {
	t.Helper()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !slices.Equal(n.retryIndexes, expected) {
		t.Fatalf("retry indexes = %q, expected %q", n.retryIndexes, expected)
	}
}

func TestRetriesNameAnIndexThatPrecedesTheFirstUnconfirmedAttempt(t *testing.T) {
	answerIndex := answerWith(200, `{"results":[{}],"raft_index":150}`)
	node := startNode(t, answerUnavailable, dropConnection, answerUnknown, answerIndex, dropConnection, answerIndex)
	client := openClient(t, Options{}, node.URL)
	require.NoError(t, executeWrite(t.Context(), client))
	require.NoError(t, executeWrite(t.Context(), client))
	node.expectRetryIndexes(t, "100", "100", "100", "100", "150", "150")
}

func TestCallerCanContinueTheRetriesOfAnUnknownOutcome(t *testing.T) {
	node := startNode(t, dropConnection, answerWrongUser)
	client := openClient(t, Options{}, node.URL)
	failure, _ := errors.AsType[*Error](executeWrite(t.Context(), client))
	request := Request{Statements: []Statement{{SQL: "DELETE FROM drafts"}}, RetrySinceIndex: failure.RetrySinceIndex}
	_, err := client.Run(t.Context(), request)
	expectClass(t, err, ClassInvalid)

	request.IdempotencyKey = failure.IdempotencyKey
	_, err = client.Run(t.Context(), request)
	expectClass(t, err, ClassOutcomeUnknown)
	node.expectRetryIndexes(t, "100", "100", "100")
}

func TestWriteSucceedsThroughAProxyThatHidesTheStatus(t *testing.T) {
	routes := http.NewServeMux()
	routes.Handle("/db/", answerSuccess)
	proxy := httptest.NewServer(routes)
	defer proxy.Close()
	require.NoError(t, executeWrite(t.Context(), openClient(t, Options{}, proxy.URL)))
}

// A paused node can hold the first attempt until the key of the successful retry has been evicted.
func TestFirstAttemptHasTheSameBoundAsItsRetry(t *testing.T) {
	node := startNode(t, dropConnection, answerSuccess)
	require.NoError(t, executeWrite(t.Context(), openClient(t, Options{}, node.URL)))
	node.expectRetryIndexes(t, "100", "100")
}

func TestRetryAdoptsTheIndexOfAClusterThatWasCreatedAgain(t *testing.T) {
	var client atomic.Pointer[Client]
	node := startNode(t, func(response http.ResponseWriter, request *http.Request) {
		client.Load().lastCommit.Store(&observedCommit{index: 900}) // commitLifetime passes.
		answerUnknown(response, request)
	}, answerSuccess)
	client.Store(openClient(t, Options{}, node.URL))
	client.Load().recordCommit(900)
	require.NoError(t, executeWrite(t.Context(), client.Load()))
	node.expectRetryIndexes(t, "900", "100")
}
