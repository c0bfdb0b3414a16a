package drivers

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const endlessRows = "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c) "

func TestFeatures(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	createFreightTables(t, cluster)
	leader, followers, err := cluster.FindVoters(clustertest.NewContext(t))
	require.NoError(t, err)
	for role, node := range map[string]*localcluster.Node{"leader": leader, "follower": followers[0]} {
		t.Run(role+"/types", func(t *testing.T) { checkGoTypes(t, node.PostgresURL()) })
		t.Run(role+"/cancellation", func(t *testing.T) { checkCancellation(t, node.PostgresURL()) })
		t.Run(role+"/errors", func(t *testing.T) { checkErrorCodes(t, node.PostgresURL()) })
		t.Run(role+"/closed portal", func(t *testing.T) { checkClosedPortal(t, node.PostgresURL()) })
		t.Run(role+"/million rows", func(t *testing.T) { checkMillionRows(t, cluster, node.PostgresURL(), 0) })
		t.Run(role+"/million rows in a portal", func(t *testing.T) { checkMillionRows(t, cluster, node.PostgresURL(), 5000) })
	}
	t.Run("psql finds the leader", func(t *testing.T) {
		requireInstallation(t, "psql", "--version")
		connectionURL := getClusterURL(t, append(followers, leader), "read-write")
		if actual, err := runCommand(t.Context(), "SELECT pg_is_in_recovery()", "psql", "-XAt", connectionURL); actual != "f\n" {
			t.Errorf("pg_is_in_recovery() = %q with error %v, expected f", actual, err)
		}
	})
	t.Run("psycopg2 and asyncpg", func(t *testing.T) { checkPythonTypes(t, cluster, followers[0].PostgresURL()) })
	t.Run("psql catalog", func(t *testing.T) { checkPsqlCatalog(t, leader.PostgresURL()) })
}

type sample struct {
	id      int64
	ratio   float64
	name    string
	data    []byte
	flag    bool
	created time.Time
	price   float64
}

func checkGoTypes(t *testing.T, connectionURL string) {
	type row interface{ Scan(...any) error }
	database := openLibPQ(t, connectionURL)
	clients := map[string]func(string, ...any) row{
		"lib/pq": func(sql string, arguments ...any) row { return database.QueryRow(sql, arguments...) },
	}
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec"} {
		connection := connectPgx(t, connectionURL+"&default_query_exec_mode="+mode)
		clients["pgx "+mode] = func(sql string, arguments ...any) row { return connection.QueryRow(t.Context(), sql, arguments...) }
	}
	created := time.Date(2026, 3, 1, 10, 20, 30, 456789000, time.UTC)
	for name, queryRow := range clients {
		for _, expected := range []sample{{math.MinInt64, 0.1, "Köln", []byte{0, 255}, true, created, 12.25}, {data: []byte{}}} {
			checkRow := func(result row) {
				var actual sample
				err := result.Scan(&actual.id, &actual.ratio, &actual.name, &actual.data, &actual.flag, &actual.created, &actual.price)
				if actual.created = actual.created.UTC(); err != nil || !reflect.DeepEqual(actual, expected) {
					t.Errorf("%s read %+v with error %v, expected %+v", name, actual, err, expected)
				}
			}
			checkRow(queryRow("REPLACE INTO samples VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING *",
				expected.id, expected.ratio, expected.name, expected.data, expected.flag, expected.created, expected.price))
			checkRow(queryRow(`SELECT min(id), avg(ratio), max(name), max(data), max(flag), max(created), sum(price)
				FROM samples WHERE created >= $2 AND flag = $1`, expected.flag, expected.created))
		}
	}
}

func checkPythonTypes(t *testing.T, cluster *localcluster.Cluster, connectionURL string) {
	requireInstallation(t, debianPython, "-c", "import psycopg2, asyncpg")
	_, err := runCommand(t.Context(), "", debianPython, "testdata/typed_values.py", connectionURL)
	require.NoError(t, err)
	backup, err := os.Create(filepath.Join(t.TempDir(), "backup.db"))
	require.NoError(t, err)
	defer backup.Close()
	_, err = clustertest.NewClient(t, cluster).Backup(t.Context(), backup, func(int64) {})
	require.NoError(t, err)
	_, err = runCommand(t.Context(), "", debianPython, "testdata/typed_values.py", "--backup", backup.Name())
	require.NoError(t, err)
}

func checkErrorCodes(t *testing.T, connectionURL string) {
	connection := connectPgx(t, connectionURL)
	keyedInsert := fmt.Sprintf("BEGIN; SET quorate.idempotency_key = '%s'; INSERT INTO mixed VALUES (1) RETURNING rowid", t.Name())
	for _, step := range []struct{ sql, expectedCode string }{
		{"CREATE TABLE mixed (n INTEGER); INSERT INTO mixed VALUES (0) RETURNING char(n)", "QC000"},
		{"INSERT INTO mixed VALUES ('text')", "22P02"},
		{"UPDATE mixed SET n = 1 / n", "22012"},
		{"BEGIN; INSERT INTO mixed VALUES (1); SAVEPOINT s; SELECT 1 / n FROM mixed", "22012"},
		{"ROLLBACK TO s; COMMIT", ""},
		{keyedInsert, ""},
		{"COMMIT", ""},
		// The repetition saw a rowid that is never stored, so its COMMIT must not simply succeed.
		{keyedInsert, ""},
		{"COMMIT", "23Q01"},
		{"DROP TABLE mixed", ""},
	} {
		if _, err := connection.Exec(t.Context(), step.sql); convertGoError(err).sqlState != step.expectedCode ||
			(err == nil) != (step.expectedCode == "") {
			t.Errorf("%s: error %v, expected SQLSTATE %q", step.sql, err, step.expectedCode)
		}
	}
}

func checkCancellation(t *testing.T, connectionURL string) {
	for _, prefix := range []string{"", "BEGIN; "} {
		ctx, connection := clustertest.NewContext(t), connectPgx(t, connectionURL)
		cancelContext, stopCanceling := context.WithCancel(ctx)
		isStopped := make(chan struct{})
		go func() {
			defer close(isStopped)
			// A cancel request that arrives before the query has no effect.
			for time.Sleep(50 * time.Millisecond); cancelContext.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_ = connection.PgConn().CancelRequest(ctx)
			}
		}()
		_, err := connection.Exec(ctx, prefix+endlessRows+"SELECT count(*) FROM c")
		stopCanceling()
		<-isStopped
		if convertGoError(err).sqlState != "57014" {
			t.Fatalf("prefix %q: error %v, expected SQLSTATE 57014", prefix, err)
		}
		_, err = connection.Exec(ctx, "ROLLBACK; SELECT * FROM accounts")
		require.NoError(t, err)
	}
}

// exchangeMessages sends messages and Sync, and returns the number of rows in the responses.
func exchangeMessages(t *testing.T, frontend *pgproto3.Frontend, messages ...pgproto3.FrontendMessage) (rowCount int, isSuspended bool) {
	t.Helper()
	for _, message := range append(messages, &pgproto3.Sync{}) {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	for {
		response, err := frontend.Receive()
		require.NoError(t, err)
		switch response := response.(type) {
		case *pgproto3.DataRow:
			rowCount++
		case *pgproto3.PortalSuspended:
			isSuspended = true
		case *pgproto3.ErrorResponse:
			t.Fatalf("SQLSTATE %s after %d rows: %s", response.Code, rowCount, response.Message)
		case *pgproto3.ReadyForQuery:
			return rowCount, isSuspended
		}
	}
}

func runWithRowLimit(t *testing.T, frontend *pgproto3.Frontend, sql string, rowLimit uint32) (rowCount int, isSuspended bool) {
	t.Helper()
	return exchangeMessages(t, frontend, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: rowLimit})
}

// checkClosedPortal abandons an endless query outside and inside a transaction, which then commits.
func checkClosedPortal(t *testing.T, connectionURL string) {
	frontend := connectPgx(t, connectionURL).PgConn().Frontend()
	for _, nextSQL := range []string{"BEGIN", "UPDATE accounts SET balance_cents = 1", "COMMIT"} {
		if rowCount, isSuspended := runWithRowLimit(t, frontend, endlessRows+"SELECT n FROM c", 3); rowCount != 3 || !isSuspended {
			t.Fatalf("%d rows with isSuspended %t, expected a suspended portal after 3 rows", rowCount, isSuspended)
		}
		runWithRowLimit(t, frontend, nextSQL, 0)
	}
}

func getPeakMemoryKiB(t *testing.T, cluster *localcluster.Cluster) (totalKiB int) {
	for _, node := range cluster.Nodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
		require.NoError(t, err)
		_, field, _ := strings.Cut(string(status), "VmHWM:")
		var peakKiB int
		_, err = fmt.Sscan(field, &peakKiB)
		require.NoError(t, err)
		totalKiB += peakKiB
	}
	return totalKiB
}

// waitForStablePeakMemoryKiB waits for the memory that each node populates in the background after its first writes.
func waitForStablePeakMemoryKiB(t *testing.T, cluster *localcluster.Cluster) (totalKiB int) {
	require.WaitUntil(t, clustertest.Timeout, "the peak memory grows by less than 1 MiB in 500 ms", func() bool {
		totalKiB = getPeakMemoryKiB(t, cluster)
		time.Sleep(500 * time.Millisecond)
		return getPeakMemoryKiB(t, cluster)-totalKiB < 1024
	})
	return totalKiB
}

func checkMillionRows(t *testing.T, cluster *localcluster.Cluster, connectionURL string, rowLimit uint32) {
	const expectedRowCount, rowBytes = 1_000_000, 256
	frontend, initialKiB := connectPgx(t, connectionURL).PgConn().Frontend(), waitForStablePeakMemoryKiB(t, cluster)
	if rowLimit > 0 {
		runWithRowLimit(t, frontend, "BEGIN", 0)
	}
	sql := fmt.Sprintf("%s SELECT n, '%s' FROM c LIMIT %d", endlessRows, strings.Repeat("x", rowBytes), expectedRowCount)
	rowCount, isSuspended := runWithRowLimit(t, frontend, sql, rowLimit)
	for fetchedCount := 0; isSuspended; rowCount += fetchedCount {
		fetchedCount, isSuspended = exchangeMessages(t, frontend, &pgproto3.Execute{MaxRows: rowLimit})
	}
	growthKiB, limitKiB := getPeakMemoryKiB(t, cluster)-initialKiB, expectedRowCount*rowBytes/1024/4
	t.Logf("the peak memory of all nodes grew by %d KiB", growthKiB)
	if rowCount != expectedRowCount || growthKiB > limitKiB {
		t.Fatalf("%d rows and %d KiB of growth, expected %d rows and at most %d KiB", rowCount, growthKiB, expectedRowCount, limitKiB)
	}
}

func checkPsqlCatalog(t *testing.T, connectionURL string) {
	requireInstallation(t, "psql", "--version")
	for command, expected := range map[string]string{
		`\dt`:           "public | invoices | table",
		`\dt ship*`:     "(2 rows)",
		`\di`:           "public | invoices_by_account | index",
		`\d accounts`:   "balance_cents | bigint | | not null",
		`\d+ shipments`: `"shipments_pkey" PRIMARY KEY, btree (id) "shipments_by_customer" btree (customer_id, id)`,
		`\df`:           "sqlite_schema",
	} {
		output, err := runCommand(t.Context(), "", "psql", "-X", "-c", command, connectionURL)
		if actual := strings.Join(strings.Fields(fmt.Sprint(output, err)), " "); !strings.Contains(actual, expected) {
			t.Errorf("%s printed %q, expected it to contain %q", command, actual, expected)
		}
	}
}
