package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"quorate/internal/require"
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
	node.expectRetryIndexes(t, "", "", "100", "100", "", "150")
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
	node.expectRetryIndexes(t, "", "100", "100")
}

func TestWriteSucceedsThroughAProxyThatHidesTheStatus(t *testing.T) {
	routes := http.NewServeMux()
	routes.Handle("/db/", answerSuccess)
	proxy := httptest.NewServer(routes)
	defer proxy.Close()
	require.NoError(t, executeWrite(t.Context(), openClient(t, Options{}, proxy.URL)))
}
