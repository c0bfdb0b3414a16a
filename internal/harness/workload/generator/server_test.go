package generator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/workloadtest"
)

// testServer is a minimal HTTP data API over SQLite.
type testServer struct {
	t            *testing.T
	database     workloadtest.Database
	options      Options
	requestCount atomic.Int64

	mutex        sync.Mutex
	executedKeys map[string]bool
}

// interceptor may call execute, which returns the right response body.
type interceptor func(number int64, writer http.ResponseWriter, request *http.Request, execute func() string)

func answerCorrectly(_ int64, writer http.ResponseWriter, _ *http.Request, execute func() string) {
	fmt.Fprint(writer, execute())
}

const writeResponse = `{"results":[{"rows_affected":1},{"last_insert_id":9,"rows_affected":1}]}`

func newTestServer(t *testing.T) *testServer {
	database, ledger := workloadtest.Load(t, 100)
	return &testServer{t: t, database: database, executedKeys: map[string]bool{}, options: Options{
		Protocol: NewHTTP(nil, "", "", workload.SchemaFreight), Router: new(Router), Ledger: ledger, Mix: workload.Mix{WriteFraction: 0.5},
		Seed: 1, ConnectionCount: 4, ThreadCount: 2, Timeout: time.Minute,
	}}
}

// newListener returns an unstarted listener, to which it routes all connections.
func (s *testServer) newListener(intercept interceptor) *httptest.Server {
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(s.requestCount.Add(1), writer, request, func() string { return s.executeRequest(request) })
	}))
	s.t.Cleanup(listener.Close)
	s.options.Router.SetRoute(Route{Preferred: []string{listener.Listener.Addr().String()}})
	return listener
}

func (s *testServer) executeRequest(request *http.Request) string {
	var statements [][]any
	decoder := json.NewDecoder(request.Body)
	decoder.UseNumber()
	err := decoder.Decode(&statements)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var rows []workload.Row
	key := request.Header.Get("Idempotency-Key")
	for index := 0; index < len(statements) && err == nil && !s.executedKeys[key]; index++ {
		rows, err = s.database.QueryRows(context.Background(), statements[index][0].(string), statements[index][1:]...)
	}
	if err != nil {
		s.t.Error(err)
	}
	if request.URL.Path == "/db/execute" {
		s.executedKeys[key] = key != ""
		return writeResponse
	}
	return `{"results":[{"values":` + strings.NewReplacer(`" "`, `","`, "] [", "],[").Replace(fmt.Sprintf("%q", rows)) + "}]}"
}

func (s *testServer) startLoad() *Run {
	run, err := Start(s.t.Context(), s.options)
	require.NoError(s.t, err)
	return run
}

func (s *testServer) waitForRequests(requestCount int64) {
	for deadline := time.Now().Add(time.Minute); s.requestCount.Load() < requestCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("received %d requests, expected %d", s.requestCount.Load(), requestCount)
		}
	}
}

// finishLoad stops run after requestCount requests and audits the database.
func (s *testServer) finishLoad(run *Run, requestCount int64) (Report, workload.Audit) {
	s.waitForRequests(requestCount)
	report, err := run.Stop()
	require.NoError(s.t, err)
	audit, err := s.options.Ledger.AuditDatabase(s.t.Context(), s.database)
	require.NoError(s.t, err)
	report.Timeline = nil
	return report, audit
}

// expectCleanRun requires that every request succeeds and passes every check.
func (s *testServer) expectCleanRun(run *Run, requestCount int64) Report {
	s.t.Helper()
	report, audit := s.finishLoad(run, requestCount)
	if report.WrongAnswers.Count+report.FailureCount+audit.Violations.Count != 0 ||
		audit.AcknowledgedWriteCount != report.Writes.Count || report.Reads.Count == 0 {
		s.t.Fatalf("report = %+v\naudit = %+v", report, audit)
	}
	return report
}
