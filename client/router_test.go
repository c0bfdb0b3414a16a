package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

const testTimeout = time.Minute

func runRead(t *testing.T, client *Client) {
	t.Helper()
	_, err := client.Run(t.Context(), Request{Statements: []Statement{{SQL: "SELECT 1"}}})
	require.NoError(t, err)
}

func TestRouterSpreadsReadsEvenlyOverNodesThatHaveNotFailed(t *testing.T) {
	var checked *endpoint
	router := newRouter([]string{"http://a", "http://b", "http://c", "http://a"}, func(suspect *endpoint) { checked = suspect })
	expectCounts := func(expected [3]int) {
		t.Helper()
		var actual [3]int
		for range 12 {
			actual[router.chooseEndpoint(true).url[len("http://")]-'a']++
		}
		if actual != expected {
			t.Fatalf("read counts = %v, expected %v", actual, expected)
		}
	}
	expectCounts([3]int{4, 4, 4})
	router.reportFailure(router.listed[0])
	expectCounts([3]int{0, 6, 6})
	router.followLeader(router.listed[1], "http://a")
	if preferred := router.chooseEndpoint(false); preferred != router.listed[1] || checked != router.listed[0] {
		t.Fatalf("writes go to %s, expected b until the check of a succeeds", preferred.url)
	}
	router.reportFailure(router.listed[1])
	router.reportFailure(router.listed[2])
	expectCounts([3]int{4, 4, 4})
}

func TestBackupsAvoidTheNodeThatReceivesWrites(t *testing.T) {
	leader := startNode(t, func(http.ResponseWriter, *http.Request) { t.Error("the leader received a backup request") })
	client := openClient(t, Options{}, leader.URL, startNode(t, answerSuccess).URL)
	for range 3 {
		_, err := client.Backup(t.Context(), io.Discard, nil)
		require.NoError(t, err)
	}
}

func TestReadsReachADiscoveredVoterOnceItIsReady(t *testing.T) {
	voter := startNode(t, func(response http.ResponseWriter, request *http.Request) {
		if actual := request.Header.Get(api.ClusterIDHeader); actual != testClusterID {
			t.Errorf("cluster ID = %q, expected %q", actual, testClusterID)
		}
		answerSuccess(response, request)
	})
	listed := startNode(t, answerSuccess)
	listed.members = []api.MemberStatus{{Member: api.Member{Role: api.MemberVoter, HTTPAddress: voter.Listener.Addr().String()}}}
	client := openClient(t, Options{}, listed.URL)
	require.WaitUntil(t, testTimeout, "discovery has run", func() bool {
		runRead(t, client)
		return client.cluster.Load() != nil && len(listed.getKeys()) > 10
	})
	if count := len(voter.getKeys()); count > 0 {
		t.Fatalf("a voter that is not ready received %d reads", count)
	}
	voter.isReady.Store(true)
	require.WaitUntil(t, testTimeout, "the voter receives a read", func() bool {
		runRead(t, client)
		return len(voter.getKeys()) > 0
	})
}

func TestWriteLeavesANodeThatBecomesSilentUnderTheSameKey(t *testing.T) {
	var firstKey atomic.Pointer[string]
	release := make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			firstKey.Store(new(request.Header.Get("Idempotency-Key")))
		}
		<-release
	}))
	defer silent.Close()
	defer close(release)
	other := startNode(t, answerSuccess)
	client := openClient(t, Options{}, silent.URL, other.URL)
	client.recordCommit(1)
	require.NoError(t, executeWrite(t.Context(), client))
	require.WaitUntil(t, testTimeout, "the first attempt has arrived", func() bool { return firstKey.Load() != nil })
	if actual := other.getKeys()[0]; actual == "" || actual != *firstKey.Load() {
		t.Fatalf("the resend has the key %q, expected %q", actual, *firstKey.Load())
	}
}

func TestSilenceTimeoutAdaptsToResponseTimeAgeAndEarlierAttempts(t *testing.T) {
	const ms = time.Millisecond
	for _, testCase := range []struct {
		responseTime, age  time.Duration
		silentAttemptCount int
		expected           time.Duration
	}{{ms, 0, 0, 60 * ms}, {80 * ms, 0, 0, 240 * ms}, {ms, 2000 * ms, 0, 500 * ms}, {ms, 0, 2, 240 * ms}, {ms, time.Hour, 1000, 2000 * ms}} {
		var node endpoint
		for range 100 {
			node.recordResponseTime(testCase.responseTime)
		}
		if actual := node.getSilenceTimeout(testCase.age, testCase.silentAttemptCount).Round(ms); actual != testCase.expected {
			t.Errorf("%+v: timeout = %v", testCase, actual)
		}
	}
}
