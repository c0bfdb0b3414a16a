package sqltest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// discardedResults fails at an error.
type discardedResults struct{ b *testing.B }

func (discardedResults) BeginRows([]query.Column) error { return nil }
func (discardedResults) WriteRow([]query.Value) error   { return nil }
func (d discardedResults) EndStatement(outcome query.Outcome) error {
	if outcome.Error != nil {
		d.b.Fatal(outcome.Error)
	}
	return nil
}

// BenchmarkDialects runs the same statements in the database quorate and in a PostgreSQL database.
func BenchmarkDialects(b *testing.B) {
	const accountCount, clientsPerProcessor = 100000, 64
	node := openTestNode(b, Options{})
	node.mustExecute("CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT, balance INTEGER)",
		"CREATE TABLE event (id INTEGER PRIMARY KEY, account_id INTEGER, note TEXT); CREATE INDEX by_account ON event (account_id)",
		fmt.Sprintf("WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT %d) INSERT INTO account SELECT n, 'name' || n, 0 FROM s", accountCount))
	d := node.CreateDatabase("shop", "CREATE TABLE account (id bigint PRIMARY KEY, name text, balance bigint)",
		"CREATE TABLE event (id bigserial PRIMARY KEY, account_id bigint, note text)", "CREATE INDEX ON event (account_id)",
		fmt.Sprintf("INSERT INTO account SELECT n, 'name' || n, 0 FROM generate_series(1, %d) n", accountCount))
	for _, test := range []struct{ name, sql string }{
		{"read", "SELECT name, balance FROM account WHERE id = $1"},
		{"update", "UPDATE account SET balance = balance + 100 WHERE id = $1"},
		{"insert", "INSERT INTO event (account_id, note) VALUES ($1, 'arrived')"},
	} {
		statements := map[string]query.Statement{"quorate": {SQL: test.sql, Analysis: syntax.Analyze(test.sql)}, "postgres": *d.NewStatement(test.sql)}
		for _, name := range []string{"quorate", "postgres"} {
			b.Run(test.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				if test.name != "read" {
					b.SetParallelism(clientsPerProcessor)
				}
				b.RunParallel(func(iterations *testing.PB) {
					request := query.Request{Statements: []query.Statement{statements[name]}}
					statement, text := &request.Statements[0], []byte(nil)
					for statement.Parameters = make([]query.Value, 1); iterations.Next(); {
						id := 1 + rand.Int64N(accountCount)
						if statement.Parameters[0] = query.NewInteger(id); statement.IsPostgres() {
							text = strconv.AppendInt(text[:0], id, 10)
							statement.Parameters[0] = query.NewTextBytes(text)
						}
						node.runBenchmarkRequest(b, &request)
					}
				})
			})
		}
	}
}

func (n *testNode) runBenchmarkRequest(b *testing.B, request *query.Request) {
	var err error
	if request.Statements[0].Analysis.MayWrite {
		var result writer.Result
		command := writer.NewCommand(request, time.Now())
		if result, err = n.Jobs.Execute(context.Background(), &command); err == nil {
			err = query.Replay(result.Records, discardedResults{b})
		}
	} else {
		err = n.Query(context.Background(), request, discardedResults{b})
	}
	if err != nil {
		b.Fatal(err)
	}
}
