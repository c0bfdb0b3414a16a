package pgwire

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// A transcript has one item per line:
//
//	Query SQL | Parse NAME SQL | Bind PORTAL NAME VALUE... | Execute PORTAL [ROW_LIMIT]
//	Describe S|P NAME | Close S|P NAME | Flush | Sync      a message; "-" is the empty name
//	Run SQL [<- VALUE...]                                  Parse, Bind and Execute, all unnamed
//	CopyData TEXT | CopyDone | CopyFail                    TEXT has the escapes of Go
//	=> RESPONSE | RESPONSE ...                             sends the messages and reads responses. A leading *
//	                                                       allows Bound: PostgreSQL fails in Bind, Quorate in Execute
//	untranslated SQL                                       a write with SQLite's typing, as over HTTP
//	calls METHOD...                                        the node's calls for the last exchange
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/[cq]*/*.txt" /* common and quorate */)
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			node := newTestNode(t)
			_, url := startServer(t, node, Options{})
			checkTranscript(t, path, url, node)
		})
	}
}

// TestPostgreSQLProducesCommonTranscripts shows that the expected responses are PostgreSQL's.
func TestPostgreSQLProducesCommonTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/common/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) { checkTranscript(t, path, createPostgreSQLSchema(t), nil) })
	}
}

// createPostgreSQLSchema returns the URL of a real server on which the test has an empty schema.
func createPostgreSQLSchema(t *testing.T) string {
	url := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("set QUORATE_TEST_POSTGRES_URL to a PostgreSQL server, in which the test creates and drops a schema")
	}
	schema := fmt.Sprint("quorate_test_", os.Getpid())
	t.Setenv("PGOPTIONS", "-c search_path="+schema)
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE SCHEMA "+schema)
	t.Cleanup(func() {
		_, err := client.Exec(context.Background(), "DROP SCHEMA "+schema+" CASCADE")
		require.NoError(t, err)
	})
	return url
}

func connectFrontend(t testing.TB, url string) *pgproto3.Frontend {
	client := connectClient(t, url).PgConn()
	require.NoError(t, client.SyncConn(t.Context())) // After a slow write, pgx's background reader would take the first response.
	require.NoError(t, client.Conn().SetDeadline(time.Now().Add(testTimeout)))
	return pgproto3.NewFrontend(client.Conn(), client.Conn())
}

func checkTranscript(t *testing.T, path, url string, node *testNode) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	frontend := connectFrontend(t, url)
	calls := ""
	for index, line := range strings.Split(string(content), "\n") {
		switch verb, expected, _ := strings.Cut(line, " "); verb {
		case "=>":
			actual := exchangeMessages(t, frontend, expected)
			if rest, isBoundOptional := strings.CutPrefix(expected, "* | "); isBoundOptional {
				actual, expected = strings.TrimPrefix(actual, "Bound | "), rest
			}
			if actual != expected {
				t.Errorf("%s:%d:\n  actual   %s\n  expected %s", path, index+1, actual, expected)
			}
			if node != nil {
				calls = node.takeCalls()
			}
		case "untranslated":
			executeUntranslated(t, node, expected)
		case "calls":
			if node != nil && calls != expected {
				t.Errorf("%s:%d: calls %q, expected %q", path, index+1, calls, expected)
			}
		default:
			sendLine(frontend, line)
		}
	}
}

func executeUntranslated(t testing.TB, node *testNode, sql string) {
	t.Helper()
	var collector query.Collector
	_, err := node.Execute(t.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}}, Atomic: true}, &collector)
	if require.NoError(t, err); collector.Results[0].Error != nil {
		t.Fatalf("%s: %v", sql, collector.Results[0].Error)
	}
	node.takeCalls()
}

func sendLine(frontend *pgproto3.Frontend, line string) {
	for _, message := range parseLine(line) {
		frontend.Send(message)
	}
}

// exchangeMessages reads as many responses, or as many ReadyForQuery messages, as expected has.
func exchangeMessages(t testing.TB, frontend *pgproto3.Frontend, expected string) string {
	t.Helper()
	require.NoError(t, frontend.Flush())
	var responses []string
	for readyCount := 0; len(responses) <= strings.Count(expected, " | ") || readyCount < strings.Count(expected, "Ready"); {
		message, err := frontend.Receive()
		require.NoError(t, err)
		responses = append(responses, formatResponse(message))
		if _, isReady := message.(*pgproto3.ReadyForQuery); isReady {
			if readyCount++; readyCount >= strings.Count(expected, "Ready") {
				break
			}
		}
	}
	return strings.Join(responses, " | ")
}

func parseLine(line string) []pgproto3.FrontendMessage {
	verb, rest, _ := strings.Cut(line, " ")
	switch verb {
	case "", "#", "=>", "calls", "untranslated":
		return nil
	case "Run":
		sql, values, _ := strings.Cut(rest, " <- ")
		return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, parseMessage("Bind", "- - "+values), &pgproto3.Execute{}}
	default:
		return []pgproto3.FrontendMessage{parseMessage(verb, rest)}
	}
}

func parseMessage(verb, rest string) pgproto3.FrontendMessage {
	words := strings.Fields(rest)
	getName := func(index int) string { return strings.TrimPrefix(words[index], "-") }
	switch verb {
	case "Query":
		return &pgproto3.Query{String: rest}
	case "Parse":
		return &pgproto3.Parse{Name: getName(0), Query: strings.Join(words[1:], " ")}
	case "Bind":
		message := &pgproto3.Bind{DestinationPortal: getName(0), PreparedStatement: getName(1)}
		for _, value := range words[2:] {
			message.Parameters = append(message.Parameters, []byte(value))
		}
		return message
	case "Execute":
		rowLimit, _ := strconv.Atoi(words[len(words)-1])
		return &pgproto3.Execute{Portal: getName(0), MaxRows: uint32(rowLimit)}
	case "Describe":
		return &pgproto3.Describe{ObjectType: rest[0], Name: getName(1)}
	case "Close":
		return &pgproto3.Close{ObjectType: rest[0], Name: getName(1)}
	case "CopyData":
		data, err := strconv.Unquote(`"` + rest + `"`)
		if err != nil {
			panic("invalid CopyData " + rest)
		}
		return &pgproto3.CopyData{Data: []byte(data)}
	case "CopyDone":
		return &pgproto3.CopyDone{}
	case "CopyFail":
		return &pgproto3.CopyFail{}
	case "Flush":
		return &pgproto3.Flush{}
	case "Sync":
		return &pgproto3.Sync{}
	default:
		panic("unknown transcript verb " + verb)
	}
}

func formatResponse(message pgproto3.BackendMessage) string {
	switch message := message.(type) {
	case *pgproto3.RowDescription:
		text := "Columns"
		for _, column := range message.Fields {
			text += fmt.Sprintf(" %s:%d", column.Name, column.DataTypeOID)
		}
		return text
	case *pgproto3.DataRow:
		text := "Row"
		for _, value := range message.Values {
			if value == nil {
				value = []byte("NULL")
			}
			text += " " + string(value)
		}
		return text
	case *pgproto3.CopyData:
		return fmt.Sprintf("Data %q", message.Data)
	case *pgproto3.ParameterDescription:
		return fmt.Sprint("Parameters ", message.ParameterOIDs)
	case *pgproto3.CommandComplete:
		return string(message.CommandTag)
	case *pgproto3.ErrorResponse:
		return message.Severity + " " + message.Code
	case *pgproto3.NoticeResponse:
		return message.Severity + " " + message.Code
	case *pgproto3.ParameterStatus:
		return message.Name + "=" + message.Value
	case *pgproto3.ReadyForQuery:
		return "Ready " + string(message.TxStatus)
	case *pgproto3.ParseComplete:
		return "Parsed"
	case *pgproto3.BindComplete:
		return "Bound"
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
	}
}
