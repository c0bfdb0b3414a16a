package pgwire

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/service"
)

const endlessRows = "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c) "

func requireCode(t testing.TB, err error, expectedCode string) {
	t.Helper()
	if actual, found := errors.AsType[*pgconn.PgError](err); !found || actual.Code != expectedCode {
		t.Fatalf("error %v, expected SQLSTATE %s", err, expectedCode)
	}
}

func getStatementError(t testing.TB, client *pgx.Conn, sql string, arguments ...any) error {
	_, err := client.Exec(t.Context(), sql, arguments...)
	return err
}

func getConnectError(t testing.TB, url string) error {
	client, err := pgx.Connect(t.Context(), url)
	if err != nil {
		return err
	}
	return client.Close(t.Context())
}

// signalCalls returns a channel that receives a value at the start of each call of node.
func signalCalls(node *testNode) <-chan struct{} {
	started := make(chan struct{}, 16)
	node.interceptCall = func(context.Context, string) error {
		started <- struct{}{}
		return nil
	}
	return started
}

func TestSecuredServerRequiresTLSPasswordAndRole(t *testing.T) {
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(security.GenerateSecret()), 0o600))
	tlsConfig, err := security.NewServerTLS(security.ServerTLSOptions{SecretFile: secretPath})
	require.NoError(t, err)
	verifier, err := security.NewVerifier("correct-password")
	require.NoError(t, err)
	node := newTestNode(t)
	node.credentials = &sync.Map{}
	node.credentials.Store("quorate", service.Credential{Role: api.RoleWrite, Verifier: verifier})
	_, url := startServer(t, node, Options{TLSConfig: tlsConfig})

	requireCode(t, getConnectError(t, url+"?sslmode=disable&password=correct-password"), "28000")
	url += "?sslmode=require"
	requireCode(t, getConnectError(t, url+"&password=wrong"), "28P01")
	url += "&password=correct-password"
	requireCode(t, getConnectError(t, url+"&user=unknown"), "28P01")

	client, secondClient := connectClient(t, url), connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (id INTEGER)")
	executeSQL(t, client, "INSERT INTO t VALUES ($1)", 1)
	node.credentials.Store("quorate", service.Credential{Role: api.RoleRead, Verifier: verifier})
	requireCode(t, getStatementError(t, client, "INSERT INTO t VALUES ($1)", 2), "42501")
	requireCode(t, getStatementError(t, client, "SELECT 1; WITH c AS (SELECT 1) DELETE FROM t"), "42501")
	executeSQL(t, client, "SELECT * FROM t")
	node.credentials.Store("quorate", service.Credential{Role: api.RoleAdmin, Verifier: "changed"})
	requireCode(t, getStatementError(t, client, "SELECT * FROM t"), "28000")
	node.credentials.Delete("quorate")
	requireCode(t, getStatementError(t, secondClient, "SELECT * FROM t"), "28000")
}

func TestNodeWithOutdatedUsersRefusesWithARetryableCode(t *testing.T) {
	verifier, err := security.NewVerifier("correct-password")
	require.NoError(t, err)
	node := newTestNode(t)
	node.credentials = &sync.Map{}
	node.credentials.Store("quorate", service.Credential{Role: api.RoleWrite, Verifier: verifier})
	_, url := startServer(t, node, Options{})
	url += "?password=correct-password"
	client := connectClient(t, url)

	node.hasOutdatedUsers.Store(true)
	node.credentials.Delete("quorate")
	requireCode(t, getConnectError(t, url), "57P03")
	requireCode(t, getStatementError(t, client, "SELECT 1"), "57P03")
}

// demotingNode reports the role of its only user, and takes away the write role in Describe.
type demotingNode struct {
	*testNode
	isDemoted atomic.Bool
}

func (n *demotingNode) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	n.isDemoted.Store(true)
	return n.testNode.Describe(ctx, statement)
}

func (n *demotingNode) RequiresAuthentication() bool { return n.isDemoted.Load() }

func (n *demotingNode) GetCredential(string) (service.Credential, bool) {
	return service.Credential{Role: api.RoleRead}, true
}

func TestRoleIsCheckedWhenQueuedWriteRuns(t *testing.T) {
	for _, lines := range [][]string{{"Sync"}, {"Flush", "Flush", "Sync"}} {
		_, url := startServer(t, &demotingNode{testNode: newTestNode(t)}, Options{})
		frontend := connectFrontend(t, url)
		for _, line := range append([]string{"Run PRAGMA user_version = 1", "Parse demote SELECT 1"}, lines...) {
			sendLine(frontend, line)
		}
		const expected = "Parsed | Bound | ERROR 42501 | Ready I"
		if actual := exchangeMessages(t, frontend, expected); actual != expected {
			t.Errorf("%v: received %s, expected %s", lines, actual, expected)
		}
	}
}

func TestRoleIsCheckedAtCommit(t *testing.T) {
	node := &demotingNode{testNode: newTestNode(t)}
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "BEGIN; CREATE TABLE t (id INTEGER)")
	node.isDemoted.Store(true)
	requireCode(t, getStatementError(t, client, "COMMIT"), "42501")
	requireCode(t, getStatementError(t, client, "SELECT * FROM t"), "42P01")
}

func TestStartupParameters(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	requireCode(t, getConnectError(t, url+"_other"), "3D000")
	requireCode(t, getConnectError(t, url+"?client_encoding=LATIN1"), "22023")
	requireCode(t, getConnectError(t, url+"?replication=true"), "42704")
	if _, err := pgx.Connect(t.Context(), url+"?timezone=Asia/Seoul"); err == nil || !strings.Contains(err.Error(), "22023") {
		t.Errorf("error = %v for a time zone that would be ignored, expected SQLSTATE 22023", err)
	}
	client := connectClient(t, url+"?max_protocol_version=3.2&DateStyle=ISO&TimeZone=Europe/Berlin&options=-c%20application_name%3Da%5C%20b")
	for name, expected := range map[string]string{"application_name": "a b", "TimeZone": "UTC"} {
		if actual := client.PgConn().ParameterStatus(name); actual != expected {
			t.Errorf("%s = %q, expected %q", name, actual, expected)
		}
	}
}

func TestTargetSessionAttrsSelectsLeader(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	for _, isFollower := range []bool{false, true} {
		node.isFollower.Store(isFollower)
		for attribute, acceptsFollower := range map[string]bool{"primary": false, "read-write": false, "standby": true} {
			if err := getConnectError(t, url+"?target_session_attrs="+attribute); (err == nil) != (acceptsFollower == isFollower) {
				t.Errorf("target_session_attrs=%s with isFollower %t: error %v", attribute, isFollower, err)
			}
		}
	}
	executeSQL(t, client, "CREATE TABLE written_through_follower (id INTEGER)")
	if actual := client.PgConn().ParameterStatus("in_hot_standby"); actual != "on" {
		t.Errorf("in_hot_standby = %q after the node became a follower, expected on", actual)
	}
}

func TestRequestFailuresHaveDistinctCodes(t *testing.T) {
	node, failures := newTestNode(t), make(chan error, 1)
	node.interceptCall = func(context.Context, string) error { return <-failures }
	_, url := startServer(t, node, Options{})
	for failure, expected := range map[error]string{
		query.NewError(query.ClassUnavailable, "no leader"):      "57P03 E",
		query.NewError(query.ClassOverloaded, "queue full"):      "53000 E",
		query.NewError(query.ClassOutcomeUnknown, "leader lost"): "40003 I",
		errors.New("unclassified"):                               "40003 I",
	} {
		client := connectClient(t, url)
		failures <- failure
		expectedCode, expectedStatus, _ := strings.Cut(expected, " ")
		requireCode(t, getStatementError(t, client, "BEGIN; DROP TABLE t; COMMIT"), expectedCode)
		if actual := string(client.PgConn().TxStatus()); actual != expectedStatus {
			t.Errorf("transaction status %s after %s, expected %s", actual, expectedCode, expectedStatus)
		}
	}
}

func TestCancelRequestNeedsSecretKeyAndSparesLaterRequests(t *testing.T) {
	node, contexts := newTestNode(t), make(chan context.Context, 2)
	node.interceptCall = func(ctx context.Context, _ string) error {
		contexts <- ctx
		return nil
	}
	server, url := startServer(t, node, Options{})
	client, result := connectClient(t, url), make(chan error)
	go func() { result <- getStatementError(t, client, endlessRows+"SELECT count(*) FROM c") }()
	requestContext := <-contexts
	if server.handleCancelRequest(int32(client.PgConn().PID()), []byte("wrong")); requestContext.Err() != nil {
		t.Fatal("a wrong secret key canceled the request")
	}
	require.NoError(t, client.PgConn().CancelRequest(t.Context()))
	requireCode(t, <-result, "57014")
	executeSQL(t, client, "SELECT 1")
}

func TestStatementTimeoutCancelsReads(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url+"?statement_timeout=20ms")
	for _, prefix := range []string{"", "BEGIN; "} {
		requireCode(t, getStatementError(t, client, prefix+endlessRows+"SELECT count(*) FROM c"), "57014")
	}
}

func TestStatementTimeoutRollsBackWrites(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url+"?quorate.blocking_timeout=0")
	executeSQL(t, client, "CREATE TABLE t (n BIGINT)")
	for _, prefix := range []string{"", "BEGIN; "} {
		sql := prefix + "SET statement_timeout = 20; INSERT INTO t VALUES (1); " + endlessRows + "INSERT INTO t SELECT count(*) FROM c"
		requireCode(t, getStatementError(t, client, sql), "57014")
		if tag, err := client.Exec(t.Context(), "ROLLBACK; SELECT * FROM t"); err != nil || tag.RowsAffected() != 0 {
			t.Errorf("prefix %q: %s with error %v after the canceled write, expected no rows", prefix, tag, err)
		}
	}
}

func TestDisconnectCancelsRunningStatement(t *testing.T) {
	node := newTestNode(t)
	node.interceptCall = func(ctx context.Context, _ string) error {
		<-ctx.Done()
		return ctx.Err()
	}
	server, url := startServer(t, node, Options{})
	client := connectClient(t, url).PgConn()
	sendLine(client.Frontend(), "Query SELECT 1")
	require.NoError(t, client.Frontend().Flush())
	require.NoError(t, client.Conn().Close())
	require.WaitUntil(t, testTimeout, "the connection has ended", func() bool { return len(server.listConnections()) == 0 })
}

func TestShutdownFinishesRequestsAndClosesIdleConnections(t *testing.T) {
	node, started, released := newTestNode(t), make(chan struct{}), make(chan struct{})
	node.interceptCall = func(context.Context, string) error {
		close(started)
		<-released
		return nil
	}
	server, url := startServer(t, node, Options{})
	idle, busy, results := connectFrontend(t, url), connectClient(t, url), make(chan error)
	go func() { results <- getStatementError(t, busy, "CREATE TABLE t (id INTEGER)") }()
	<-started
	go func() { results <- server.Shutdown(t.Context()) }()
	if actual := exchangeMessages(t, idle, "FATAL 57P01"); actual != "FATAL 57P01" {
		t.Errorf("the idle connection received %s, expected FATAL 57P01", actual)
	}
	close(released)
	require.NoError(t, errors.Join(<-results, <-results))
	if _, isNetworkError := errors.AsType[*net.OpError](getConnectError(t, url)); !isNetworkError {
		t.Error("the listener is open after Shutdown")
	}
}

func TestShutdownCancelsRequestsWhenContextEnds(t *testing.T) {
	node := newTestNode(t)
	started := signalCalls(node)
	server, url := startServer(t, node, Options{})
	frontend := connectFrontend(t, url)
	sendLine(frontend, "Query BEGIN; "+endlessRows+"SELECT count(*) FROM c")
	require.NoError(t, frontend.Flush())
	<-started
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("Shutdown returned %v, expected context.Canceled", err)
	}
}

func TestRemovedNodeEndsAndRefusesConnections(t *testing.T) {
	node := newTestNode(t)
	node.interceptCall = func(context.Context, string) error { return query.NewError(query.ClassUnavailable, "not a member") }
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	node.isRemoved.Store(true)
	requireCode(t, getConnectError(t, url), "57P03")
	requireCode(t, getStatementError(t, client, "SELECT 1"), "57P03")
	if !client.IsClosed() {
		t.Error("the connection to a removed node is still open")
	}
}
