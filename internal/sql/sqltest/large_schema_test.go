package sqltest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// formatTenantTables returns a script that creates tableCount typed tables, each with two indexes and one row.
func formatTenantTables(tableCount int) string {
	var script strings.Builder
	for number := range tableCount {
		fmt.Fprintf(&script, `CREATE TABLE tenant_%[1]d (/* quorate_typed */ id INTEGER PRIMARY KEY, version BIGINT NOT NULL, code VARCHAR(40),
				price NUMERIC(12,2), created_at TIMESTAMP, owner_id INTEGER, active BOOLEAN, details TEXT);
			CREATE INDEX tenant_%[1]d_by_code ON tenant_%[1]d (code); CREATE INDEX tenant_%[1]d_by_owner ON tenant_%[1]d (owner_id);
			INSERT INTO tenant_%[1]d (id, version) VALUES (1, 0);`, number)
	}
	return script.String()
}

func (n *testNode) restoreTenantTables(tableCount int) {
	require.NoError(n.t, n.restoreFrom([]byte(formatTenantTables(tableCount)), true))
}

func newTenantUpdate(tableNumber int) writer.Command {
	return newCommand(newRequest(true, fmt.Sprintf("UPDATE tenant_%d SET version = version + 1 WHERE id = 1", tableNumber)))
}

// Release 0.5.0 counted the reading of the schema as the work of a write. Each write then became a job, which closed the session.
func TestReadingALargeSchemaMakesNoWriteAJob(t *testing.T) {
	t.Parallel()
	node := openTestNode(t, Options{Writer: writer.Options{BlockingTimeout: query.NoTimeout, LongWriteThreshold: time.Nanosecond, ShortPollCount: 2}})
	node.restoreTenantTables(400)
	node.waitForCleanup()
	node.restartWriter()
	initialJobCount, _ := node.Jobs.CountJobs()

	results := node.executeBatch(newTenantUpdate(1), newTenantUpdate(2), newTenantUpdate(1), newTenantUpdate(399))

	finalJobCount, _ := node.Jobs.CountJobs()
	requireEqual(t, finalJobCount, initialJobCount)
	requireEqual(t, strings.Contains(strings.Join(results, ""), "error"), false)
	requireEqual(t, node.querySQL("SELECT version FROM tenant_1"), "2")
}

func TestRestartOfALongWriteKeepsTheSession(t *testing.T) {
	t.Parallel()
	const longUpdate = "UPDATE counter SET value = value + 1"
	for _, setup := range []string{"SELECT 1", "SAVEPOINT needs_journal; RELEASE needs_journal"} {
		node := newTestNode(t, "CREATE TABLE counter (id INTEGER PRIMARY KEY, value); INSERT INTO counter SELECT value, 0 FROM generate_series(1, 30000)")
		node.restartWriter()
		node.mustExecute(setup)
		initialCount := node.Writer.Statistics.OpenedSessionCount.Load()

		node.executeBatch(newCommand(newRequest(true, longUpdate+" WHERE id = 1")), newCommand(newRequest(true, longUpdate)))

		requireEqual(t, node.Writer.Statistics.OpenedSessionCount.Load(), initialCount)
		requireEqual(t, node.querySQL("SELECT sum(value) FROM counter", "PRAGMA integrity_check"), "30001 | ok")
	}
}

func BenchmarkOpenLargeSchema(b *testing.B) {
	for _, tableCount := range []int{20, 2000} {
		b.Run(fmt.Sprint("tables=", tableCount), func(b *testing.B) {
			node := openTestNode(b, Options{})
			node.restoreTenantTables(tableCount)
			for b.Loop() {
				connection := node.Database.NewConnection(session.ModeSpeculative, nil, nil)
				require.NoError(b, connection.Attach(node.Database.Store.Acquire()))
				_, _, err := connection.Session.Describe("SELECT * FROM tenant_1")
				require.NoError(b, err)
				b.ReportMetric(float64(connection.Session.MemoryBytes()>>10), "KiB")
				connection.Detach()
				connection.Close()
			}
		})
	}
}
