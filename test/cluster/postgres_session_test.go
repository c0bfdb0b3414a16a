package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func (f fixture) executePostgres(connection *pgx.Conn, statements ...string) {
	f.t.Helper()
	for _, sql := range statements {
		if _, err := connection.Exec(f.ctx, sql); err != nil {
			f.t.Fatalf("%s: %v", sql, err)
		}
	}
}

func (f fixture) queryPostgresInteger(connection *pgx.Conn, sql string) (value int64) {
	f.t.Helper()
	require.NoError(f.t, connection.QueryRow(f.ctx, sql).Scan(&value))
	return value
}

func (f fixture) expectPostgresCode(err error, expected string) {
	f.t.Helper()
	if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != expected {
		f.t.Fatalf("error = %v, expected SQLSTATE %s", err, expected)
	}
}

func (f fixture) expectPayloads(listener *pgx.Conn, expected ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, clustertest.Timeout)
	defer cancel()
	var actual []string
	for range expected {
		notification, err := listener.WaitForNotification(ctx)
		if err != nil {
			f.t.Fatalf("after the payloads %q: %v, expected %q", actual, err, expected)
		}
		actual = append(actual, notification.Payload)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("payloads = %q, expected %q", actual, expected)
	}
}

func TestNotificationsFollowTransactions(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	listener, first, second := f.connectToPostgres(f.Nodes()[0]), f.connectToPostgres(f.Nodes()[1]), f.connectToPostgres(f.Nodes()[2])
	f.executePostgres(first, "NOTIFY jobs, 'too early'")
	f.executePostgres(listener, "BEGIN", "LISTEN jobs", "NOTIFY jobs, 'own'", "COMMIT")
	f.expectPayloads(listener, "own")

	f.executePostgres(first, "BEGIN", "NOTIFY jobs, 'first 1'", "SAVEPOINT s", "NOTIFY jobs, 'undone'", "ROLLBACK TO s", "NOTIFY other")
	f.executePostgres(second, "BEGIN", "NOTIFY jobs, 'second'", "COMMIT", "BEGIN", "NOTIFY jobs, 'rolled back'", "ROLLBACK")
	f.executePostgres(first, "SELECT pg_notify('jobs', 'first ' || n) FROM generate_series(1, 2) n", "COMMIT")
	f.executePostgres(second, "BEGIN ISOLATION LEVEL SERIALIZABLE", "NOTIFY jobs, 'serializable'", "SELECT 1", "COMMIT")
	f.expectPayloads(listener, "second", "first 1", "first 2", "serializable")

	f.executePostgres(first, `CREATE TABLE job (id int PRIMARY KEY);
		CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			BEGIN PERFORM pg_notify('jobs', 'caught'); RAISE EXCEPTION 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END;
			IF new.id < 3 THEN PERFORM pg_notify('jobs', new.id::text); END IF;
			RETURN NULL;
		END $$;
		CREATE TRIGGER announce AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION announce()`, "INSERT INTO job VALUES (1)")
	_, err := first.Exec(f.ctx, "INSERT INTO job VALUES (0), (1)")
	f.expectPostgresCode(err, "23505")
	f.executePostgres(first, "INSERT INTO job SELECT generate_series(2, 30000)") // It is a long write.
	f.expectPayloads(listener, "1", "2")

	f.executePostgres(listener, "UNLISTEN jobs", "LISTEN last")
	f.executePostgres(first, "NOTIFY jobs, 'too late'", "NOTIFY last, 'before the backup'")
	f.expectPayloads(listener, "before the backup")
	backupPath := filepath.Join(t.TempDir(), "backup.sqlite")
	f.runAdministration("backup", backupPath)
	f.executePostgres(first, "NOTIFY last, 'after the backup'")
	f.expectPayloads(listener, "after the backup")
	f.runAdministration("restore", "--overwrite", backupPath)
	_, err = listener.WaitForNotification(f.ctx)
	f.expectPostgresCode(err, "57P01")
}

func TestNotificationsKeepCommitOrderThroughLeaderWipes(t *testing.T) {
	const notificationsPerPhase = 100
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	f.executePostgres(f.connectToPostgres(leader), "CREATE TABLE counter (value int); INSERT INTO counter VALUES (0)")
	var clients errgroup.Group
	var isStopping atomic.Bool
	var listeners []*pgx.Conn
	var committedCount atomic.Int64
	for _, node := range followers {
		listeners = append(listeners, f.connectToPostgres(node))
		f.executePostgres(listeners[len(listeners)-1], "LISTEN counted")
	}
	const increment = "WITH next AS (UPDATE counter SET value = value + 1 RETURNING value) SELECT pg_notify('counted', value::text) FROM next"
	for client := range 4 {
		connection, statements := f.connectToPostgres(followers[client%2]), [][]string{{increment}, {"BEGIN", increment, "COMMIT"}}[client/2]
		clients.Go(func() error {
			defer isStopping.Store(true)
			for ; !isStopping.Load(); committedCount.Add(1) {
				for _, sql := range statements {
					if _, err := connection.Exec(f.ctx, sql); err != nil {
						return fmt.Errorf("%s: %w", sql, err)
					}
				}
			}
			return nil
		})
	}
	waitForCommits := func() {
		target := committedCount.Load() + notificationsPerPhase
		require.WaitUntil(t, clustertest.Timeout, "clients commit", func() bool { return isStopping.Load() || committedCount.Load() >= target })
	}
	waitForCommits()
	leader.Kill()
	require.NoError(t, leader.Wipe())
	waitForCommits()
	isStopping.Store(true)
	require.NoError(t, clients.Wait())
	var expected []string
	for value := range committedCount.Load() {
		expected = append(expected, strconv.FormatInt(value+1, 10))
	}
	for _, listener := range listeners {
		f.expectPayloads(listener, expected...)
	}
}

func TestTemporaryObjectsSurviveALeaderWipeAndNeverLeak(t *testing.T) {
	const countSQL = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	surviving, closed, killed := f.connectToPostgres(followers[0]), f.connectToPostgres(followers[1]), f.connectToPostgres(leader)
	f.executePostgres(surviving, "CREATE TABLE scratch AS SELECT 100 AS value")
	for value, connection := range []*pgx.Conn{closed, surviving, killed} {
		f.executePostgres(connection, fmt.Sprintf("CREATE TEMPORARY TABLE scratch AS SELECT %d AS value", value),
			"CREATE FUNCTION pg_temp.read_scratch() RETURNS int LANGUAGE sql AS 'SELECT value FROM scratch'")
	}
	var foreignName string
	require.NoError(t, closed.QueryRow(f.ctx, "SELECT pg_my_temp_schema()::regnamespace::text").Scan(&foreignName))
	_, err = surviving.Exec(f.ctx, "SELECT * FROM "+foreignName+".scratch")
	f.expectPostgresCode(err, "42P01")

	require.NoError(t, closed.Close(f.ctx))
	require.WaitUntil(t, clustertest.Timeout, "the closed session's table is dropped", func() bool { return f.queryPostgresInteger(surviving, countSQL) == 2 })
	leader.Kill()
	require.NoError(t, leader.Wipe())
	require.WaitUntil(t, clustertest.Timeout, "the killed session's table is dropped", func() bool { return f.queryPostgresInteger(surviving, countSQL) == 1 })
	if actual := f.queryPostgresInteger(surviving, "SELECT pg_temp.read_scratch()"); actual != 1 {
		t.Fatalf("value = %d, expected 1", actual)
	}

	var ownName string
	require.NoError(t, surviving.QueryRow(f.ctx, "SELECT pg_my_temp_schema()::regnamespace::text").Scan(&ownName))
	f.executePostgres(f.connectToPostgres(followers[1]), "DROP SCHEMA "+ownName+" CASCADE")
	_, err = surviving.Exec(f.ctx, "DELETE FROM scratch") // It must not reach the permanent table.
	f.expectPostgresCode(err, "57P01")
}
