package generator

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
)

func (s *testServer) startListener(intercept interceptor) (address string) {
	listener := s.newListener(intercept)
	listener.Start()
	return listener.Listener.Addr().String()
}

func TestRequestsOnSilentServerAreResentElsewhereUnderTheirKeys(t *testing.T) {
	server := newTestServer(t)
	healthy := server.startListener(answerCorrectly)
	silent := server.startListener(func(_ int64, _ http.ResponseWriter, _ *http.Request, execute func() string) {
		execute()
		<-t.Context().Done()
	})
	run := server.startLoad()
	server.waitForRequests(4)
	server.options.Router.SetRoute(Route{Preferred: []string{silent}, Fallback: []string{silent, healthy}, Silent: []string{silent}})
	if report := server.expectCleanRun(run, 50); report.RetryCount != 4 {
		t.Errorf("retry count = %d, expected 4", report.RetryCount)
	}
}

func TestWriteRouterReceivesAllWritesAndNoReads(t *testing.T) {
	server := newTestServer(t)
	expectPath := func(expected string) interceptor {
		return func(_ int64, writer http.ResponseWriter, request *http.Request, execute func() string) {
			if request.URL.Path != expected {
				t.Errorf("path = %s, expected %s", request.URL.Path, expected)
			}
			fmt.Fprint(writer, execute())
		}
	}
	server.options.WriteRouter = new(Router)
	server.options.WriteRouter.SetRoute(Route{Preferred: []string{server.startListener(expectPath("/db/execute"))}})
	server.startListener(expectPath("/db/query"))
	if report := server.expectCleanRun(server.startLoad(), 100); report.Writes.Count == 0 {
		t.Error("no write was sent")
	}
}

func TestOnlyConnectionsOfUnavailableServerMoveAndTheySpreadEvenly(t *testing.T) {
	current := Route{Preferred: []string{"a", "", "c"}, Fallback: []string{"a", "c"}}
	var actual []string
	for index := range 6 {
		actual = append(actual, current.listAddresses(index, true)[0])
	}
	if expected := []string{"a", "a", "c", "a", "c", "c"}; !slices.Equal(actual, expected) || current.isMisplaced(1, "c") {
		t.Errorf("addresses = %q, expected %q and no later move", actual, expected)
	}
}

func TestConnectionIsReplacedWithoutARetryWhenTheServerAsks(t *testing.T) {
	server := newTestServer(t)
	server.startListener(func(number int64, writer http.ResponseWriter, request *http.Request, execute func() string) {
		writer.Header().Set("Connection", "close")
		answerCorrectly(number, writer, request, execute)
	})
	if report := server.expectCleanRun(server.startLoad(), 50); report.RetryCount != 0 {
		t.Errorf("retry count = %d, expected 0", report.RetryCount)
	}
}
