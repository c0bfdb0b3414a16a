package generator

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

func TestWriteIsRetriedUnderItsKeyAfterEachKindOfFailure(t *testing.T) {
	server := newTestServer(t)
	server.newListener(func(number int64, writer http.ResponseWriter, _ *http.Request, execute func() string) {
		switch number % 10 {
		case 1:
			execute()
			panic(http.ErrAbortHandler)
		case 4:
			execute()
			fmt.Fprint(writer, `{"results":[{"error":"outcome unknown"}],"error":"outcome unknown"}`)
		case 7:
			http.Error(writer, "no leader", http.StatusServiceUnavailable)
		default:
			fmt.Fprint(writer, execute())
		}
	}).Start()
	if report := server.expectCleanRun(server.startLoad(), 300); report.RetryCount < 90 {
		t.Errorf("retry count = %d, expected at least 90", report.RetryCount)
	}
}

func TestFaultyServersAreDetected(t *testing.T) {
	for name, intercept := range map[string]interceptor{
		"ignores idempotency keys": func(number int64, writer http.ResponseWriter, request *http.Request, execute func() string) {
			request.Header.Del("Idempotency-Key")
			if body := execute(); number%5 != 0 {
				fmt.Fprint(writer, body)
			} else {
				panic(http.ErrAbortHandler)
			}
		},
		"drops writes": func(number int64, writer http.ResponseWriter, request *http.Request, execute func() string) {
			if number%5 == 0 && request.URL.Path == "/db/execute" {
				execute = func() string { return writeResponse }
			}
			fmt.Fprint(writer, execute())
		},
	} {
		server := newTestServer(t)
		server.newListener(intercept).Start()
		if report, audit := server.finishLoad(server.startLoad(), 400); report.WrongAnswers.Count == 0 || audit.Violations.Count == 0 {
			t.Errorf("a server that %s caused %d wrong answers and %d violations", name, report.WrongAnswers.Count, audit.Violations.Count)
		}
	}
}

func TestResponseMayArriveInSeveralTLSRecords(t *testing.T) {
	server := newTestServer(t)
	listener := server.newListener(func(number int64, writer http.ResponseWriter, _ *http.Request, execute func() string) {
		body := execute()
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		fmt.Fprint(writer, body[:10])
		writer.(http.Flusher).Flush()
		time.Sleep(time.Duration(number%2) * time.Millisecond)
		fmt.Fprint(writer, body[10:])
	})
	listener.StartTLS()
	tlsConfig := listener.Client().Transport.(*http.Transport).TLSClientConfig
	server.options.Protocol = NewHTTP(tlsConfig, "user", "password", workload.SchemaFreight)
	if report := server.expectCleanRun(server.startLoad(), 100); report.RetryCount != 0 {
		t.Errorf("retried after %q", report.AttemptErrors.Examples)
	}
}

// The requests that were due during the silence count it, although only four were in flight.
func TestOpenLoopLeavesSilentServerAndMeasuresFromTheSchedule(t *testing.T) {
	const silence = 500 * time.Millisecond
	server := newTestServer(t)
	server.options.Rate = 400
	server.newListener(func(_ int64, _ http.ResponseWriter, _ *http.Request, execute func() string) {
		execute()
		<-t.Context().Done()
	}).Start()
	run := server.startLoad()
	server.waitForRequests(4)
	time.Sleep(silence)
	run.endTime.Store(int64(silence))
	server.newListener(answerCorrectly).Start()
	server.waitForRequests(150)
	require.NoError(t, run.threads.Wait())
	report := server.expectCleanRun(run, 0)
	if expected := ToMilliseconds(silence); report.Reads.P50 < expected/3 || report.WriteStall < expected {
		t.Errorf("read p50 = %v ms and stall = %v ms after a silence of %v ms", report.Reads.P50, report.WriteStall, expected)
	}
}

func TestFailedRequestsCountAsTimeouts(t *testing.T) {
	server := newTestServer(t)
	server.options.Rate, server.options.Timeout = 1000, 50*time.Millisecond
	server.newListener(func(number int64, writer http.ResponseWriter, _ *http.Request, _ func() string) {
		if number%3 == 0 {
			<-t.Context().Done()
		}
		http.Error(writer, "overloaded", http.StatusTooManyRequests)
	}).Start()
	report, audit := server.finishLoad(server.startLoad(), 40)
	if report.SuccessCount() != 0 || report.Throughput != 0 || report.FailureCount < 40 ||
		report.Writes.P50 < 50 || report.WriteStall < 50 || audit.AcknowledgedWriteCount != 0 {
		t.Errorf("report = %+v\naudit = %+v", report, audit)
	}
}

func TestStartReportsUnreachableServer(t *testing.T) {
	server := newTestServer(t)
	server.newListener(answerCorrectly).Listener.Close()
	if _, err := Start(t.Context(), server.options); err == nil {
		t.Error("Start succeeded without a server")
	}
}
