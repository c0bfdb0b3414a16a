package generator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/platform/timeutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const clientBenchmarkDuration = 2 * time.Second

// BenchmarkClientCPU reports this process's CPU time per checked read of a standalone node, for the
// event loop and for two simpler clients. Run it with -benchtime 1x.
func BenchmarkClientCPU(b *testing.B) {
	node := clustertest.Start(b, localcluster.Options{NodeCount: 1}).Nodes()[0]
	config, err := pgconn.ParseConfig(node.PostgresURL())
	require.NoError(b, err)
	database, dataset := workload.NewWireDatabase(config, workload.DialectSQLite), workload.Dataset{ShipmentCount: 10_000}
	_, err = workload.Load(b.Context(), database, dataset, func(int64) {})
	require.NoError(b, err)
	protocol := NewPostgres(config, workload.Variant{}).(*postgresProtocol)
	options := Options{Protocol: protocol, Router: new(Router), ConnectionCount: 64, Timeout: time.Minute}
	options.Router.SetRoute(Route{Preferred: []string{node.PostgresAddress()}})
	options.Ledger, err = workload.OpenLedger(b.Context(), database, dataset)
	require.NoError(b, err)

	reportClientCPU(b, "event-loop", func() int64 {
		run, err := Start(b.Context(), options)
		require.NoError(b, err)
		time.Sleep(clientBenchmarkDuration)
		report, err := run.Stop()
		require.NoError(b, err)
		return report.SuccessCount()
	})
	reportClientCPU(b, "goroutines", func() int64 {
		return runGoroutines(b, options, func(connection *pgconn.PgConn) roundTrip {
			buffer, parsed := make([]byte, 4096), new(response)
			return func(operation *workload.Operation) []workload.Row {
				_, _ = connection.Conn().Write(protocol.appendRequest(buffer[:0], operation, 0))
				length, _ := connection.Conn().Read(buffer)
				parsed.reset()
				_, _ = protocol.parseResponse(buffer[:length], parsed)
				return parsed.rows
			}
		})
	})
	reportClientCPU(b, "pgconn", func() int64 {
		return runGoroutines(b, options, func(connection *pgconn.PgConn) roundTrip {
			return func(operation *workload.Operation) (rows []workload.Row) {
				key := [][]byte{operation.AppendParameter(nil, workload.ParameterKey)}
				for _, row := range connection.ExecPrepared(context.Background(),
					protocol.statements[operation.Kind][0].name, key, nil, nil).Read().Rows {
					rows = append(rows, row)
				}
				return rows
			}
		})
	})
}

func reportClientCPU(b *testing.B, name string, sendRequests func() int64) {
	b.Run(name, func(b *testing.B) {
		start := timeutil.GetProcessCPUTime()
		requestCount := sendRequests()
		b.ReportMetric(float64((timeutil.GetProcessCPUTime()-start).Microseconds())/float64(requestCount), "cpu-µs/request")
		b.ReportMetric(float64(requestCount)/clientBenchmarkDuration.Seconds(), "requests/s")
	})
}

// roundTrip returns no rows after an error, which fails the check of the answer.
type roundTrip func(*workload.Operation) []workload.Row

func runGoroutines(b *testing.B, options Options, newRoundTrip func(*pgconn.PgConn) roundTrip) int64 {
	var group sync.WaitGroup
	var requestCount atomic.Int64
	protocol, start := options.Protocol.(*postgresProtocol), make(chan time.Time)
	for index := range options.ConnectionCount {
		connection, err := pgconn.ConnectConfig(b.Context(), protocol.config)
		require.NoError(b, err)
		defer connection.Close(b.Context())
		require.NoError(b, protocol.prepareStatements(b.Context(), connection))
		group.Go(func() {
			source, sendRequest, operation := options.Ledger.NewSource(index, options.Mix, 1),
				newRoundTrip(connection), new(workload.Operation)
			for startTime := <-start; time.Since(startTime) < clientBenchmarkDuration; requestCount.Add(1) {
				*operation = source.IssueOperation(source.DrawKind())
				if err := operation.CheckAnswer(sendRequest(operation)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	for index, now := 0, time.Now(); index < options.ConnectionCount; index++ {
		start <- now
	}
	group.Wait()
	return requestCount.Load()
}
