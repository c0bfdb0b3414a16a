package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const ticketCount = 1_000_000

const ticketSchema = `
CREATE TABLE agents (handle TEXT PRIMARY KEY, email TEXT NOT NULL, team BIGINT NOT NULL);
CREATE TABLE tickets (id INTEGER PRIMARY KEY, assignee TEXT NOT NULL, minutes_spent BIGINT NOT NULL, title TEXT NOT NULL);
CREATE TABLE attachments (id INTEGER PRIMARY KEY, content BLOB NOT NULL);
INSERT INTO agents SELECT 'agent-' || value, 'agent-' || value || '@example.com', value % 20 FROM generate_series(1, 5000);
INSERT INTO tickets SELECT value, 'agent-' || (value * 7 % 5000 + 1), value * 13 % 480,
	'Cannot open report ' || (value * 7919 % 100000007) || ' after the upgrade' FROM generate_series(1, ?1);
INSERT INTO attachments SELECT value, randomblob(100000) FROM generate_series(0, 511)`

// BenchmarkScan reports the time for each row.
func BenchmarkScan(b *testing.B) {
	node := openTestNode(b, Options{})
	request := newRequest(true, ticketSchema)
	request.Statements[0].Parameters = []query.Value{query.NewInteger(ticketCount)}
	requireContains(b, node.executeRequest(request), "changed")
	for _, test := range []struct {
		name, sql string
		rowCount  int
	}{
		{"sum", "SELECT sum(minutes_spent) FROM tickets", ticketCount},
		{"report", "SELECT team, sum(minutes_spent) FROM tickets JOIN agents ON handle = assignee GROUP BY team", ticketCount},
		{"blob", "SELECT content FROM attachments WHERE id = (SELECT random() & 511)", 1},
	} {
		b.Run(test.name, func(b *testing.B) {
			var recorder query.Recorder
			benchmarkThreadTime(b, test.rowCount, func() { recorder.Buffer = recorder.Buffer[:0] }, func() {
				require.NoError(b, node.Query(b.Context(), newRequest(false, test.sql), &recorder))
			})
		})
	}
	b.Run("index", func(b *testing.B) {
		benchmarkThreadTime(b, ticketCount, func() { node.mustExecute("DROP INDEX IF EXISTS tickets_by_title") },
			func() { node.mustExecute("CREATE UNIQUE INDEX tickets_by_title ON tickets (title)") })
	})
}
