package client

import (
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

var (
	answerLateRetry = answerWith(500, `{"error_v2":{"message":"late","class":"outcome_unknown","reason":"late_retry"}}`)
	answerKeyTime   = answerWith(400, `{"error_v2":{"message":"ahead","class":"invalid","reason":"key_time"}}`)
)

func TestGeneratedKeyHasItsTimeAndSurvivesRetries(t *testing.T) {
	node, startTime := startNode(t, dropConnection, answerLateRetry), uint64(time.Now().UnixMilli())
	expectClass(t, executeWrite(t.Context(), openClient(t, Options{RetryTimeout: 100 * time.Millisecond}, node.URL)), ClassOutcomeUnknown)
	for _, key := range node.keys {
		if key != node.keys[0] || api.ParseKeyTime(key) < startTime {
			t.Fatalf("keys = %q, expected one key with a time from %d on", node.keys, startTime)
		}
	}
}

func TestClientWithAWrongClockFallsBackToKeysWithoutATime(t *testing.T) {
	success := answerWith(200, `{"results":[{}],"raft_index":150}`)
	for _, node := range []*scriptedNode{startNode(t, answerLateRetry, success), startNode(t, answerKeyTime, success)} {
		client := openClient(t, Options{}, node.URL)
		require.NoError(t, executeWrite(t.Context(), client))
		require.NoError(t, executeWrite(t.Context(), client))
		if len(node.keys) != 3 || !api.IsTimedKey(node.keys[0]) || api.IsTimedKey(node.keys[1]) || api.IsTimedKey(node.keys[2]) {
			t.Errorf("keys = %q, expected a timed one and then two others", node.keys)
		}
	}
}

func TestExpiredKeyOfTheCallerIsNeverReportedAsNotExecuted(t *testing.T) {
	node, key := startNode(t, answerLateRetry), api.NewTimedKey(time.Now())
	client := openClient(t, Options{RetryTimeout: time.Nanosecond}, node.URL)
	_, err := client.Run(t.Context(), Request{Statements: []Statement{{SQL: "DELETE FROM t"}}, IdempotencyKey: key})
	if expectClass(t, err, ClassOutcomeUnknown); node.keys[len(node.keys)-1] != key {
		t.Errorf("keys = %q, expected only %q", node.keys, key)
	}
}
