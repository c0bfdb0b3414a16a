package cluster_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func TestGoClientReleasesItsLocksAfterALostAnswer(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 1})
	f.insertRows(1)
	nodeURL, err := url.Parse(f.Nodes()[0].URL())
	require.NoError(t, err)
	var losesAnswer atomic.Bool
	handler := httputil.NewSingleHostReverseProxy(nodeURL)
	handler.ModifyResponse = func(response *http.Response) error {
		if !losesAnswer.Swap(false) {
			return nil
		}
		_, _ = io.Copy(io.Discard, response.Body)
		return errors.New("the answer is lost")
	}
	proxy := httptest.NewServer(handler)
	defer proxy.Close()
	database, err := client.New(client.Options{URLs: []string{proxy.URL}, DisableLeaderTracking: true})
	require.NoError(t, err)
	defer database.Close()
	for _, isLost := range []bool{true, false} {
		transaction, err := database.Begin(f.ctx, client.TransactionOptions{})
		require.NoError(t, err)
		losesAnswer.Store(isLost)
		if _, err := transaction.Run(f.ctx, client.NewStatement("SELECT id FROM writes FOR UPDATE")); (err != nil) != isLost {
			t.Fatalf("error = %v with isLost = %t", err, isLost)
		}
		transaction.Rollback()
	}
}
