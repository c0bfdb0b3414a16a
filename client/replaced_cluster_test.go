package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

// startReplacedCluster returns a client whose first write gets no answer. The cluster then has nextID.
func startReplacedCluster(t *testing.T, nextID string) (_ *Client, writeCount *atomic.Int64) {
	writeCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		status := api.Status{Ready: true, ClusterName: "billing", ClusterID: "1", CommitIndex: 50}
		if writeCount.Load() > 0 {
			status.ClusterID = nextID
		}
		switch id := request.Header.Get(api.ClusterIDHeader); {
		case id != "" && id != status.ClusterID:
			answerWith(503, `{"error_v2":{"message":"not executed: this node is not a member of the cluster 1","class":"unavailable","reason":"wrong_cluster"}}`)(response, request)
		case request.Method == http.MethodGet:
			_ = json.NewEncoder(response).Encode(status)
		case writeCount.Add(1) == 1:
			panic(http.ErrAbortHandler)
		default:
			answerSuccess(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return openClient(t, Options{DisableLeaderTracking: true}, server.URL), writeCount
}

// A restore can follow the recovery at an index below the write's mark, and add the write without its key.
func TestWriteWithAnUnknownOutcomeIsNotResentToARecoveredCluster(t *testing.T) {
	client, writeCount := startReplacedCluster(t, newRecoveredID("1"))
	expectClass(t, executeWrite(t.Context(), client), ClassOutcomeUnknown)
	if count := writeCount.Load(); count != 1 {
		t.Errorf("the write was sent %d times, expected 1", count)
	}
	require.NoError(t, executeWrite(t.Context(), client))
}

func TestWriteWithAnUnknownOutcomeIsNotResentToANewCluster(t *testing.T) {
	client, writeCount := startReplacedCluster(t, "2")
	expectClass(t, executeWrite(t.Context(), client), ClassOutcomeUnknown)
	if count := writeCount.Load(); count != 1 {
		t.Errorf("the write was sent %d times, expected 1", count)
	}
	require.NoError(t, executeWrite(t.Context(), client))
	var violation error
	if _, err := client.Run(t.Context(), Request{Statements: []Statement{{SQL: "DELETE FROM t"}}, IdempotencyKey: "key", RetrySinceIndex: 50}); err == nil {
		violation = errors.New("the application's own retry with a mark of the former cluster has run")
	}
	require.KnownBug(t, "history10-6", violation)
}
