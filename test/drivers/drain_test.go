package drivers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/protocol/drain"
)

// startDrain sends SIGTERM, and returns once node refuses PostgreSQL clients.
func startDrain(ctx context.Context, t *testing.T, node *localcluster.Node) (exit chan error) {
	exit = make(chan error, 1)
	go func() { exit <- node.Terminate(ctx) }()
	require.WaitUntil(t, clustertest.Timeout, "the listener is closed", func() bool {
		connection, err := net.DialTimeout("tcp", node.PostgresAddress(), clustertest.Timeout)
		return err != nil || connection.Close() != nil
	})
	return exit
}

// executeOnStream runs sql over libSQL's protocol, and returns the next baton as JSON.
func executeOnStream(t *testing.T, node *localcluster.Node, baton, sql string) string {
	t.Helper()
	body := fmt.Sprintf(`{"baton": %s, "requests": [{"type": "execute", "stmt": {"sql": %q}}]}`, baton, sql)
	response, err := http.Post(node.URL()+"/v2/pipeline", "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	var decoded struct{ Baton, Results json.RawMessage }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&decoded))
	if !strings.Contains(string(decoded.Results), `"ok"`) {
		t.Fatalf("%s: status %d, results %s", sql, response.StatusCode, decoded.Results)
	}
	return string(decoded.Baton)
}

func TestOpenTransactionsCommitOnAStoppingLeader(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, Environment: []string{"QUORATE_DRAIN_TIMEOUT=1h"}})
	ctx, database := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	_, err := database.Execute(ctx, "CREATE TABLE notes (note TEXT)")
	require.NoError(t, err)
	leader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	connection, err := pgx.Connect(ctx, leader.PostgresURL())
	require.NoError(t, err)
	_, err = connection.Exec(ctx, "BEGIN; INSERT INTO notes VALUES ('postgres')")
	require.NoError(t, err)
	baton := executeOnStream(t, leader, executeOnStream(t, leader, "null", "BEGIN"), "INSERT INTO notes VALUES ('libsql')")

	exit := startDrain(ctx, t, leader)
	time.Sleep(drain.IdleTimeout + 200*time.Millisecond)
	response, err := http.Get(leader.URL() + "/readyz")
	require.NoError(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz has status %d, expected 503", response.StatusCode)
	}
	executeOnStream(t, leader, baton, "COMMIT")
	_, err = connection.Exec(ctx, "COMMIT")
	require.NoError(t, errors.Join(err, connection.Close(ctx), <-exit))
	if result, err := database.Query(ctx, "SELECT note FROM notes"); err != nil || len(result.Rows) != 2 {
		t.Fatalf("result = %v with error %v, expected 2 rows", result, err)
	}
}

func TestClientsThatStayCannotHoldAStoppingNode(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{NodeCount: 1, Environment: []string{"QUORATE_DRAIN_TIMEOUT=3s"}}).Nodes()[0]
	ctx := clustertest.NewContext(t)
	abandoned, err := pgx.Connect(ctx, node.PostgresURL())
	require.NoError(t, err)
	defer abandoned.Close(ctx)
	_, err = abandoned.Exec(ctx, "BEGIN; SELECT 1")
	require.NoError(t, err)
	busy, err := pgx.Connect(ctx, node.PostgresURL())
	require.NoError(t, err)

	exit := startDrain(ctx, t, node)
	for _, err = busy.Exec(ctx, "BEGIN; SELECT 1"); err == nil; _, err = busy.Exec(ctx, "BEGIN; SELECT 1") {
		time.Sleep(20 * time.Millisecond)
		_, err := busy.Exec(ctx, "COMMIT")
		require.NoError(t, err)
	}
	if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != "57P01" {
		t.Errorf("error = %v, expected 57P01", err)
	}
	require.NoError(t, <-exit)
}
