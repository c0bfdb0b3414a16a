package cluster_test

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/cli/shell"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestPostgreSQLReadsTheValuesOfACSVExport(t *testing.T) {
	referenceURL := os.Getenv("QUORATE_TEST_POSTGRES_URL")
	if referenceURL == "" {
		clustertest.SkipOrFail(t, "set QUORATE_TEST_POSTGRES_URL")
	}
	const columns = "(id BIGINT, scan BYTEA, paid_at TIMESTAMPTZ, local_time TIMESTAMP, note TEXT)"
	const rows = `(1, '\xcafe', '2026-03-01 12:30:00.25+00', '2026-03-01 12:30:00', NULL), (2, '', NULL, NULL, ''),
		(3, NULL, '2026-07-01 00:00:00+02', '2026-07-01', '\x41')`
	ctx, cluster := clustertest.NewContext(t), clustertest.Start(t, localcluster.Options{NodeCount: 1})
	connect := func(url, script string) *pgx.Conn {
		connection, err := pgx.Connect(ctx, url)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close(ctx) })
		_, err = connection.Exec(ctx, script)
		require.NoError(t, err)
		return connection
	}
	connect(cluster.Nodes()[0].PostgresURL(), "CREATE TABLE invoices "+columns+"; INSERT INTO invoices VALUES "+rows)
	reference := connect(referenceURL, "SET TimeZone = 'Asia/Tokyo'; CREATE TEMPORARY TABLE expected "+columns+
		"; INSERT INTO expected VALUES "+rows+"; CREATE TEMPORARY TABLE actual "+columns)

	for _, format := range []string{"csv", "csv-raw"} {
		// The second query's last column has no type in the first row.
		for _, sql := range []string{"SELECT * FROM invoices", "SELECT id, scan, paid_at, local_time, nullif(note, 'x') FROM invoices"} {
			var output, messages strings.Builder
			session, err := shell.New(clustertest.NewClient(t, cluster), shell.Options{Format: format, Output: &output, Messages: &messages})
			require.NoError(t, err)
			require.NoError(t, session.RunScript(ctx, strings.NewReader(sql)))
			_, err = reference.PgConn().CopyFrom(ctx, strings.NewReader(output.String()), "TRUNCATE actual; COPY actual FROM STDIN (FORMAT csv, HEADER)")
			require.NoError(t, err)
			var equalCount int
			require.NoError(t, reference.QueryRow(ctx, "SELECT count(*) FROM (TABLE expected INTERSECT TABLE actual) AS equal").Scan(&equalCount))
			if equalCount != 3 {
				t.Errorf("%s in the format %s: %d equal rows, expected 3:\n%s", sql, format, equalCount, output.String())
			}
		}
	}
}
