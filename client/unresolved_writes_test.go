package client

import (
	"errors"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// runUnconfirmedWrite returns the request that resends a write whose only attempt got no answer.
func runUnconfirmedWrite(t *testing.T, client *Client) Request {
	retryTimeout := client.options.RetryTimeout
	client.options.RetryTimeout = -1
	request := Request{Statements: []Statement{{SQL: "UPDATE t SET n = n + 1"}}, Batched: true}
	_, err := client.Run(t.Context(), request)
	expectClass(t, err, ClassOutcomeUnknown)
	client.options.RetryTimeout = retryTimeout
	failure, _ := errors.AsType[*Error](err)
	request.IdempotencyKey, request.RetrySinceIndex = failure.IdempotencyKey, failure.RetrySinceIndex
	return request
}

func TestCallersRetryIsNotSentToANewCluster(t *testing.T) {
	for _, nextID := range []string{"2", newRecoveredID("1")} {
		client, writeCount := startReplacedCluster(t, nextID)
		request := runUnconfirmedWrite(t, client)
		for range 2 { // The first call adopts the new cluster.
			_, err := client.Run(t.Context(), request)
			expectClass(t, err, ClassOutcomeUnknown)
		}
		_, err := client.ResolveCommit(t.Context(), request.IdempotencyKey, request.RetrySinceIndex)
		expectClass(t, err, ClassOutcomeUnknown)
		if count := writeCount.Load(); count != 1 || !strings.Contains(err.Error(), "replaced by cluster "+nextID) {
			t.Errorf("%d requests and error %v, expected 1 and a replaced cluster", count, err)
		}
		require.NoError(t, executeWrite(t.Context(), client))
	}
}

func TestCallersRetryIsSentToTheSameCluster(t *testing.T) {
	client, _ := startReplacedCluster(t, "1")
	_, err := client.Run(t.Context(), runUnconfirmedWrite(t, client))
	require.NoError(t, err)
}

func TestUnresolvedWritesRetainOnlyTheLatest(t *testing.T) {
	var writes unresolvedWrites
	for index := range uint64(2*minUnresolvedWriteCount + 1) {
		writes.recordClusterID(writeMark{"key", index}, "1")
	}
	for index, expected := range map[uint64]string{0: "", minUnresolvedWriteCount: "1", 2 * minUnresolvedWriteCount: "1"} {
		if actual := writes.findClusterID(writeMark{"key", index}); actual != expected {
			t.Errorf("write %d: cluster ID = %q, expected %q", index, actual, expected)
		}
	}
}
