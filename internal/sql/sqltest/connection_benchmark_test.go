package sqltest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

const recreateViewSQL = "DROP VIEW IF EXISTS constant; CREATE VIEW constant AS SELECT 1"

// BenchmarkConnectionAfterSchemaChange compares a new session with a reload of the schema.
func BenchmarkConnectionAfterSchemaChange(b *testing.B) {
	node := newFreightNode(b)
	for _, reloadsSchema := range []bool{false, true} {
		b.Run(fmt.Sprint("reload=", reloadsSchema), func(b *testing.B) {
			connection := node.Database.NewConnection(session.ModeSpeculative, nil, nil)
			connection.ReloadsSchema = reloadsSchema
			defer connection.Close()
			benchmarkThreadTime(b, 1, func() { node.mustExecute(recreateViewSQL) }, func() {
				require.NoError(b, connection.Attach(node.Database.Store.Acquire()))
				connection.Detach()
			})
		})
	}
}

// BenchmarkWritesAfterSchemaChange reports the CPU time of the process for 5,000 writes.
func BenchmarkWritesAfterSchemaChange(b *testing.B) {
	for _, changesSchema := range []bool{false, true} {
		b.Run(fmt.Sprint("change=", changesSchema), func(b *testing.B) {
			node, batch := newFreightNode(b), make([]writer.Command, 250)
			startTime := timeutil.GetProcessCPUTime()
			for b.Loop() {
				if changesSchema {
					node.mustExecute(recreateViewSQL)
				}
				for range 20 {
					for index := range batch {
						batch[index] = drawFreightWrite()
					}
					node.executeBatch(batch...)
				}
			}
			b.ReportMetric(float64((timeutil.GetProcessCPUTime()-startTime).Milliseconds())/float64(b.N), "cpu-ms/op")
		})
	}
}

// BenchmarkTransactionBurst starts 1,000 transactions on a node without connections, as after a leader change.
func BenchmarkTransactionBurst(b *testing.B) {
	const clientCount, clientDelay = 1000, 2 * time.Millisecond
	var cpuTime, wallTime time.Duration
	for b.Loop() {
		node := newTestNode(b, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
		startCPUTime, startTime := timeutil.GetProcessCPUTime(), time.Now()
		// Like the requests of a server, each end of a transaction queues behind those that arrived earlier.
		requests := make(chan func(), 2*clientCount)
		for range clientCount {
			requests <- func() {
				transaction := node.beginTransaction()
				time.Sleep(clientDelay)
				requests <- transaction.Rollback
			}
		}
		var handlers sync.WaitGroup
		for range 2 * clientCount {
			handlers.Go(func() { (<-requests)() })
		}
		handlers.Wait()
		cpuTime += timeutil.GetProcessCPUTime() - startCPUTime
		wallTime += time.Since(startTime)
	}
	b.ReportMetric(float64(cpuTime.Milliseconds())/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(wallTime.Milliseconds())/float64(b.N), "wall-ms/op")
}
