package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

const testClusterID = "cluster-1"

// scriptedNode answers its nth request with its nth handler, and repeats the last one.
type scriptedNode struct {
	*httptest.Server
	mutex sync.Mutex
	keys  []string // The Idempotency-Key of each request.
	// retryIndexes holds the api.RetrySinceHeader of each request.
	retryIndexes []string
	// statusCount counts the requests for /status, each of which advances the commit index by 100.
	statusCount atomic.Int64
	isReady     atomic.Bool
	members     []api.MemberStatus // Set before the first request.
}

func startNode(t *testing.T, handlers ...http.HandlerFunc) *scriptedNode {
	node := &scriptedNode{}
	node.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/livez" {
			return
		}
		if request.URL.Path == "/readyz" {
			if !node.isReady.Load() {
				answerUnavailable(response, request)
			}
			return
		}
		if request.URL.Path == "/status" {
			_ = json.NewEncoder(response).Encode(api.Status{
				Ready: true, ClusterID: testClusterID, CommitIndex: uint64(100 * node.statusCount.Add(1)), Members: node.members,
			})
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		node.mutex.Lock()
		handle := handlers[min(len(node.keys), len(handlers)-1)]
		node.keys = append(node.keys, request.Header.Get("Idempotency-Key"))
		node.retryIndexes = append(node.retryIndexes, request.Header.Get(api.RetrySinceHeader))
		node.mutex.Unlock()
		handle(response, request)
	}))
	t.Cleanup(node.Close)
	return node
}

func (n *scriptedNode) getKeys() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.keys)
}

func answerWith(status int, body string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(status)
		_, _ = io.WriteString(response, body)
	}
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var (
	answerSuccess     = answerWith(200, `{"results":[{"rows_affected":1}]}`)
	answerUnavailable = answerWith(503, `{"error_v2":{"message":"no leader","class":"unavailable"}}`)
	answerUnknown     = answerWith(200,
		`{"results":[{"error_v2":{"class":"outcome_unknown"}}],"error_v2":{"message":"lost","class":"outcome_unknown"}}`)
	answerWrongUser = answerWith(401, `{"error_v2":{"message":"wrong","class":"unauthenticated"}}`)
)

func openClient(t *testing.T, options Options, urls ...string) *Client {
	options.URLs = urls
	client, err := New(options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func expectClass(t *testing.T, err error, expected ErrorClass) {
	t.Helper()
	if actual := GetErrorClass(err); actual != expected {
		t.Fatalf("error %v has class %q, expected %q", err, actual, expected)
	}
	if actual := IsOutcomeUnknown(err); actual != (expected == ClassOutcomeUnknown) {
		t.Fatalf("IsOutcomeUnknown = %t for error %v of class %q", actual, err, expected)
	}
}

func executeWrite(ctx context.Context, client *Client) error {
	_, err := client.Execute(ctx, "DELETE FROM drafts")
	return err
}

func TestSingleAttemptTellsNotExecutedFromUnknown(t *testing.T) {
	for name, testCase := range map[string]struct {
		handler     http.HandlerFunc
		write, read ErrorClass
	}{
		"refusal":            {answerUnavailable, ClassUnavailable, ClassUnavailable},
		"reported unknown":   {answerUnknown, ClassOutcomeUnknown, ClassUnavailable},
		"dropped connection": {dropConnection, ClassOutcomeUnknown, ClassUnavailable},
		"proxy error":        {answerWith(503, "upstream reset"), ClassOutcomeUnknown, ClassUnavailable},
		"truncated document": {answerWith(200, `{"results":[{"rows_affected":1}]`), ClassOutcomeUnknown, ClassUnavailable},
		"foreign document":   {answerWith(200, `{}`), ClassOutcomeUnknown, ClassUnavailable},
		"statement error":    {answerWith(200, `{"results":[{"error_v2":{"message":"UNIQUE","class":"sql"}}]}`), ClassSQL, ClassSQL},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, testCase.handler)
			client := openClient(t, Options{DisableRetries: true}, node.URL)
			expectClass(t, executeWrite(t.Context(), client), testCase.write)
			_, err := client.Query(t.Context(), "SELECT 1")
			expectClass(t, err, testCase.read)
			if keys := node.getKeys(); !slices.Equal(keys, []string{"", ""}) {
				t.Fatalf("the node received keys %q, expected two requests without one", keys)
			}
		})
	}
}

func TestWriteToAStoppedNodeIsNotExecuted(t *testing.T) {
	node := startNode(t, answerSuccess)
	node.Close()
	expectClass(t, executeWrite(t.Context(), openClient(t, Options{DisableRetries: true}, node.URL)), ClassUnavailable)
}

func TestRetriesShareOneIdempotencyKey(t *testing.T) {
	first, second := startNode(t, dropConnection), startNode(t, answerUnknown, answerUnavailable, answerSuccess)
	client := openClient(t, Options{}, first.URL, second.URL)
	expectClass(t, executeWrite(t.Context(), client), "")
	keys := slices.Compact(append(first.getKeys(), second.getKeys()...))
	expectClass(t, executeWrite(t.Context(), client), "")
	if len(keys) != 1 || keys[0] == "" || second.getKeys()[3] == keys[0] {
		t.Fatalf("keys %q and %q, expected one key per write", first.getKeys(), second.getKeys())
	}
}

func TestRefusalAfterAnUnconfirmedAttemptLeavesTheOutcomeUnknown(t *testing.T) {
	node := startNode(t, dropConnection, answerUnavailable, answerWrongUser)
	err := executeWrite(t.Context(), openClient(t, Options{}, node.URL))
	expectClass(t, err, ClassOutcomeUnknown)
	if failure, _ := errors.AsType[*Error](err); failure.IdempotencyKey != node.getKeys()[0] {
		t.Fatalf("the error has key %q, expected %q", failure.IdempotencyKey, node.getKeys()[0])
	}
}

func TestCancellationOfASentWriteLeavesTheOutcomeUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := openClient(t, Options{}, startNode(t, func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	}).URL)
	err := executeWrite(ctx, client)
	if expectClass(t, err, ClassOutcomeUnknown); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v does not wrap context.Canceled", err)
	}
	expectClass(t, executeWrite(ctx, client), ClassCanceled)
}

func TestRequestLeavesAPausedNode(t *testing.T) {
	paused := httptest.NewUnstartedServer(nil) // Its socket accepts connections, and nothing reads them.
	defer paused.Close()
	expectClass(t, executeWrite(t.Context(),
		openClient(t, Options{}, paused.Listener.Addr().String(), startNode(t, answerSuccess).URL)), "")
}

func TestClientFollowsTheLeaderWhileItAnswers(t *testing.T) {
	for expectedCount, options := range map[int]Options{2: {}, 0: {DisableLeaderTracking: true}} {
		leader := startNode(t, answerSuccess, dropConnection)
		client := openClient(t, options, startNode(t, func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set(leaderHeader, leader.URL)
			answerSuccess(response, request)
		}).URL)
		for range 6 {
			expectClass(t, executeWrite(t.Context(), client), "")
		}
		if actualCount := len(leader.getKeys()); actualCount != expectedCount {
			t.Errorf("%+v: the leader received %d requests, expected %d", options, actualCount, expectedCount)
		}
	}
}

func TestLeaderHintCannotTurnOffTLS(t *testing.T) {
	router := openClient(t, Options{}, "https://a.example:4001").router
	router.followLeader(router.listed[0], "http://b.example:4001")
	if actual := router.chooseEndpoint(false).url; actual != "https://a.example:4001" {
		t.Fatalf("the client moved to %s", actual)
	}
}

func TestStreamsAreNotRepeated(t *testing.T) {
	node := startNode(t, answerWith(200, `{"results":[{"columns":["id"],"values":[[1],[2],`), answerWith(200, `{}`), dropConnection)
	client := openClient(t, Options{}, node.URL)
	var rows [][]any
	_, err := client.Run(t.Context(),
		Request{Mode: ModeRead, Statements: []Statement{{SQL: "SELECT id FROM t"}}, HandleRow: func(_ int, _ []string, row []any) error {
			rows = append(rows, row)
			return nil
		}})
	expectClass(t, err, ClassUnavailable)
	expectClass(t, client.Restore(t.Context(), strings.NewReader("CREATE TABLE t (id)"), true), ClassOutcomeUnknown)
	if len(node.getKeys()) != 3 || !reflect.DeepEqual(rows, [][]any{{int64(1)}, {int64(2)}}) {
		t.Fatalf("%d requests and rows %v, expected 3 requests and 2 rows", len(node.getKeys()), rows)
	}
}

func TestParameterEncoding(t *testing.T) {
	instant := time.Date(2027, 3, 9, 9, 30, 0, 0, time.FixedZone("CET", 3600))
	actual, err := encodeStatements([]Statement{
		NewStatement("A", nil, true, int64(math.MaxInt64), 2.0, math.Inf(1), "\xff", []byte{}, []byte(nil), &instant),
		{SQL: "B", NamedParameters: map[string]any{"id": uint8(7)}},
	})
	const expected = `[["A",null,true,9223372036854775807,2e+00,9e999,["text","/w=="],["blob",""],null,"2027-03-09 08:30:00"],["B",{"id":7}]]`
	if err != nil || string(actual) != expected {
		t.Fatalf("encoded %s with error %v, expected %s", actual, err, expected)
	}
	client := openClient(t, Options{}, startNode(t, answerSuccess).URL)
	for _, parameter := range []any{math.NaN(), uint64(math.MaxUint64), struct{}{}} {
		_, err := client.Execute(t.Context(), "A", parameter)
		expectClass(t, err, ClassInvalid)
	}
}

func TestInvalidURLIsRefusedWithoutRevealingAPassword(t *testing.T) {
	for _, address := range []string{"", "ftp://a.example", "http://user:secret@a.example", "http://a.example?level=none"} {
		if _, err := New(Options{URLs: []string{address}}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("URL %q: error %v", address, err)
		}
	}
}
