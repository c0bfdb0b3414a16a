package transaction_test

import (
	"fmt"
	"strconv"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

type discardedResults struct{ failure *query.Error }

func (*discardedResults) BeginRows([]query.Column) error { return nil }
func (*discardedResults) WriteRow([]query.Value) error   { return nil }
func (r *discardedResults) EndStatement(outcome query.Outcome) error {
	r.failure = outcome.Error
	return nil
}

// BenchmarkStatementAtReadCommitted times the statements of an order with ten lines, without its commit.
func BenchmarkStatementAtReadCommitted(b *testing.B) {
	const stockCount, lineCount = 100000, 10
	for _, avoidsWriteSets := range []bool{true, false} {
		b.Run(fmt.Sprintf("avoidsWriteSets=%t", avoidsWriteSets), func(b *testing.B) {
			s := openShop(b, avoidsWriteSets)
			s.MustRun("CREATE TABLE stock (id integer PRIMARY KEY, quantity integer, description text)")
			s.MustRun("INSERT INTO stock SELECT n, 1, repeat('x', 100) FROM generate_series(1, $1) n", strconv.Itoa(stockCount))
			statements := []*query.Statement{
				s.NewStatement("SELECT description FROM stock WHERE id = $1", ""), s.NewStatement("SELECT quantity FROM stock WHERE id = $1 FOR UPDATE", ""),
				s.NewStatement("UPDATE stock SET quantity = 7 WHERE id = $1", ""), s.NewStatement("INSERT INTO line VALUES (1, $1::int + 1, 7)", ""),
			}
			var results discardedResults
			for key := 0; b.Loop(); {
				open := s.beginTransaction()
				for range lineCount {
					key = (key + 7919) % stockCount
					for _, statement := range statements {
						statement.Parameters[0] = query.NewText(strconv.Itoa(key + 1))
						if require.NoError(b, open.Run(b.Context(), statement, &results)); results.failure != nil {
							b.Fatal(results.failure)
						}
					}
				}
				open.Rollback()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lineCount*len(statements)), "ns/statement")
		})
	}
}
