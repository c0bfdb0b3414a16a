package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"quorate/internal/harness/require"
)

func TestFirstAttemptIsMarkedWithoutARecentStatus(t *testing.T) {
	for name, answerStatus := range map[string]http.Handler{
		"hidden status":  http.NotFoundHandler(),
		"node not ready": answerWith(200, `{"ready":false,"commit_index":70}`),
	} {
		marks, routes := make(chan string, 8), http.NewServeMux()
		routes.Handle("/status", answerStatus)
		routes.HandleFunc("/db/", func(response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Idempotency-Key") != "" {
				marks <- request.Header.Get("X-Quorate-Retry-Since")
			}
			answerWith(200, `{"results":[{}],"raft_index":70}`)(response, request)
		})
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		require.NoError(t, executeWrite(t.Context(), openClient(t, Options{}, server.URL)))
		if actual := <-marks; actual != "70" {
			t.Errorf("%s: X-Quorate-Retry-Since = %q, expected 70", name, actual)
		}
	}
}
