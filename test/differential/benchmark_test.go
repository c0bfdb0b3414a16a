package differential

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

const benchmarkRowCount = 200_000

// BenchmarkExpressions scans a cached table on both servers in turn, and reports the least time of each.
func BenchmarkExpressions(b *testing.B) {
	pair := differential.NewPair(b, startServer(b), differential.Simple)
	require.NoError(b, pair.Reference.Exec(b.Context(), "SET max_parallel_workers_per_gather = 0; SET jit = off").Close())
	pair.RunScript(b, "setup", fmt.Sprintf(`CREATE TABLE invoices AS SELECT g AS id, (g::int8 * 7919 %% 1000000 / 100.0)::numeric(12,2) AS amount,
		g %% 977 / 1000.0 AS rate, 'Customer number ' || g || ' of Rotterdam' AS name, timestamptz '2024-01-01' + g * interval '37 s' AS issued,
		jsonb_build_object('id', g, 'tags', ARRAY['a', 'b'], 'weight', g %% 90, 'port', 'NLRTM') AS details, ARRAY[g %% 7, g %% 11, g %% 13] AS codes
		FROM generate_series(1, %d) g`, benchmarkRowCount))
	for _, test := range [][2]string{
		{"scan", "count(id)"},
		{"integer", "sum(id + id % 3)"},
		{"sum", "sum(amount)"},
		{"product", "sum(amount * rate)"},
		{"quotient", "sum(round(amount / 3, 2))"},
		{"like", "count(*) FILTER (WHERE name LIKE '%99 of%')"},
		{"regex", "count(*) FILTER (WHERE name ~ '9[0-9]+1 of')"},
		{"date_trunc", "count(date_trunc('day', issued, 'Europe/Berlin'))"},
		{"to_char", "count(to_char(issued, 'YYYY-MM-DD HH24:MI'))"},
		{"field", "count(details ->> 'port')"},
		{"contains", `count(*) FILTER (WHERE details @> '{"weight": 5}')`},
		{"any", "count(*) FILTER (WHERE 3 = ANY (codes))"},
	} {
		b.Run(test[0], func(b *testing.B) {
			sql, least := "SELECT "+test[1]+" FROM invoices", [2]time.Duration{math.MaxInt64, math.MaxInt64}
			pair.RunScript(b, test[0], sql)
			for b.Loop() {
				for index, connection := range []*pgconn.PgConn{pair.Quorate, pair.Reference} {
					start := time.Now()
					require.NoError(b, connection.Exec(b.Context(), sql).Close())
					least[index] = min(least[index], time.Since(start))
				}
			}
			b.ReportMetric(float64(least[0])/benchmarkRowCount, "quorate-ns/row")
			b.ReportMetric(float64(least[1])/benchmarkRowCount, "postgres-ns/row")
		})
	}
}
