package sessions

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// lockSteps are "SESSION SQL => EXPECTED", where EXPECTED is the first value or a SQLSTATE. A statement that ends
// with & must wait, and "SESSION &" takes its result. "SESSION close" replaces the connection.
var lockSteps = []string{
	"a SELECT pg_advisory_lock(1) => ", "a SELECT pg_try_advisory_lock(1) => true", "b SELECT pg_try_advisory_lock(1) => false",
	"b SELECT pg_try_advisory_lock(0, 1) AS other_space => true", "b SELECT pg_advisory_unlock(1) => false",
	"a SELECT pg_advisory_unlock(1) => true", "b SELECT pg_try_advisory_lock_shared(2 - 1) => false",
	"b SET lock_timeout = 50 => ", "b SELECT pg_advisory_lock(1) => 55P03", "b RESET lock_timeout => ",
	"b SET statement_timeout = 200 => ", "b SELECT pg_advisory_lock(1) => 57014", "b RESET statement_timeout => ",
	"b SELECT pg_advisory_lock(1) &", "a SELECT pg_advisory_unlock(1) => true", "b & => ",
	"a SELECT pg_advisory_lock(1) &", "b close", "a & => ", "a SELECT pg_try_advisory_lock(0, 1) => true",
	"a SELECT pg_advisory_unlock_all() => ", "a SELECT pg_advisory_lock(NULL) => <nil>",

	// A waiting exclusive request keeps new shared ones out, but not those of a holder.
	"a SELECT pg_advisory_lock_shared(2) => ", "b SELECT pg_try_advisory_lock_shared(2) => true", "b SELECT pg_advisory_unlock(2) => false",
	"b SELECT pg_advisory_unlock_shared(2) => true", "c SELECT pg_advisory_lock(2) &", "b SELECT pg_try_advisory_lock_shared(2) => false",
	"a SELECT pg_advisory_lock(2) => ", "a DISCARD ALL => ", "c & => ", "c SELECT pg_advisory_unlock(2) => true",

	// A lock of the transaction ends with it or its savepoint. A lock of the session survives a rollback.
	"a BEGIN READ ONLY => ", "a SELECT pg_advisory_xact_lock(3) => ", "a SAVEPOINT s => ", "a SELECT pg_try_advisory_xact_lock(4) => true",
	"a SELECT pg_advisory_lock(5) => ", "a SELECT pg_advisory_unlock(3) => false", "a ROLLBACK TO s => ",
	"b SELECT pg_try_advisory_xact_lock(4) => true", "c SELECT pg_try_advisory_xact_lock(4) => true", "b SELECT pg_try_advisory_xact_lock(3) => false",
	"a SELECT 1 / 0 => 22012", "a ROLLBACK => ", "b SELECT pg_try_advisory_lock(3) => true", "b SELECT pg_try_advisory_lock(5) => false",
	"a BEGIN => ", "a SAVEPOINT s => ", "a SELECT pg_advisory_xact_lock(6) => ", "a SELECT 1 / 0 => 22012", "b SELECT pg_try_advisory_xact_lock(6) => true",
	"a ROLLBACK => ", "a BEGIN => ", "a SAVEPOINT s => ", "a SET TRANSACTION ISOLATION LEVEL SERIALIZABLE => 25001", "a ROLLBACK => ",

	// A query whose function locks or writes a row leaves the client's node, whatever errors the function handles.
	"a CREATE TABLE item AS SELECT 1 AS id => ", "a CREATE FUNCTION lock_item() RETURNS integer LANGUAGE sql AS 'SELECT id FROM item FOR UPDATE' => ",
	"a BEGIN => ", "a SELECT lock_item() => 1", "b SELECT id FROM item FOR UPDATE NOWAIT => 55P03", "a COMMIT => ",
	"a BEGIN => ", "a DECLARE items CURSOR FOR SELECT lock_item() => ", "a FETCH items => 1", "b SELECT lock_item() &", "a COMMIT => ", "b & => 1",
	"a CREATE FUNCTION add_item() RETURNS boolean LANGUAGE plpgsql AS " +
		"'BEGIN INSERT INTO item VALUES (2); RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END' => ",
	"a SELECT add_item() => true", "a BEGIN => ", "a SELECT add_item() => true", "a COMMIT => ", "b SELECT count(*) FROM item => 3",

	// Calls inside queries and functions. A lock that only an earlier run of a statement has needed does not stay.
	"a close", "b SELECT pg_advisory_unlock_all() => ", "a CREATE TABLE job AS SELECT generate_series(11, 14) AS id => ",
	"a WITH t AS (SELECT set_config('lock_timeout', '1min', true) AS v) SELECT pg_advisory_lock(11) FROM t => ",
	"b SELECT id FROM (SELECT id FROM job ORDER BY id OFFSET 0) AS sorted WHERE pg_try_advisory_lock(id) LIMIT 1 => 12",
	"c SELECT count(*) FROM job WHERE pg_try_advisory_xact_lock(id) => 2", "a SELECT count(*) FILTER (WHERE pg_advisory_unlock(id)) FROM job => 1",
	"a SELECT 1 FROM pg_advisory_lock(12) &", "b SELECT pg_advisory_unlock(12) AND NOT pg_advisory_unlock(12) => true", "a & => 1",
	"a CREATE FUNCTION add_job() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(12); INSERT INTO job SELECT max(id) + 1 FROM job; " +
		"RETURN pg_advisory_unlock(12); EXCEPTION WHEN OTHERS THEN RETURN false; END' => ",
	"b SELECT add_job() &", "a SELECT add_job() => true", "a SELECT pg_advisory_unlock_all() => ", "b & => true", "c SELECT max(id) FROM job => 16",
	"c UPDATE job SET id = id WHERE pg_try_advisory_xact_lock(id) AND id = 12 RETURNING id => 12", "a SELECT bool_and(pg_try_advisory_xact_lock(id)) FROM job => true",
	"a BEGIN => ", "a DECLARE jobs CURSOR FOR SELECT pg_try_advisory_xact_lock(id) FROM job => ", "a FETCH jobs => true",
	"b SELECT pg_try_advisory_xact_lock(11) => false", "a COMMIT => ",

	"a BEGIN ISOLATION LEVEL SERIALIZABLE => ", "a INSERT INTO job SELECT 20 + n FROM generate_series(1, 2) AS n WHERE n = 1 OR pg_try_advisory_xact_lock(n + 20) => ",
	"b SELECT pg_try_advisory_xact_lock(22) => false", "a COMMIT => ", "b SELECT count(*) FROM job WHERE id > 20 => 2",

	// A cycle through a row lock ends long before any timeout.
	"b SET deadlock_timeout = '1min' => ", "a BEGIN => ", "a SELECT id FROM job WHERE id = 11 FOR UPDATE => 11", "b SELECT pg_advisory_lock(7) => ", "b DELETE FROM job WHERE id = 11 RETURNING id &",
	"a SELECT pg_advisory_lock(7) => 40P01", "b & => 11", "a ROLLBACK => ",

	// An error releases the row locks of its savepoint, and a deadlock ends only that.
	"a BEGIN => ", "a SELECT id FROM job WHERE id = 12 FOR UPDATE => 12", "a SAVEPOINT \"S 1\" => ", "a DELETE FROM job WHERE id = 13 => ", "a SELECT 1 / 0 => 22012",
	"b BEGIN => ", "b SELECT id FROM job WHERE id = 13 FOR UPDATE NOWAIT => 13", "a ROLLBACK TO \"S 1\" => ", "a DELETE FROM job WHERE id = 14 => ",
	"b SELECT id FROM job WHERE id = 14 FOR UPDATE &", "a DELETE FROM job WHERE id = 13 => 40P01", "b & => 14", "b COMMIT => ",
	"a ROLLBACK TO \"S 1\" => ", "b SELECT id FROM job WHERE id = 12 FOR UPDATE NOWAIT => 55P03", "a COMMIT => ",
}

func connectTo(t *testing.T, url, database string) *pgx.Conn {
	config, err := pgx.ParseConfig(url)
	require.NoError(t, err)
	config.Database = database
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { connection.PgConn().Conn().Close() })
	return connection
}

// queryText returns the first value, or the SQLSTATE of an error.
func queryText(ctx context.Context, connection *pgx.Conn, sql string, arguments ...any) (text string) {
	rows, _ := connection.Query(ctx, sql, arguments...)
	if rows.Next() {
		values, _ := rows.Values()
		text = fmt.Sprint(values[0])
	}
	rows.Close()
	if failure, found := errors.AsType[*pgconn.PgError](rows.Err()); found {
		return failure.Code
	} else if rows.Err() != nil {
		return "error: " + rows.Err().Error()
	}
	return text
}

func expectText(t *testing.T, connection *pgx.Conn, expected, sql string, arguments ...any) {
	t.Helper()
	if actual := queryText(clustertest.NewContext(t), connection, sql, arguments...); actual != expected {
		t.Fatalf("%s: result %q, expected %q", sql, actual, expected)
	}
}

// startWaiting returns once sql has had time to reach the lock's queue.
func startWaiting(t *testing.T, connection *pgx.Conn, sql string) <-chan string {
	result := make(chan string, 1)
	go func() { result <- queryText(t.Context(), connection, sql) }()
	select {
	case text := <-result:
		t.Fatalf("%s: result %q, expected a wait", sql, text)
	case <-time.After(500 * time.Millisecond):
	}
	return result
}

func runLockSteps(t *testing.T, database string, urls ...string) {
	connections, results := map[string]*pgx.Conn{}, map[string]<-chan string{}
	for _, step := range lockSteps {
		name, rest, _ := strings.Cut(step, " ")
		if connections[name] == nil {
			connections[name] = connectTo(t, urls[int(name[0]-'a')%len(urls)], database)
		}
		switch sql, expected, _ := strings.Cut(rest, " => "); {
		case sql == "close":
			connections[name].PgConn().Conn().Close()
			delete(connections, name)
		case sql == "&":
			if actual := <-results[name]; actual != expected {
				t.Fatalf("%s: result %q", step, actual)
			}
		case strings.HasSuffix(sql, "&"):
			results[name] = startWaiting(t, connections[name], strings.TrimSuffix(sql, "&"))
		default:
			expectText(t, connections[name], expected, sql)
		}
	}
}

func TestPostgreSQLHasTheExpectedAdvisoryLocks(t *testing.T) {
	url := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("set QUORATE_TEST_POSTGRES_URL to a PostgreSQL server, in which the test creates and drops a database")
	}
	name, admin := fmt.Sprint("quorate_locks_", os.Getpid()), connectTo(t, url, "postgres")
	expectText(t, admin, "", "CREATE DATABASE "+name)
	defer expectText(t, admin, "", "DROP DATABASE "+name+" WITH (FORCE)")
	runLockSteps(t, name, url)
}

func startPostgresDatabase(t *testing.T) (cluster *localcluster.Cluster, leader *localcluster.Node, followers []*localcluster.Node) {
	cluster = clustertest.Start(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	expectText(t, connectTo(t, leader.PostgresURL(), "quorate"), "", "CREATE DATABASE "+postgresDatabase)
	connection := connectTo(t, leader.PostgresURL(), postgresDatabase)
	expectText(t, connection, "", "CREATE TABLE t (n integer)")
	expectText(t, connection, "", "INSERT INTO t VALUES (0)")
	return cluster, leader, followers
}

func TestAdvisoryLocks(t *testing.T) {
	t.Parallel()
	cluster, leader, followers := startPostgresDatabase(t)
	t.Run("Steps", func(t *testing.T) {
		runLockSteps(t, postgresDatabase, followers[0].PostgresURL(), leader.PostgresURL(), followers[1].PostgresURL())
	})
	t.Run("Deadlock", func(t *testing.T) {
		first, second := connectTo(t, leader.PostgresURL(), postgresDatabase), connectTo(t, followers[0].PostgresURL(), postgresDatabase)
		expectText(t, first, "", "SELECT pg_advisory_lock($1)", 11)
		expectText(t, second, "", "BEGIN")
		expectText(t, second, "", "SELECT pg_advisory_xact_lock($1)", 12)
		result := startWaiting(t, first, "SELECT pg_advisory_lock(12)")
		if expectText(t, second, "40P01", "SELECT pg_advisory_xact_lock(11)"); <-result != "" {
			t.Fatal("the other session did not get the lock of the aborted transaction")
		}
	})
	t.Run("ExclusionDuringLeaderChanges", func(t *testing.T) { checkExclusion(t, cluster) })
}

// checkExclusion increments a counter with two statements that only the lock makes atomic.
func checkExclusion(t *testing.T, cluster *localcluster.Cluster) {
	ctx, admin := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var incrementCount, holderCount atomic.Int64
	for index := range 6 {
		connection := connectTo(t, cluster.Nodes()[index%3].PostgresURL(), postgresDatabase)
		clients.Go(func() {
			for !isStopped.Load() {
				locked := queryText(ctx, connection, "SELECT pg_advisory_lock(20)")
				count := holderCount.Add(1)
				updated := queryText(ctx, connection, "UPDATE t SET n = "+queryText(ctx, connection, "SELECT n + 1 FROM t"))
				holderCount.Add(-1)
				if unlocked := queryText(ctx, connection, "SELECT pg_advisory_unlock(20)"); locked+updated != "" || unlocked != "true" || count != 1 {
					t.Errorf("lock %q, update %q, unlock %q with %d holders", locked, updated, unlocked, count)
					return
				}
				incrementCount.Add(1)
			}
		})
	}
	for range 8 {
		target := incrementCount.Load() + 20
		require.WaitUntil(t, time.Minute, "the clients make progress", func() bool { return incrementCount.Load() >= target || t.Failed() })
		require.NoError(t, admin.TransferLeadership(ctx, ""))
	}
	isStopped.Store(true)
	clients.Wait()
	expectText(t, connectTo(t, cluster.Nodes()[0].PostgresURL(), postgresDatabase), fmt.Sprint(incrementCount.Load()), "SELECT n FROM t")
}

func TestAdvisoryLockSurvivesAKilledLeaderButNotItsOwnNode(t *testing.T) {
	t.Parallel()
	_, leader, followers := startPostgresDatabase(t)
	holder, waiter := connectTo(t, followers[0].PostgresURL(), postgresDatabase), connectTo(t, followers[1].PostgresURL(), postgresDatabase)
	expectText(t, holder, "", "SELECT pg_advisory_lock(1)")
	expectText(t, connectTo(t, leader.PostgresURL(), postgresDatabase), "", "SELECT pg_advisory_lock(2)")
	leader.Kill()
	expectText(t, waiter, "", "SELECT pg_advisory_lock(2)") // That takes a lease, which the other lock outlasts.
	expectText(t, waiter, "false", "SELECT pg_try_advisory_lock(1)")
	expectText(t, holder, "", "UPDATE t SET n = 1")
}

func TestPausedHolderCannotWriteAfterLosingItsLock(t *testing.T) {
	t.Parallel()
	_, leader, followers := startPostgresDatabase(t)
	url := followers[0].PostgresURL()
	writers := map[string]*pgx.Conn{"UPDATE t SET n = -1": connectTo(t, url, postgresDatabase), "COMMIT": connectTo(t, url, postgresDatabase)}
	expectText(t, writers["COMMIT"], "", "BEGIN")
	expectText(t, writers["COMMIT"], "", "INSERT INTO t VALUES (-1)")
	for _, writer := range writers {
		expectText(t, writer, "", "SELECT pg_advisory_lock_shared(1)")
	}
	require.NoError(t, followers[0].Pause())
	successor := connectTo(t, leader.PostgresURL(), postgresDatabase)
	expectText(t, successor, "", "SELECT pg_advisory_lock(1)")
	results := make(chan error, len(writers))
	for sql, writer := range writers { // The statements wait in the sockets, and race with the node's own check.
		pending := writer.PgConn().Exec(clustertest.NewContext(t), sql)
		go func() { results <- pending.Close() }()
	}
	followers[0].Resume()
	for range writers {
		err := <-results
		if failure, isAnswer := errors.AsType[*pgconn.PgError](err); err == nil || isAnswer && !slices.Contains([]string{"55000", "40001", "40003", "57P01"}, failure.Code) {
			t.Errorf("a write of a former holder returned %v, expected the loss of a lock, of the leader or of the connection", err)
		}
	}
	for _, writer := range writers {
		require.WaitUntil(t, time.Minute, "the connection is closed", func() bool { return writer.Ping(t.Context()) != nil })
	}
	expectText(t, successor, "0", "SELECT sum(n) FROM t")
}
