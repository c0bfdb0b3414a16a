package sqltest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/query"
)

// BenchmarkDeletion removes the oldest rows of a table with two indexes in random order, beside inserts into it.
func BenchmarkDeletion(b *testing.B) {
	const tableRowCount, chunkRowCount = 400000, 10000
	for _, isPostgres := range []bool{false, true} {
		for _, isBatched := range []bool{true, false} {
			b.Run(fmt.Sprintf("postgres=%t,batched=%t", isPostgres, isBatched), func(b *testing.B) {
				node := openTestNodeWithCache(b, 512<<20, Options{})
				newStatement, source, token := func(sql string) *query.Statement { return &query.Statement{SQL: sql} }, "generate_series", "hex(randomblob(16))"
				if isPostgres {
					d := node.CreateDatabase("shop")
					newStatement, source, token = func(sql string) *query.Statement { return d.NewStatement(sql) }, "(SELECT * FROM generate_series", "md5(random()::text)"
				}
				execute := func(sql string, isBatched bool) {
					requireContains(b, node.executeRequest(&query.Request{Statements: []query.Statement{*newStatement(sql)}, Batched: isBatched}), "changed")
				}
				if source += fmt.Sprintf("(1, %d)", tableRowCount); isPostgres {
					source += " value) AS series"
				}
				execute("CREATE TABLE event (id integer PRIMARY KEY, parcel int, time int, token text)", false)
				execute("INSERT INTO event SELECT value, value * 31 % 10007, value, "+token+" FROM "+source, false)
				for index, columns := range []string{"time", "parcel, time", "token"} {
					execute(fmt.Sprintf("CREATE INDEX event_%d ON event (%s)", index, columns), false)
				}
				var inserter sync.WaitGroup
				var isFinished atomic.Bool
				inserter.Go(func() {
					for id := tableRowCount + 1; !isFinished.Load(); id++ {
						execute(fmt.Sprintf("INSERT INTO event VALUES (%d, %d, %[1]d, %[3]s)", id, id*31%10007, token), false)
						time.Sleep(time.Millisecond)
					}
				})
				for time := 1 + chunkRowCount; b.Loop(); time += chunkRowCount {
					execute(fmt.Sprint("DELETE FROM event WHERE time < ", time), isBatched)
				}
				isFinished.Store(true)
				inserter.Wait()
				b.ReportMetric(float64(b.N)*chunkRowCount/b.Elapsed().Seconds(), "rows/s")
			})
		}
	}
}
