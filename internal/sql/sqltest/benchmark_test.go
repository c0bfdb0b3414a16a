package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestoretest"
)

var shipmentCount = flag.Int64("shipments", 100_000, "number of shipments in the benchmarks' database")

const benchmarkSchema = `
CREATE TABLE shipments (id INTEGER PRIMARY KEY, customer_id BIGINT NOT NULL, status INTEGER NOT NULL, origin TEXT NOT NULL,
	destination TEXT NOT NULL, weight_grams BIGINT NOT NULL, updated_at BIGINT NOT NULL, details TEXT NOT NULL);
CREATE TABLE shipment_events (id INTEGER PRIMARY KEY, shipment_id BIGINT NOT NULL, status INTEGER NOT NULL, location TEXT NOT NULL, created_at BIGINT NOT NULL);
INSERT INTO shipments SELECT value, value % 1000, 0, 'Rotterdam', 'Singapore', 5000, 1800000000000, hex(randomblob(100)) FROM generate_series(1, ?1);
INSERT INTO shipment_events SELECT value, value % ?1 + 1, 0, 'Rotterdam', 1800000000000 FROM generate_series(1, 2 * ?1);
CREATE INDEX shipments_by_customer ON shipments (customer_id, id);
CREATE INDEX shipment_events_by_shipment ON shipment_events (shipment_id, id)`

func newFreightNode(b *testing.B) *testNode {
	node := openTestNode(b, Options{})
	request := newRequest(true, benchmarkSchema)
	request.Statements[0].Parameters = []query.Value{query.NewInteger(*shipmentCount)}
	requireContains(b, node.executeRequest(request), "changed")
	return node
}

func drawShipmentID() query.Value { return query.NewInteger(1 + rand.Int64N(*shipmentCount)) }

func drawFreightWrite() writer.Command {
	id, now := drawShipmentID(), query.NewInteger(testTime.UnixMilli())
	request := &query.Request{Atomic: true, Statements: []query.Statement{
		{SQL: "UPDATE shipments SET status = status + 1, updated_at = $1 WHERE id = $2", Parameters: []query.Value{now, id}},
		{
			SQL:        "INSERT INTO shipment_events (created_at, shipment_id, status, location) VALUES ($1, $2, $3, $4)",
			Parameters: []query.Value{now, id, query.NewInteger(3), query.NewText("Antwerp")},
		},
	}}
	return newCommand(request)
}

// benchmarkThreadTime runs operation b.N times and reports the CPU time of the calling thread for each
// of its itemCount items. Other load on the machine distorts it less than wall time.
func benchmarkThreadTime(b *testing.B, itemCount int, prepare, operation func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var cpuTime time.Duration
	for b.Loop() {
		prepare()
		cpuTime += pagestoretest.MeasureThreadTime(b, operation)
	}
	b.ReportMetric(float64(cpuTime.Nanoseconds())/1000/float64(b.N*itemCount), "cpu-µs/item")
}

func BenchmarkQuery(b *testing.B) {
	node := newFreightNode(b)
	for _, test := range []struct{ name, sql string }{
		{"shipment", "SELECT * FROM shipments WHERE id = $1"},
		{"events", "SELECT * FROM shipment_events WHERE shipment_id = $1 ORDER BY id DESC LIMIT 10"},
	} {
		for _, round := range []struct{ queryCount, writeCount int }{{100, 0}, {20, 40}, {3, 8}} {
			b.Run(fmt.Sprintf("%s/queries=%d/writes=%d", test.name, round.queryCount, round.writeCount), func(b *testing.B) {
				request := &query.Request{Statements: []query.Statement{{SQL: test.sql, Parameters: make([]query.Value, 1)}}}
				var recorder query.Recorder
				batch := make([]writer.Command, round.writeCount)
				benchmarkThreadTime(b, round.queryCount, func() {
					for index := range batch {
						batch[index] = drawFreightWrite()
					}
					if len(batch) > 0 {
						node.executeBatch(batch...)
					}
				}, func() {
					for range round.queryCount {
						request.Statements[0].Parameters[0], recorder.Buffer = drawShipmentID(), recorder.Buffer[:0]
						require.NoError(b, node.Query(b.Context(), request, &recorder))
					}
				})
			})
		}
	}
}

func BenchmarkSeparateSchemaChanges(b *testing.B) {
	for _, tableCount := range []int{500, 2000, 10_000} {
		b.Run(fmt.Sprint("tables=", tableCount), func(b *testing.B) {
			statements := make([]string, tableCount)
			for index := range statements {
				statements[index] = fmt.Sprintf("CREATE TABLE t%d (id INTEGER PRIMARY KEY, name TEXT, amount REAL)", index)
			}
			for b.Loop() {
				requireEqual(b, strings.Count(openTestNode(b, Options{}).executeRequest(newRequest(false, statements...)), "changed"), tableCount)
			}
		})
	}
}
