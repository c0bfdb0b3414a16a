package cluster_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// The pause makes the holder lose a race that it can also lose without one.
func TestNewLeaderKeepsARowForItsHolder(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--election-timeout", "5s"}})
	f.insertRows(1)
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	connectTo := func(node *localcluster.Node) (executeSQL func(string) error) {
		connection, err := pgconn.Connect(f.ctx, node.PostgresURL())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close(f.ctx) })
		return func(sql string) error { return connection.Exec(f.ctx, sql).Close() }
	}
	const lockSQL = "BEGIN; SELECT id FROM writes FOR UPDATE NOWAIT"
	executeAsHolder, executeAsLocker, executeAsWriter := connectTo(followers[0]), connectTo(followers[1]), connectTo(followers[1])
	require.NoError(t, executeAsHolder(lockSQL))
	require.NoError(t, followers[0].Pause())
	defer followers[0].Resume()
	f.runCommand(true, "", "leader", "transfer", followers[1].ID, "--url", followers[1].URL())
	failures := make(chan error, 2)
	go func() { failures <- executeAsLocker(lockSQL) }()
	go func() {
		failures <- errors.Join(executeAsWriter("SET lock_timeout = 1"), executeAsWriter("DELETE FROM writes"))
	}()
	time.Sleep(200 * time.Millisecond)
	followers[0].Resume()
	for range cap(failures) {
		err := <-failures
		if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != "55P03" {
			t.Errorf("error of a statement that needs the locked row = %v, expected 55P03", err)
		}
	}
	require.NoError(t, executeAsHolder("DELETE FROM writes; COMMIT"))
}

func TestNewLeaderKeepsARowForAHolderThatStaysPaused(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--election-timeout", "2s"}})
	f.insertRows(1)
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	lockRow := func(node *localcluster.Node) error {
		connection, err := pgconn.Connect(f.ctx, node.PostgresURL())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close(f.ctx) })
		return connection.Exec(f.ctx, "BEGIN; SELECT id FROM writes FOR UPDATE NOWAIT").Close()
	}
	require.NoError(t, lockRow(followers[0]))
	require.NoError(t, followers[0].Pause())
	defer followers[0].Resume()
	f.runCommand(true, "", "leader", "transfer", followers[1].ID, "--url", followers[1].URL())
	var violation error
	if lockRow(followers[1]) == nil {
		violation = errors.New("another transaction locked the row before its holder had resumed")
	}
	require.KnownBug(t, "locks8-5", violation)
}
