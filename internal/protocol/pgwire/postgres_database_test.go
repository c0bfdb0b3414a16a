package pgwire

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/require"
)

// createReferenceDatabase returns the URL of an empty database on a real PostgreSQL server.
func createReferenceDatabase(t *testing.T) string {
	url := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("set QUORATE_TEST_POSTGRES_URL to a PostgreSQL server, in which the test creates and drops a database")
	}
	name, client := fmt.Sprint("quorate_sessions_", os.Getpid()), connectClient(t, url)
	executeSQL(t, client, "CREATE DATABASE "+name)
	t.Cleanup(func() {
		_, err := client.Exec(context.Background(), "DROP DATABASE "+name+" WITH (FORCE)")
		require.NoError(t, err)
	})
	separator := "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	return url + separator + "timezone=UTC&dbname=" + name
}

func listPostgresTranscripts(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/postgres/*.txt")
	require.NoError(t, err)
	return paths
}

// TestPostgreSQLProducesPostgresTranscripts shows that the expected responses are PostgreSQL's.
func TestPostgreSQLProducesPostgresTranscripts(t *testing.T) {
	for _, path := range listPostgresTranscripts(t) {
		t.Run(path, func(t *testing.T) { checkTranscript(t, path, createReferenceDatabase(t), nil) })
	}
}

// startPostgresDatabase returns the URL of an empty PostgreSQL database on node.
func startPostgresDatabase(t *testing.T, node *testNode) string {
	_, url := startServer(t, node, Options{TemporaryDirectory: t.TempDir()})
	executeSQL(t, connectClient(t, url), "CREATE DATABASE billing")
	return strings.TrimSuffix(url, "quorate") + "billing"
}

func TestPostgresTranscripts(t *testing.T) {
	for _, path := range listPostgresTranscripts(t) {
		t.Run(path, func(t *testing.T) {
			node := newTestNode(t)
			checkTranscript(t, path, startPostgresDatabase(t, node), node)
		})
	}
}

func TestCommonTranscriptsInAPostgresDatabase(t *testing.T) {
	paths, err := filepath.Glob("testdata/common/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) { checkTranscript(t, path, startPostgresDatabase(t, newTestNode(t)), nil) })
	}
}

func TestValuesThatNeedTheCatalogHaveBothFormats(t *testing.T) {
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	executeSQL(t, client, "CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE t (states state[]); INSERT INTO t VALUES ('{paid,open}')")
	for _, name := range []string{"state", "_state"} {
		loaded, err := client.LoadType(t.Context(), name)
		require.NoError(t, err)
		client.TypeMap().RegisterType(loaded)
	}
	const sql = "SELECT states, states[1], 't'::regclass, 't'::regclass::oid, ROW(7, 'a'::text) FROM t"
	text := client.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
	if require.NoError(t, text.Err); fmt.Sprintf("%s %s", text.Rows[0][:3], text.Rows[0][4]) != "[{paid,open} paid t] (7,a)" {
		t.Errorf("the text formats are %q", text.Rows[0])
	}
	var states []string
	var state string
	var reference, oid []byte
	var record any
	rows, _ := client.Query(t.Context(), sql, pgx.QueryResultFormats{pgx.BinaryFormatCode})
	defer rows.Close()
	if rows.Next() {
		reference, oid = rows.RawValues()[2], rows.RawValues()[3]
		require.NoError(t, rows.Scan(&states, &state, nil, nil, &record))
	}
	if actual := fmt.Sprint(states, state, record); actual != "[paid open]paid[7 a]" || len(oid) != 4 || !bytes.Equal(reference, oid) {
		t.Errorf("the binary formats give %s, the regclass %x and the OID %x, with the error %v", actual, reference, oid, rows.Err())
	}
}

func TestLargeCopyRunsInChunksAndIsAtomicUnlessBatched(t *testing.T) {
	const rowCount = 40000
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	executeSQL(t, client, "CREATE TABLE t (id integer PRIMARY KEY, note text)")
	var input strings.Builder
	input.WriteString("id,note\n")
	for index := range rowCount {
		fmt.Fprintf(&input, "%d,\"%s\n%d\"\n", index, strings.Repeat("x", 80), index)
	}
	fmt.Fprintf(&input, "-1,%s\n", strings.Repeat("y", 3*copyChunkBytes))
	for suffix, expected := range map[string]int64{"": rowCount + 1, "0,duplicate\n": 0} {
		executeSQL(t, client, "DELETE FROM t")
		executeSQL(t, client, "BEGIN")
		tag, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader(input.String()+suffix), "COPY t FROM STDIN (FORMAT csv, HEADER)")
		executeSQL(t, client, "COMMIT")
		var storedCount int64
		require.NoError(t, client.QueryRow(t.Context(), "SELECT count(*) FROM t WHERE id < 0 OR note LIKE '%' || chr(10) || id").Scan(&storedCount))
		if (err == nil) != (suffix == "") || tag.RowsAffected() != expected || storedCount != expected {
			t.Errorf("COPY reported %d rows and stored %d, with the error %v; expected %d", tag.RowsAffected(), storedCount, err, expected)
		}
	}
	executeSQL(t, client, "DELETE FROM t")
	executeSQL(t, client, "SET quorate.batched = on")
	_, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader(input.String()+"0,duplicate\n"), "COPY t FROM STDIN (FORMAT csv, HEADER)")
	var storedCount int64
	require.NoError(t, client.QueryRow(t.Context(), "SELECT count(*) FROM t").Scan(&storedCount))
	if err == nil || storedCount < rowCount/2 {
		t.Errorf("a batched COPY whose last row is a duplicate stored %d rows with the error %v, expected the earlier chunks and an error", storedCount, err)
	}
}

func TestUserNameSelectsItsDatabaseIfThatExists(t *testing.T) {
	address := strings.TrimSuffix(strings.TrimPrefix(startPostgresDatabase(t, newTestNode(t)), "postgres://quorate"), "/billing")
	for user, expected := range map[string]string{"billing": "billing", "clerk": "quorate"} {
		var actual string
		err := connectClient(t, "postgres://"+user+address).QueryRow(t.Context(), "SELECT current_database()").Scan(&actual)
		if err != nil || actual != expected {
			t.Errorf("user %s reached the database %q with the error %v, expected %s", user, actual, err, expected)
		}
	}
}

func TestCanceledStatementsHavePostgresMessages(t *testing.T) {
	const endlessQuery = "SELECT count(*) FROM generate_series(1, 1e12::bigint)"
	client := connectClient(t, startPostgresDatabase(t, newTestNode(t)))
	checkCause := func(sql, expected string) {
		if _, err := client.Exec(t.Context(), sql); !strings.Contains(fmt.Sprint(err), "canceling statement due to "+expected) {
			t.Errorf("%s failed with %v, expected the cause %q", sql, err, expected)
		}
	}
	executeSQL(t, client, "CREATE TABLE t (n bigint)")
	executeSQL(t, client, "SET statement_timeout = 50")
	checkCause(endlessQuery, "statement timeout")
	executeSQL(t, client, "BEGIN")
	checkCause("INSERT INTO t "+endlessQuery, "statement timeout")
	executeSQL(t, client, "ROLLBACK; RESET statement_timeout")
	defer time.AfterFunc(300*time.Millisecond, func() { _ = client.PgConn().CancelRequest(t.Context()) }).Stop()
	checkCause(endlessQuery, "user request")
}
