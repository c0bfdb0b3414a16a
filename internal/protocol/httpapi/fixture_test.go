package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/service/backup"
)

const testTimeout = time.Minute

// fakeNode answers data requests with run. Methods that a test does not expect panic.
type fakeNode struct {
	service.Node
	run         func(ctx context.Context, request *query.Request, results query.ResultWriter) error
	status      api.Status
	credentials map[string]service.Credential
	backup      io.Reader
	backupBytes int64
	restore     func(source io.Reader, overwrite bool) error

	readCount, writeCount atomic.Int64
	// hidesUsersOnce imitates an empty node that receives the users after one authentication.
	hidesUsersOnce atomic.Bool
	// hasOutdatedUsersOnce imitates a repair that ends after one call of HasCurrentUsers.
	hasOutdatedUsersOnce atomic.Bool
}

func newFakeNode() *fakeNode {
	member := func(nodeID, role, host string) api.MemberStatus {
		return api.MemberStatus{
			Reachable: true, Member: api.Member{NodeID: nodeID, Role: role, HTTPAddress: host + ":4001", PeerAddress: host + ":4002"},
		}
	}
	return &fakeNode{run: replayResults(query.Result{}), status: api.Status{
		NodeID: "n1", Leader: "n1", State: api.StateLeader, Ready: true,
		Members: []api.MemberStatus{member("n1", api.MemberVoter, "127.0.0.11"), member("n2", api.MemberLearner, "127.0.0.12")},
	}}
}

func replayResults(expected ...query.Result) func(context.Context, *query.Request, query.ResultWriter) error {
	return func(_ context.Context, _ *query.Request, results query.ResultWriter) (err error) {
		for _, result := range expected {
			if result.Columns != nil && err == nil {
				err = results.BeginRows(result.Columns)
			}
			for index := 0; index < len(result.Rows) && err == nil; index++ {
				err = results.WriteRow(result.Rows[index])
			}
			if err == nil {
				err = results.EndStatement(result.Outcome)
			}
		}
		return err
	}
}

func (n *fakeNode) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	n.readCount.Add(1)
	return n.run(ctx, request, results)
}

func (n *fakeNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	n.writeCount.Add(1)
	return 42, n.run(ctx, request, results)
}

func (n *fakeNode) GetStatus() api.Status { return n.status }
func (n *fakeNode) IsLeader() bool        { return n.status.Leader == n.status.NodeID }
func (n *fakeNode) HasCurrentUsers() bool {
	return n.status.Ready && !n.hasOutdatedUsersOnce.Swap(false)
}

func (n *fakeNode) RequiresAuthentication() bool {
	return n.credentials != nil && !n.hidesUsersOnce.Swap(false)
}

func (n *fakeNode) GetCredential(name string) (service.Credential, bool) {
	credential, found := n.credentials[name]
	return credential, found
}

func (n *fakeNode) OpenBackup(context.Context) (backup.Image, error) {
	return backup.Image{ReadCloser: io.NopCloser(n.backup), SizeBytes: n.backupBytes}, nil
}

func (n *fakeNode) Restore(_ context.Context, source io.Reader, overwrite bool) ([]string, error) {
	return nil, n.restore(source, overwrite)
}

type testServer struct {
	*Server
	t       testing.TB
	address string
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startServer(t testing.TB, node *fakeNode, options Options) *testServer {
	listener := listenOnLoopback(t)
	server := NewServer(node, options)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		require.NoError(t, server.Shutdown(ctx))
		require.NoError(t, <-served)
	})
	return &testServer{Server: server, t: t, address: listener.Addr().String()}
}

// formatRequest takes a line such as "POST /db/execute", and headers such as "Origin: null".
func formatRequest(line, body string, headers ...string) string {
	text := strings.Join(append([]string{line + " HTTP/1.1"}, headers...), "\r\n")
	if !strings.Contains(text, "\nHost:") {
		text += "\r\nHost: localhost:4001"
	}
	if !strings.Contains(text, "\nContent-Length:") && !strings.Contains(text, "\nTransfer-Encoding:") {
		text += fmt.Sprintf("\r\nContent-Length: %d", len(body))
	}
	return text + "\r\n\r\n" + body
}

type testConnection struct {
	*net.TCPConn
	t      testing.TB
	reader *bufio.Reader
}

func dialAddress(t testing.TB, address string) *testConnection {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &testConnection{TCPConn: socket.(*net.TCPConn), t: t, reader: bufio.NewReader(socket)}
}

func (s *testServer) startRequest(line, body string, headers ...string) *testConnection {
	return dialAddress(s.t, s.address).writeText(formatRequest(line, body, headers...))
}

func (s *testServer) sendRequest(line, body string, headers ...string) testResponse {
	s.t.Helper()
	connection := s.startRequest(line, body, headers...)
	defer connection.Close()
	return connection.readResponse()
}

func (c *testConnection) writeText(text string) *testConnection {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

type testResponse struct {
	*http.Response
	t         testing.TB
	body      string
	bodyError error
}

func (c *testConnection) readResponse() testResponse {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	return testResponse{Response: response, t: c.t, body: string(body), bodyError: err}
}

func (r testResponse) expectResponse(status int, fragment string) {
	r.t.Helper()
	if r.StatusCode != status || !strings.Contains(r.body, fragment) || r.bodyError != nil {
		r.t.Errorf("status %d, body %.400s, error %v; expected status %d and %s", r.StatusCode, r.body, r.bodyError, status, fragment)
	}
}
