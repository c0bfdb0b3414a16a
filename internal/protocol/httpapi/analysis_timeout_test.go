package httpapi

import (
	"strings"
	"testing"

	"quorate/internal/service"
)

type singleMemberStreams struct{ StreamService }

func (singleMemberStreams) Incarnation() string                  { return "local" }
func (singleMemberStreams) SetRelayHandler(service.RelayHandler) {}

func TestTimeoutInterruptsTheAnalysis(t *testing.T) {
	node := newFakeNode()
	server := startServer(t, node, Options{Streams: singleMemberStreams{}})
	sql := `"SELECT ` + strings.Repeat("()", 1<<20) + `"`
	for _, name := range []string{"timeout", "db_timeout"} {
		if response := server.sendRequest("POST /db/query?"+name+"=1ns", "["+sql+"]"); !strings.Contains(response.body, "during the analysis") {
			t.Errorf("%s: response %.200q, expected a canceled analysis", name, response.body)
		}
	}
	server.sendRequest("POST /v2/pipeline?timeout=1ns", `{"requests":[{"type":"execute","stmt":{"sql":`+sql+`}}]}`).expectResponse(200, "during the analysis")
	server.sendRequest("POST /db/query?timeout=1h&db_timeout=1h", "["+sql+"]").expectResponse(200, "results")
	if readCount := node.readCount.Load(); readCount != 1 {
		t.Errorf("%d queries reached the node, expected 1", readCount)
	}
}
