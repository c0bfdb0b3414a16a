package pgwire

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqltest"
	sqltransaction "quorate/internal/sql/transaction"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const testTimeout = 2 * time.Minute

// testNode is a node without replication: a real database, and a record of the calls.
type testNode struct {
	service.Node
	leader      *sqltest.Leader
	isFollower  atomic.Bool
	credentials *sync.Map // Of service.Credential. Authentication is off if it is nil.
	// interceptCall, if set before the first connection, runs first in each call and can fail it.
	interceptCall        func(ctx context.Context, method string) error
	openTransactionCount atomic.Int64

	mutex sync.Mutex
	calls []string

	hasOutdatedUsers atomic.Bool
	isRemoved        atomic.Bool
}

func (n *testNode) GetStatus() api.Status {
	if n.isRemoved.Load() {
		return api.Status{State: api.StateRemoved}
	}
	return api.Status{State: api.StateFollower}
}

func newTestNode(t testing.TB) *testNode {
	store := pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 32 << 20})
	return &testNode{leader: sqltest.OpenLeader(t, store, sqltest.Options{})}
}

func (n *testNode) recordCall(ctx context.Context, method string) error {
	n.mutex.Lock()
	n.calls = append(n.calls, method)
	n.mutex.Unlock()
	if n.interceptCall != nil {
		return n.interceptCall(ctx, method)
	}
	return nil
}

func (n *testNode) takeCalls() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	calls := strings.Join(n.calls, " ")
	n.calls = nil
	return calls
}

func (n *testNode) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	if err := n.recordCall(ctx, "Query"); err != nil {
		return err
	}
	return n.leader.Query(ctx, request, results)
}

func (n *testNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if err := n.recordCall(ctx, "Execute"); err != nil {
		return 0, err
	}
	command := writer.NewCommand(request, time.Now())
	result, err := n.leader.Jobs.Execute(ctx, &command)
	if err != nil {
		return 0, err
	}
	return 1, query.Replay(result.Records, results)
}

func (n *testNode) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	if err := n.recordCall(ctx, "Describe"); err != nil {
		return nil, err
	}
	return n.leader.Describe(ctx, statement)
}

func (n *testNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if err := n.recordCall(ctx, "Begin"); err != nil {
		return nil, err
	}
	opened, err := n.leader.Begin(ctx, options)
	if err != nil {
		return nil, err
	}
	n.openTransactionCount.Add(1)
	return &testTransaction{opened, n, sync.OnceFunc(func() { n.openTransactionCount.Add(-1) })}, nil
}

func (n *testNode) IsLeader() bool { return !n.isFollower.Load() && !n.isRemoved.Load() }

func (n *testNode) IsMember() bool { return !n.isRemoved.Load() }

func (n *testNode) HasCurrentUsers() bool { return !n.hasOutdatedUsers.Load() }

func (n *testNode) RequiresAuthentication() bool { return n.credentials != nil }

func (n *testNode) GetCredential(name string) (service.Credential, bool) {
	value, _ := n.credentials.Load(name)
	credential, found := value.(service.Credential)
	return credential, found
}

type testTransaction struct {
	*sqltransaction.Transaction
	node      *testNode
	recordEnd func()
}

func (t *testTransaction) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	return t.Transaction.Describe(ctx, statement)
}

func (t *testTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	defer t.Rollback()
	if err := t.node.recordCall(ctx, "Commit"); err != nil {
		return err
	}
	return t.Transaction.Commit(ctx, idempotencyKey)
}

func (t *testTransaction) Rollback() {
	t.Transaction.Rollback()
	t.recordEnd()
}

// startServer returns a server on a loopback port and its URL. The server stops with the test.
func startServer(t testing.TB, node service.Node, options Options) (*Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options.Logger = slog.New(slog.DiscardHandler)
	server := NewServer(node, options)
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		require.NoError(t, <-serveResult)
		if node, isTestNode := node.(*testNode); isTestNode && node.openTransactionCount.Load() != 0 {
			t.Errorf("%d transactions are open after Shutdown", node.openTransactionCount.Load())
		}
	})
	return server, "postgres://quorate@" + listener.Addr().String() + "/quorate"
}

func connectClient(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	client, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close(context.Background()) })
	return client
}

func executeSQL(t testing.TB, client *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := client.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err)
}
