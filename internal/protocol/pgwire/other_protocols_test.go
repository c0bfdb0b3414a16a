package pgwire

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/httpapi"
	"quorate/internal/service"
)

// sqliteClient sends one statement through HTTP or libSQL's protocol. Each of arguments is nil, an int,
// a float64 or a string.
type sqliteClient func(sql string, arguments ...any) sqliteResult

// sqliteResult holds each value as nil, a json.Number or a string. A blob is in base64.
type sqliteResult struct {
	Columns      []string
	Values       [][]any
	RowsAffected int64 `json:"rows_affected"`
	Error        string
}

func (r sqliteResult) String() string {
	if r.Error != "" {
		return "error: " + r.Error
	}
	text, _ := json.Marshal(append([][]any{}, r.Values...))
	return string(text)
}

// localStreams is the httpapi.StreamService of a cluster with one member.
type localStreams struct{ httpapi.StreamService }

func (localStreams) Incarnation() string                  { return "local" }
func (localStreams) SetRelayHandler(service.RelayHandler) {}

// startOtherProtocols returns the clients of an HTTP server of node by the names of their protocols.
func startOtherProtocols(t testing.TB, node service.Node) map[string]sqliteClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, serveResult := httpapi.NewServer(node, httpapi.Options{Streams: localStreams{}}), make(chan error, 1)
	go func() { serveResult <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-serveResult)
	})
	url := "http://" + listener.Addr().String()
	return map[string]sqliteClient{
		"HTTP":   func(sql string, arguments ...any) sqliteResult { return sendHTTPStatement(t, url, sql, arguments) },
		"libSQL": func(sql string, arguments ...any) sqliteResult { return sendHranaStatement(t, url, sql, arguments) },
	}
}

func postDocument(t testing.TB, url string, request, response any) {
	body, err := json.Marshal(request)
	require.NoError(t, err)
	received, err := http.Post(url, "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	defer received.Body.Close()
	decoder := json.NewDecoder(received.Body)
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(response))
}

func sendHTTPStatement(t testing.TB, url, sql string, arguments []any) sqliteResult {
	var response struct {
		Results []sqliteResult
		Error   string
	}
	postDocument(t, url+"/db/request", []any{append([]any{sql}, arguments...)}, &response)
	if response.Error != "" {
		return sqliteResult{Error: response.Error}
	}
	return response.Results[0]
}

type hranaValue struct {
	Type   string  `json:"type"`
	Value  any     `json:"value"`
	Base64 *string `json:"base64,omitempty"`
}

func (v hranaValue) convertToJSON() any {
	switch v.Type {
	case "integer":
		return json.Number(v.Value.(string))
	case "blob":
		blob, _ := base64.RawStdEncoding.DecodeString(*v.Base64)
		return base64.StdEncoding.EncodeToString(blob)
	default:
		return v.Value
	}
}

func sendHranaStatement(t testing.TB, url, sql string, arguments []any) sqliteResult {
	values := []hranaValue{}
	for _, argument := range arguments {
		typeName := map[string]string{"int": "integer", "float64": "float", "string": "text"}[fmt.Sprintf("%T", argument)]
		values = append(values, hranaValue{Type: cmp.Or(typeName, "null"), Value: argument})
	}
	var response struct {
		Results [1]struct {
			Error    struct{ Message string }
			Response struct {
				Result struct {
					Cols         []struct{ Name string }
					Rows         [][]hranaValue
					RowsAffected int64 `json:"affected_row_count"`
				}
			}
		}
	}
	execute := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql, "args": values}}
	postDocument(t, url+"/v3/pipeline", map[string]any{"requests": []any{execute}}, &response)
	received := response.Results[0].Response.Result
	result := sqliteResult{Error: response.Results[0].Error.Message, RowsAffected: received.RowsAffected, Values: make([][]any, len(received.Rows))}
	for _, column := range received.Cols {
		result.Columns = append(result.Columns, column.Name)
	}
	for index, row := range received.Rows {
		for _, value := range row {
			result.Values[index] = append(result.Values[index], value.convertToJSON())
		}
	}
	return result
}

// protocolFixture is a new database with a PostgreSQL client and one of another protocol.
type protocolFixture struct {
	*testing.T
	node     *testNode
	postgres *pgx.Conn
	send     sqliteClient
}

func runWithEachProtocol(t *testing.T, test func(f protocolFixture)) {
	for _, name := range []string{"HTTP", "libSQL"} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t)
			_, url := startServer(t, node, Options{})
			test(protocolFixture{t, node, connectClient(t, url), startOtherProtocols(t, node)[name]})
		})
	}
}

// expectResult compares the rows in JSON, or searches the message if expected starts with "error: ".
func (f protocolFixture) expectResult(expected, sql string, arguments ...any) {
	f.Helper()
	actual := f.send(sql, arguments...)
	fragment, expectsError := strings.CutPrefix(expected, "error: ")
	if actual.String() != expected && (!expectsError || !strings.Contains(actual.Error, fragment)) {
		f.Errorf("%s %v\nactual   %s\nexpected %s", sql, arguments, actual, expected)
	}
}

func (f protocolFixture) execute(sql string, arguments ...any) {
	f.Helper()
	f.expectResult("[]", sql, arguments...)
}
