package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestBenchUsesARunningClusterOnlyWithTheURLFlag(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()
	t.Setenv("QUORATE_URL", server.URL)
	t.Setenv("QUORATE_POSTGRES_PREFIX", "")
	runBench := func(arguments ...string) error {
		root := newRootCommand()
		root.SetArgs(append([]string{"bench", "--load-only", "--retry-timeout", "1s", "--recovery-timeout", "1s"}, arguments...))
		return root.ExecuteContext(t.Context())
	}
	if err := runBench(); err == nil || !strings.Contains(err.Error(), "QUORATE_URL") || requestCount.Load() > 0 {
		t.Errorf("error = %v after %d requests, expected a refusal that names QUORATE_URL and no request", err, requestCount.Load())
	}
	if err := runBench("--url", server.URL); requestCount.Load() == 0 {
		t.Errorf("bench --url sent no request; error: %v", err)
	}
}
