package sqltest

import (
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
)

// BenchmarkInteractiveTransaction reports the CPU time of the whole process, which includes the writer
// and the encoder of changesets.
func BenchmarkInteractiveTransaction(b *testing.B) {
	const clientCount = 32
	node := newFreightNode(b)
	for _, clause := range []string{"", "FOR UPDATE"} {
		b.Run("clause="+clause, func(b *testing.B) {
			b.ReportAllocs()
			var startedCount atomic.Int64
			var clients sync.WaitGroup
			startTime := timeutil.GetProcessCPUTime()
			for range clientCount {
				clients.Go(func() {
					var recorder query.Recorder
					for startedCount.Add(1) <= int64(b.N) {
						require.NoError(b, runFreightTransaction(node, "SELECT weight_grams FROM shipments WHERE id = $2 "+clause, &recorder))
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64((timeutil.GetProcessCPUTime()-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func runFreightTransaction(node *testNode, read string, recorder *query.Recorder) error {
	transaction := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
	statement := query.Statement{Parameters: []query.Value{query.NewInteger(testTime.UnixMilli()), drawShipmentID()}}
	for _, statement.SQL = range []string{
		read,
		"INSERT INTO shipment_events (created_at, shipment_id, status, location) VALUES ($1, $2, 3, 'Antwerp') RETURNING id",
		"UPDATE shipments SET status = status + 1, updated_at = $1 WHERE id = $2",
	} {
		recorder.Buffer = recorder.Buffer[:0]
		if err := transaction.Run(node.t.Context(), &statement, recorder); err != nil {
			return err
		}
	}
	return transaction.commitToNode()
}
